import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createPrivateKey, sign } from "node:crypto";
import { test } from "node:test";
import { inspect, promisify } from "node:util";
import {
  Client,
  Folder,
  fromJson,
  type Order,
  OutsideKey,
  presentTap,
  publicKey,
  SecretKey,
  type SignedTransfer,
  splitCertificate,
  toJson,
} from "tollway";
import { BALANCE, devnet, freePorts } from "./devnet.js";

const folder = await devnet();
const { network } = folder;
const client = folder.client();

const placedAt = Date.now();
const order = (id: string, from: number, to: number, amount: bigint): [Order, SecretKey] => [
  { id, placedAt, from, to, amount },
  folder.testKey(from),
];

test("the example pays, and exits without closing its client", async () => {
  const words = ["dist/examples/first_payment.js", folder.path];
  const { stdout } = await promisify(execFile)(process.execPath, words, { timeout: 120_000 });
  assert.match(stdout, /account 2 holds 1000100/);
});

test("replicas pay an order once, and other terms are a conflict", async () => {
  const pay = (amount: bigint) => folder.client().pay(...order("café", 3, 4, amount));
  const [first, second] = await Promise.all([pay(250n), pay(250n)]);
  const other = await pay(251n);
  assert(first.status === "paid" && second.status === "paid" && other.status === "conflict");
  assert.deepEqual([second.position, other.position], [first.position, first.position]);
  const { balance } = await client.balance(4, { minHeight: first.position.height });
  assert.equal(balance, BALANCE + 250n);
});

test("an order that is signed elsewhere is paid after it has missed attempts", async () => {
  const late = { id: "late", placedAt: Date.now() - 65_000, from: 20, to: 21, amount: 10n };
  async function deliverInTurn(through: Client, soleSigner?: boolean) {
    for (const attempt of network.attempts(late)) {
      const signed = network.sign(attempt, folder.testKey(20));
      const [outcome] = await through.deliver([signed], { timeoutMs: 20_000, soleSigner });
      if (outcome?.status !== "expired") return outcome;
    }
    return undefined;
  }
  const first = await deliverInTurn(client);
  const again = await deliverInTurn(new Folder(folder.path).client(), true);
  assert(first?.status === "certified" && again?.status === "certified");
  assert.deepEqual(again.position, first.position);
});

test("a key that is kept outside pays, cancels and reads, and its failure is named", async () => {
  const secret = folder.testKey(40);
  const der = Buffer.from(`302e020100300506032b657004220420${secret.reveal()}`, "hex");
  const held = createPrivateKey({ key: der, format: "der", type: "pkcs8" });
  let isLocked = true;
  const key = new OutsideKey(publicKey(secret), async (messages) => {
    if (isLocked) throw new Error("the HSM is locked");
    return messages.map((message) => sign(null, message, held));
  });
  const [fare] = order("outside", 40, 41, 250n);
  const failed = await client.pay(fare, key);
  assert(failed.status === "unknown");
  assert.match(failed.cause ?? "", /the HSM is locked/);

  isLocked = false;
  const owner = folder.client({ key });
  assert.equal((await owner.payWithin(fare, key, 60_000)).status, "paid");
  const dear = { ...fare, id: "dear", amount: BALANCE };
  assert.equal((await owner.payWithin(dear, key, 60_000)).status, "declined");
  const no = await owner.payWithin(dear, key, 60_000, { orCancel: true });
  assert(no.status === "cancelled");
  const { balance } = await owner.balance(40, { minHeight: no.position.height });
  assert.equal(balance, BALANCE - 252n);
});

test("a long run of orders is paid in parts, each outcome with its own index", async () => {
  const [count, indexes] = [5000, new Set<number>()];
  function* orders() {
    for (let n = 0; n < count; n++) yield order(`part ${n}`, 42, 43, BigInt(1 + (n % 97)));
  }
  for await (const update of client.payEach(orders())) {
    assert(update.status === "paid");
    assert.equal(update.transfer.amount, BigInt(1 + (update.index % 97)));
    indexes.add(update.index);
  }
  assert.equal(indexes.size, count);
});

test("a decline comes at once, and holds up no other order", async () => {
  const orders = Array.from({ length: 100 }, (_, n) => order(`${n}`, 5, 6, BigInt(n + 1)));
  const [declined, paid] = [[] as unknown[], [] as SignedTransfer[]];
  for await (const update of client.payEach([...orders, order("dear", 7, 6, 2n ** 63n)])) {
    if (update.status === "paid") {
      const { transfer, position } = update;
      assert.equal(transfer.amount, BigInt(update.index + 1));
      const alone = splitCertificate(update.certificate).get(position.index) ?? "";
      assert.deepEqual(network.verify(alone), [{ transfer, position }]);
      paid.push(transfer);
    } else declined.push(update);
    if (paid.length + declined.length > orders.length) break;
  }
  assert.deepEqual(declined, [{ index: 100, status: "declined", code: "insufficient_reserve" }]);

  const fed = [];
  for await (const page of client.follow({ height: 0, index: 0 }, { account: 6 })) {
    if (fed.push(...page.entries) >= paid.length) break;
  }
  assert.deepEqual(new Set(fed.map((entry) => entry.transfer)), new Set(paid));
  const receipts = await client.receipts(fed.map((entry) => entry.transfer));
  assert.deepEqual(
    receipts,
    fed.map((entry) => entry.receipt),
  );
  while ((await client.statement(6)).lines.length < paid.length) await client.latestBlock();
});

test("a new account spends a saved transfer once, and only its owner reads it", async () => {
  const key = SecretKey.generate();
  const accounts: [string, bigint][] = [[publicKey(key), 500n]];
  const [opened] = await client.openAccounts(
    { batchId: "riders", placedAt, sponsor: 8, accounts, controller: 8 },
    folder.testKey(8),
  );
  assert.equal(opened?.account, 50);

  const signed = network.sign(network.newTransfer({ from: 50, to: 8, amount: 99n }), key);
  const saved = fromJson<SignedTransfer>(JSON.parse(JSON.stringify(toJson(signed))));
  const [[first], [again]] = [await client.deliver([signed]), await client.resolve([saved])];
  assert(first?.status === "certified" && again?.status === "certified");
  assert.deepEqual(await client.receipt(saved), {
    position: again.position,
    fee: 1n,
    opened: null,
  });

  const owner = folder.client({ key });
  const balances = await owner.balances([50, 51], { minHeight: first.position.height });
  assert.deepEqual(
    balances.map((found) => found?.balance),
    [400n, undefined],
  );
  await assert.rejects(owner.balance(8), { kind: "refused", code: "forbidden" });

  const to = { kind: "freeze", account: 50 } as const;
  const lost = { id: "lost", placedAt, from: 8, to, amount: 0n };
  assert.equal((await client.pay(lost, folder.testKey(8))).status, "paid");
});

test("an operator draws from a keyless rider within its cap", async () => {
  const [issuer, operator] = [30, 31];
  const mandate = { to: operator, cap: 800n, periodMs: 86_400_000 };
  const accounts: [string, bigint][] = [[publicKey(SecretKey.generate()), 2000n]];
  const openings = { batchId: "keyless", placedAt, sponsor: issuer, accounts, mandate };
  const misspelt = { ...openings, mandate: { ...mandate, resetAt: 1 } };
  await assert.rejects(client.openAccounts(misspelt, folder.testKey(issuer)), /reset_at/);
  const [opened] = await client.openAccounts(openings, folder.testKey(issuer));
  const payer = opened?.account ?? 0;

  const key = folder.testKey(operator);
  const draw = async (id: string, amount: bigint) => {
    const to = { kind: "draw", payer } as const;
    const fare = { id, placedAt, from: operator, to, amount };
    return (await client.pay(fare, key, { orCancel: true })).status;
  };
  assert.deepEqual([await draw("first", 750n), await draw("over", 51n)], ["paid", "cancelled"]);
  const report = await folder.client({ key }).mandate(payer, operator);
  assert.deepEqual([report.left, report.mandate?.used, report.mandate?.cap], [50n, 750n, 800n]);
});

test("a hold, a tap and a split are paid, and a decline is made final", async () => {
  const [card, gate] = [10, 11];
  const pay = (id: string, payment: Omit<Order, "id" | "placedAt">, orCancel?: SecretKey) =>
    client.pay({ id, placedAt, ...payment }, folder.testKey(payment.from), { orCancel });
  const tap = { card, to: gate, amount: 15n, counter: 1, validUntil: placedAt + 3_600_000 };
  const legs = [
    { to: gate, amount: 200n },
    { to: 12, amount: 50n },
  ];
  const outcomes = await Promise.all([
    pay("in", { from: card, to: { kind: "hold", to: gate, lastsMs: 3_600_000 }, amount: 900n }),
    pay("tap", presentTap(network.signTap(tap, folder.testKey(card)))),
    pay("split", { from: card, to: { kind: "split", legs, reference: "07" }, amount: 250n }),
    pay("dear", { from: card, to: gate, amount: 2n * BALANCE }, folder.testKey(gate)),
    client.cancel(...order("unsent", card, gate, 5n)),
  ]);
  assert.deepEqual(
    outcomes.map((outcome) => outcome.status),
    ["paid", "paid", "paid", "cancelled", "cancelled"],
  );
  assert(outcomes[0].status === "paid");
  const to = { kind: "capture", payer: card, hold: outcomes[0].position } as const;
  const out = await pay("out", { from: gate, to, amount: 340n });
  assert(out.status === "paid");
  const { balance } = await client.balance(gate, { minHeight: out.position.height });
  assert.equal(balance, BALANCE + 15n + 200n + 340n - 3n);
  const again = await pay("again", { from: gate, to, amount: 340n }, folder.testKey(gate));
  assert.equal(again.status, "cancelled");
});

test("a rider who has just been topped up is not cancelled", async () => {
  assert.equal((await client.pay(...order("top-up", 22, 23, 1000n))).status, "paid");
  const fare = order("fare", 23, 24, BALANCE + 900n);
  assert.equal((await client.pay(...fare, { orCancel: folder.testKey(24) })).status, "paid");
});

test("a transfer with the wrong key is proved unpaid once it has expired", async () => {
  const key = SecretKey.generate();
  const sign = (lifetimeMs: number) =>
    network.sign(network.newTransfer({ from: 25, to: 26, amount: 5n }, lifetimeMs), key);
  const [expired, live] = [sign(-20_000), sign(600_000)];
  assert.equal((await client.resolve([expired]))[0]?.status, "unknown");
  assert.equal(await client.proveUnpaid(expired, publicKey(key)), true);
  assert.equal(await client.proveUnpaid(live, publicKey(key)), false);
});

test("a call ends when it is aborted or its client is closed", async () => {
  const [dear, stop, other] = [
    order("dear", 9, 6, 2n * BALANCE),
    new AbortController(),
    folder.client(),
  ];
  const aborted = client.pay(...dear, { signal: stop.signal, onDecline: () => stop.abort() });
  await assert.rejects(aborted, { name: "AbortError" });
  await assert.rejects(other.pay(...dear, { onDecline: () => other.close() }), /closed/);
  await assert.rejects(other.latestBlock(), /closed/);
});

test("a failure names its cause", async () => {
  const lost = new Client(network, [`http://127.0.0.1:${await freePorts(1)}`]);
  assert.match(inspect(await lost.pay(...order("a", 9, 6, 1n), { timeoutMs: 2000 })), /refused/);
  await assert.rejects(lost.balance(1, { timeoutMs: 2000 }), {
    kind: "timeout",
    message: /refused/,
  });

  const [good, key] = order("a", 9, 6, 1n);
  await assert.rejects(client.pay({ ...good, placedAt: 1_800_000_000 }, key), /13 digits/);
  await assert.rejects(client.pay({ ...good, amount: 2.5 as never }, key), /must be a bigint/);
  await assert.rejects(client.pay({ ...good, amount: -1n }, key), /amount/);
  assert.throws(() => new Client(network, []), { kind: "value" });
  assert.throws(() => network.verify("00"), { kind: "malformed" });
  assert(!inspect(key).includes(key.reveal()));
});

test("a mandate's times that no number holds are signed, read and proved exactly", async () => {
  const times = { periodMs: 2n ** 53n + 1n, resetsAt: 2n ** 64n - 1n };
  const to = { kind: "mandate", account: 48, to: 49, cap: 1n, ...times } as const;
  const order = { id: "for ever", placedAt: Date.now(), from: 48, to, amount: 0n };
  const paid = await client.pay(order, folder.testKey(48));
  assert.equal(paid.status, "paid");
  const [entry] = (await client.entries(paid.position)).entries;
  assert(entry);
  const { periodMs, resetsAt } = entry.transfer.to as typeof to;
  assert.deepEqual({ periodMs, resetsAt }, times);
  const saved = fromJson<SignedTransfer>(JSON.parse(JSON.stringify(toJson(entry.transfer))));
  assert.deepEqual(await client.receipts([saved]), [entry.receipt]);
});
