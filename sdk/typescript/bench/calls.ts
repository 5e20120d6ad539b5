// Times each kind of call. `sdk/python/bench/interfaces.py` runs it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Folder, type Order, type Position, type SecretKey } from "tollway";

const [path = "", work = ""] = process.argv.slice(2);
const [to, riders, owners]: [number, number[], string[]] = JSON.parse(readFileSync(work, "utf8"));
const folder = new Folder(path);
const [client, placedAt, options] = [folder.client(), Date.now(), { timeoutMs: 120_000 }];
const payers = riders.map((from) => ({ from, key: folder.testKey(from) }));

let beganAt = performance.now();
function lap(name: string) {
  console.log(`${name} ${(performance.now() - beganAt) / 1000}`);
  beganAt = performance.now();
}

const orders = payers.map(({ from, key }, n): [Order, SecretKey] => [
  { id: `${n}`, placedAt, from, to, amount: 1n },
  key,
]);
const paid = [];
for await (const update of client.payEach(orders, options)) {
  if (update.status === "paid") paid.push(update);
}
assert.equal(paid.length, riders.length);
lap("pay");

const accounts = owners.map((owner): [string, bigint] => [owner, 7n]);
const openings = { batchId: "riders", placedAt, sponsor: 1, accounts };
const opened = await client.openAccounts(openings, folder.testKey(1), options);
lap("open");

const balances = await client.balances(opened.map((opening) => opening.account ?? assert.fail()));
assert(balances.every((found) => found?.balance === 7n));
lap("balances");

const positions = paid.map((payment) => payment.position);
const receipts = await client.receipts(paid.map((payment) => payment.transfer));
assert(receipts.every((receipt, n) => receipt?.position.index === positions[n]?.index));
lap("receipts");

const first = positions.reduce((a, b) => ((a.height - b.height || a.index - b.index) < 0 ? a : b));
let lines = 0;
for (let cursor: Position | null = first; cursor;) {
  const page = await client.statement(to, cursor);
  lines += page.lines.length;
  cursor = page.next;
}
assert.equal(lines, riders.length);
lap("statement");

for (let [cursor, limit] = [first, riders.length]; limit > 0;) {
  const page = await client.entries(cursor, { limit });
  [cursor, limit] = [page.next, limit - page.entries.length];
}
lap("feed");
