import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { Network as NativeNetwork } from "tollway";
import {
  type Epochs,
  learnEpochs,
  Network,
  post,
  SecretKey,
  type SignedTransfer,
  TollwayError,
} from "tollway/browser";
import { devnet, PROGRAM } from "./devnet.js";

const folder = await devnet(undefined, { followers: 1, blockIntervalMs: 100 });
const genesis = JSON.parse(readFileSync(join(folder.path, "genesis.json"), "utf8"));
const [url, key] = [folder.urls[0] as string, new SecretKey(folder.testKey(1).reveal())];

async function change(options: string) {
  const words = ["change", "--dir", folder.path, ...`${options} --notice 500ms --force`.split(" ")];
  await promisify(execFile)(PROGRAM, words);
}

await change("--add-node 4");
await change("--fee 3 --opening-fee 300 --block-transfers-max 2048");
await change("--remove 1");

const sign = (network: Network) =>
  network.sign(network.newTransfer({ from: 1, to: 2, amount: 5n }), key);

/** The node may be busy with the last handover. */
async function insist(network: Network, signed: SignedTransfer) {
  for (;;) {
    const answer = await post(network, url, signed);
    const isDecided = answer.status === "certified" || answer.code === "fee_raised";
    if (isDecided || Date.now() > signed.expiresAt) return answer;
  }
}

test("a page with only genesis follows changes of fees and validators", async () => {
  const network = new Network(genesis);
  await learnEpochs(network, url);
  const signed = sign(network);
  assert.equal(signed.feeLimit, 3n);
  assert.equal((await insist(new Network(genesis), signed)).status, "certified");

  const refused = new Network(genesis);
  assert.deepEqual(await insist(refused, sign(refused)), {
    status: "declined",
    code: "fee_raised",
  });
  assert.equal((await insist(refused, sign(refused))).status, "certified");
});

test("an order's next attempt is for the fee that has been learnt since", async () => {
  const network = new NativeNetwork(genesis);
  const attempts = network.attempts({ id: "1", placedAt: Date.now(), from: 1, to: 2, amount: 5n });
  assert.equal(attempts.next().value?.feeLimit, 1n);
  network.addEpochs(await (await fetch(`${url}/v1/epochs`)).json());
  assert.deepEqual(
    Array.from(attempts, (attempt) => attempt.feeLimit),
    Array(19).fill(3n),
  );
});

test("no change can be altered or left out", async () => {
  const { epochs } = (await (await fetch(`${url}/v1/epochs?from=1`)).json()) as Epochs;
  assert.equal(epochs.length, 4);
  assert.throws(() => new Network(genesis).addEpochs({ epochs: epochs.slice(1) }), TollwayError);
  const network = new Network(genesis);
  for (const epoch of epochs) {
    const sound = Buffer.from(epoch.boundary ?? "", "hex");
    for (let index = 0; index < sound.length; index += 13) {
      const bytes = Buffer.from(sound);
      bytes.writeUInt8(bytes.readUInt8(index) ^ (1 << (index % 8)), index);
      const altered = { epochs: [{ boundary: bytes.toString("hex") }] };
      assert.throws(() => network.addEpochs(altered), TollwayError, `byte ${index}`);
    }
    network.addEpochs({ epochs: [epoch] });
  }
  assert.equal(network.newestEpoch, 4);
});

test("a node that hides a rise in fees gives no fee, whatever old proofs it plays back", async (context) => {
  const read = async (path: string) => (await (await fetch(`${url}/v1/${path}`)).json()) as object;
  await learnEpochs(new Network(genesis), url);
  const old = {
    freshness: await read(`freshness?nonce=${"0".repeat(32)}`),
    epochs: (await read("epochs")) as Epochs,
  };
  await change("--fee 5");
  const { epochs } = old.epochs;
  const lies: Record<string, () => Promise<object>>[] = [
    { epochs: async () => ({ epochs }) },
    { epochs: async () => ({ ...(await read("epochs")), epochs }) },
    { epochs: async () => old.epochs },
    { epochs: async () => old.epochs, freshness: async () => old.freshness },
  ];
  const server = createServer(async (request, response) => {
    const [, number, name = "", query] = /^\/(\d)\/v1\/(\w+)(.*)/.exec(request.url ?? "") ?? [];
    const lie = await lies[Number(number)]?.[name]?.();
    const answer = lie ? Response.json(lie) : await fetch(`${url}/v1/${name}${query}`);
    response.writeHead(answer.status).end(await answer.text());
  }).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  async function feeThrough(lie: number, signal?: AbortSignal) {
    const [network, { port }] = [new Network(genesis), server.address() as AddressInfo];
    await learnEpochs(network, `http://127.0.0.1:${port}/${lie}`, signal);
    return sign(network).feeLimit;
  }

  assert.equal(await feeThrough(lies.length), 5n);
  for (const lie of lies.keys()) {
    await assert.rejects(feeThrough(lie, AbortSignal.timeout(3000)), `lie ${lie}`);
  }
});
