import { createHash } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { Client, type Signer } from "./client.js";
import { SecretKey } from "./keys.js";
import { Network } from "./network.js";

const readJson = (path: string) => JSON.parse(readFileSync(path, "utf8"));

/** Reads a credential's file, and its holder's key, which is beside it and ends in .key. */
export function loadSigner(path: string): Signer {
  const key = new SecretKey(readFileSync(path.replace(/(\.[^./]*)?$/, ".key"), "utf8"));
  return { key, credential: readJson(path) };
}

/** A network's folder, as `tollway init` and `tollway devnet` write it. */
export class Folder {
  readonly network: Network;
  readonly urls: string[];
  #testSeed: Buffer | undefined;

  constructor(readonly path: string) {
    this.network = Network.load(join(path, "genesis.json"));
    const epochs = join(path, "epochs.json");
    if (existsSync(epochs)) this.network.addEpochs(readJson(epochs));
    this.urls = readJson(join(path, "cluster.json")).nodes.map((node: { api: string }) => node.api);
  }

  /** Without `signer` it uses the folder's credential, if the network is private. */
  client(signer?: Signer): Client {
    const credential = join(this.path, "credential.json");
    const chosen = signer ?? (existsSync(credential) ? loadSigner(credential) : undefined);
    return new Client(this.network, this.urls, chosen);
  }

  /** The key of one of a test network's first accounts. */
  testKey(account: number): SecretKey {
    this.#testSeed ??= Buffer.from(
      readFileSync(join(this.path, "TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY"), "utf8").trim(),
      "hex",
    );
    const number = Buffer.alloc(4);
    number.writeUInt32LE(account);
    const hash = createHash("sha256").update("tollway/test-account").update(this.#testSeed);
    return new SecretKey(hash.update(number).digest("hex"));
  }
}
