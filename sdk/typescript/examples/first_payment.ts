// Pays 100 from account 1 to account 2 of the test network whose folder is the argument.

import { Folder } from "tollway";

const folder = new Folder(process.argv[2] ?? "devnet");
const client = folder.client();
// Each run places a new order. A retry must use the same id and time, and then pays only once.
const order = { id: "first", placedAt: Date.now(), from: 1, to: 2, amount: 100n };
const outcome = await client.pay(order, folder.testKey(1));
if (outcome.status !== "paid") throw new Error("no certificate", { cause: outcome });
console.log(`paid in block ${outcome.position.height}`);
const { balance } = await client.balance(2, { minHeight: outcome.position.height });
console.log(`account 2 holds ${balance}`);
