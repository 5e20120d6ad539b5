// Times single payments, in milliseconds. `sdk/python/bench/singles.py` runs it.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { type Client, Folder } from "tollway";

const [path = "", count = ""] = process.argv.slice(2);
const folder = new Folder(path);
const [kept, from, to] = [folder.client(), 3, 1];

async function time(name: string, client: () => Client, amount: bigint, status: string) {
  const waits = [];
  while (waits.length < Number(count)) {
    await setTimeout(100 * Math.random());
    const order = { id: randomUUID(), placedAt: Date.now(), from, to, amount };
    const [beganAt, options] = [performance.now(), { orCancel: status === "cancelled" }];
    const answer = await client().payWithin(order, folder.testKey(from), 10_000, options);
    assert.equal(answer.status, status);
    waits.push(performance.now() - beganAt);
  }
  console.log(name, ...waits);
}

await time("first", () => new Folder(path).client(), 250n, "paid");
await time("later", () => kept, 250n, "paid");
await time("decline", () => kept, 2n ** 60n, "declined");
await time("final-no", () => kept, 2n ** 60n, "cancelled");
