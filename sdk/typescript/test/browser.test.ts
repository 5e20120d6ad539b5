import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { buildSync } from "esbuild";
import { chromium } from "playwright-core";
import * as entry from "tollway/browser";
import { call, native } from "../src/engine.js";
import { BALANCE, devnet, ROOT } from "./devnet.js";

declare const tollway: typeof entry;

const vectors = JSON.parse(readFileSync(join(ROOT, "docs/vectors.json"), "utf8"));
const network = new entry.Network(vectors.genesis);

const transfersOf = (bytes: string) =>
  call<{ transfers: entry.SignedTransfer[] }>(native, { readCertificate: { bytes } }).transfers;

test("it signs as the vectors do", () => {
  assert.equal(network.id, vectors.network);
  for (const { json, secret_key, public_key } of vectors.transfers) {
    const key = new entry.SecretKey(secret_key);
    assert.equal(entry.publicKey(key), public_key);
    assert.equal(network.sign(entry.fromJson(json), key).signature, json.signature);
  }
});

test("an opening is not signed without the terms that it was given", () => {
  const { json, secret_key, public_key } = vectors.transfers[0];
  const transfer = {
    ...entry.fromJson<entry.Transfer>(json),
    to: { new: public_key, controller: 1 },
  };
  assert.throws(() => network.sign(transfer, new entry.SecretKey(secret_key)), /only a plain/);
});

test("certificates of one transfer get the vectors' verdicts", () => {
  const verdicts = new Set();
  for (const { name, encoding, result } of vectors.certificates) {
    const [signed, ...others] = transfersOf(encoding);
    if (!signed || others.length > 0) continue;
    verdicts.add(result !== null);
    if (result) assert.deepEqual([network.verify(encoding, signed)], result, name);
    else assert.throws(() => network.verify(encoding, signed), entry.TollwayError, name);
  }
  assert.equal(verdicts.size, 2);
});

test("proofs of freshness get the vectors' verdicts", () => {
  for (const { name, encoding, nonce, result } of vectors.freshness) {
    const check = () => network.ensureUpToDate(nonce, encoding, { epochs: [] });
    if (result === null) assert.throws(check, entry.TollwayError, name);
    else assert.doesNotThrow(check, name);
  }
});

test("no byte of a certificate can be changed", () => {
  const { encoding } = vectors.certificates[0];
  const [signed] = transfersOf(encoding) as [entry.SignedTransfer];
  for (let index = 0; index < encoding.length / 2; index++) {
    const bytes = Buffer.from(encoding, "hex");
    bytes.writeUInt8(bytes.readUInt8(index) ^ (1 << (index % 8)), index);
    assert.throws(() => network.verify(bytes.toString("hex"), signed), entry.TollwayError);
  }
});

test("a page in Chromium pays once, and verifies the certificate", async (context) => {
  const bundled = buildSync({
    entryPoints: ["dist/src/browser/index.js"],
    bundle: true,
    globalName: "tollway",
    write: false,
  });
  const server = createServer((_, response) => response.end("A page")).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const folder = await devnet(origin);
  const executablePath = execSync("command -v chromium", { encoding: "utf8" }).trim();
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic"],
  });
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(origin);
  await page.addScriptTag({ content: bundled.outputFiles[0]?.text ?? "" });

  const genesis = JSON.parse(readFileSync(join(folder.path, "genesis.json"), "utf8"));
  const given = { genesis, urls: folder.urls, seed: folder.testKey(1).reveal() };
  const [first, again, dear] = await page.evaluate(async ({ genesis, urls, seed }) => {
    const [network, key] = [new tollway.Network(genesis), new tollway.SecretKey(seed)];
    await tollway.learnEpochs(network, urls[0] ?? "");
    const sign = (amount: bigint) =>
      network.sign(network.newTransfer({ from: 1, to: 2, amount }), key);
    // A node may be busy, or only just have started.
    async function postInTurn(signed: entry.SignedTransfer) {
      for (let turn = 0; ; turn++) {
        const answer = await tollway.post(network, urls[turn % urls.length] ?? "", signed);
        const isDecided = answer.status === "certified" || answer.code === "insufficient_reserve";
        if (isDecided || Date.now() > signed.expiresAt) return answer;
      }
    }
    const fare = sign(250n);
    return [await postInTurn(fare), await postInTurn(fare), await postInTurn(sign(2n ** 60n))];
  }, given);

  assert(first?.status === "certified" && again?.status === "certified", JSON.stringify(first));
  assert.deepEqual(folder.network.verify(first.certificate)[0]?.position, again.position);
  assert.deepEqual(dear, { status: "declined", code: "insufficient_reserve" });
  const { balance } = await folder.client().balance(2, { minHeight: first.position.height });
  assert.equal(balance, BALANCE + 250n);
});
