// Every refusal, from one liar and from all nodes, through each call.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, Network, type Order, type SecretKey } from "tollway";
import { devnet, ROOT } from "./devnet.js";

const folder = await devnet();
const vectors = JSON.parse(readFileSync(join(ROOT, "docs/vectors.json"), "utf8"));
const PLENTY_MS = 120_000;

/** By number. */
const wire = readFileSync(join(ROOT, "docs/wire.md"), "utf8");
const CODES = [...wire.matchAll(/^\| \d+(?: to \d+| and \d+)? \| (`[a-z_]+`.*)\|$/gm)]
  .flatMap(([, row]) => [...(row ?? "").matchAll(/`(\w+)`/g)])
  .map(([, name]) => name ?? "");

/** Those that decline a plain payment. */
const DECLINES =
  `insufficient_reserve unknown_account bad_signature accounts_full not_enabled wrong_key
  frozen too_many_holds over_hold not_controller tap_used tap_expired no_mandate over_cap
  too_many_mandates`.split(/\s+/);

/** A node that refuses the first row of every request. */
async function refuser(code: string): Promise<{ url: string; asked: number }> {
  const frame = Buffer.alloc(18);
  frame.writeUInt32LE(14, 0);
  frame.writeUInt32LE(1, 5);
  frame.writeUInt8(CODES.indexOf(code), 13);
  const server = createServer((request, response) => {
    node.asked++;
    request.resume().on("end", () => response.end(frame));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  after(() => server.closeAllConnections());
  const node = { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, asked: 0 };
  return node;
}

type Call = (client: Client, order: Order, key: SecretKey, limitMs: number) => Promise<object>;

const payWithin =
  (orCancel: boolean): Call =>
  (client, order, key, limitMs) =>
    client.payWithin(order, key, limitMs, { orCancel });

const payEach =
  (orCancel: boolean): Call =>
  async (client, order, key, timeoutMs) => {
    for await (const update of client.payEach([[order, key]], { orCancel, timeoutMs })) {
      return update;
    }
    throw new Error("it has no outcome");
  };

const fare = (id: string, from: number): Order => ({
  id,
  placedAt: Date.now(),
  from,
  to: 0,
  amount: 5n,
});

test("no code from one liar declines or ends a funded order", async () => {
  assert(CODES.length >= 42 && CODES[12] === "insufficient_reserve", String(CODES));
  for (const call of [payWithin(false), payWithin(true), payEach(false), payEach(true)]) {
    const payUntilAsked = async (code: string, number: number) => {
      const [liar, rider] = [await refuser(code), 1 + (number % 49)];
      while (liar.asked === 0) {
        const client = new Client(folder.network, [liar.url, ...folder.urls.slice(0, 1)]);
        const answer = await call(client, fare(code, rider), folder.testKey(rider), PLENTY_MS);
        assert.equal((answer as { status: string }).status, "paid", code);
      }
    };
    await Promise.all(CODES.map(payUntilAsked));
  }
});

test("all nodes decline an order at a gate only for a reason of its own", async () => {
  // Its version lets nodes leave their refusals unsigned.
  const network = new Network(vectors.genesis);
  const ask = async (code: string) => {
    const nodes = await Promise.all([code, code, code, code].map(refuser));
    const client = new Client(
      network,
      nodes.map((node) => node.url),
    );
    const [status, limitMs] = DECLINES.includes(code) ? ["declined", PLENTY_MS] : ["unknown", 1000];
    const answer = await client.payWithin(fare(code, 1), folder.testKey(1), limitMs);
    assert.equal(answer.status, status, code);
  };
  await Promise.all(CODES.map(ask));
});

test("a payment with no reference and no key may be written with its kind", async () => {
  const order: Order = { ...fare("long", 1), to: { kind: "pay", to: 2 } };
  assert.equal((await folder.client().pay(order, folder.testKey(1))).status, "paid");
  assert.equal(folder.network.newTransfer(order).to, 2);
});
