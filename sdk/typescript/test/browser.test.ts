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
import { epochAfter, firstEpoch } from "../src/browser/epochs.js";
import { ensureSurveyed, readFreshness } from "../src/browser/freshness.js";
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

test("signatures that a liar repeats are refused before any is checked", () => {
  const { encoding, nonce } = vectors.freshness[0];
  const fresh = readFreshness(encoding, nonce);
  const unread = {
    get signature(): Uint8Array {
      return assert.fail("a signature was read");
    },
  };
  const repeated = (fields: object) => Array(9).fill(Object.assign(Object.create(unread), fields));
  const epoch = firstEpoch(vectors.genesis);
  const heights = repeated({ validator: 0, voted: 0 });
  const survey = () => ensureSurveyed(network.id, epoch.committee, { ...fresh, heights });
  assert.throws(survey, /out of order/);
  const change = { number: 1, replaces: null, edits: [], id: new Uint8Array(32), mark: "" };
  const approvals = repeated({ place: 0 });
  const boundary = { ...change, approvals, firstHeight: 5, finality: fresh.finality };
  assert.throws(() => epochAfter(network.id, epoch, boundary), /out of order/);
});

test("an endless answer is cut off", async (context) => {
  const server = createServer((_request, response) => {
    const pour = () => response.write(" ".repeat(1 << 16), (error) => error || pour());
    pour();
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  await assert.rejects(entry.learnEpochs(network, url, AbortSignal.timeout(60_000)), /too long/);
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
