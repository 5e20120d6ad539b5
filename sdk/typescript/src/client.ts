import { setMaxListeners } from "node:events";
import { setImmediate } from "node:timers/promises";
import { type CallOptions, keyField, Session, TIMEOUT_MS } from "./engine.js";
import type { Key } from "./keys.js";
import type { Network } from "./network.js";
import type {
  Account,
  Balance,
  Block,
  Declined,
  FeedPage,
  Hex,
  Mandate,
  MandateReport,
  Order,
  OrderOutcome,
  Outcome,
  Position,
  Receipt,
  SignedTransfer,
  Statement,
} from "./types.js";

/** Who reads a private network: an account's key, or the holder of a parsed credential. */
export interface Signer {
  key: Key;
  credential?: unknown;
}

/** `expired` comes a longest lifetime after the expiry, once no other signer can take the id. */
function patient(options: CallOptions): CallOptions {
  return { ...options, timeoutMs: options.timeoutMs ?? 120_000 };
}

export interface DeliverOptions extends CallOptions {
  /**
   * Hear `expired` at the expiry: for ids that nobody else signs, or the attempts of orders that
   * another program has listed. Those from this client's `Network.attempts` need no option.
   */
  soleSigner?: boolean;
}

export interface PayEachOptions extends CallOptions {
  /** Cancel what is declined: as its signer, or given the payee's key, at the payee's expense. */
  orCancel?: boolean | Key;
}

export interface PayOptions extends PayEachOptions {
  /** Called once two nodes turn the payment away. That is provisional. */
  onDecline?: (decline: Declined) => void;
}

export interface ReadOptions extends CallOptions {
  /** Give a certificate's height, to wait for a balance that takes that transfer in. */
  minHeight?: number;
}

export interface FeedOptions extends CallOptions {
  /** Only what this account sent or was paid. */
  account?: number;
  limit?: number;
}

export interface StatementQuery extends Partial<Position> {
  untilHeight?: number;
  newestFirst?: boolean;
  /** Only lines with this reference. A page may then be empty, and still have a `next`. */
  reference?: Hex;
  limit?: number;
}

export interface Openings {
  batchId: string;
  placedAt: number;
  sponsor: number;
  accounts: [publicKey: Hex, amount: bigint][];
  /** The account that may freeze each of them and replace its key, such as the cards' issuer. */
  controller?: number;
  /** One that each of them has given from the start. */
  mandate?: Mandate;
}

/** With its payment's place in the call. */
export type Indexed<T> = T & { index: number };

/** A request, and how many payments it holds. */
type Part = [request: object, count: number];

const PART_ORDERS = 4096;

/** Enough for a few blocks at the rate that one process signs. */
const UNANSWERED_MAX = 32 * PART_ORDERS;

interface Batch {
  updates: { certificate?: number | Hex }[];
  certificates: Hex[];
}

function updatesOf<T>({ updates, certificates }: Batch): Indexed<T>[] {
  for (const update of updates) {
    if (typeof update.certificate === "number")
      update.certificate = certificates[update.certificate];
  }
  return updates as Indexed<T>[];
}

const canceller = (who?: boolean | Key) =>
  who ? { payeeKey: who === true ? null : keyField(who) } : null;

const row = ({ id, placedAt, from, to, amount }: Order, key: Key) => [
  { id, placedAt, from, to, amount },
  keyField(key),
];

/** Every outcome, balance and receipt is checked against genesis, whoever runs the nodes. */
export class Client {
  readonly #session: Session;

  /** A private network needs `signer` for reads. Payments and their receipts need none. */
  constructor(
    readonly network: Network,
    urls: string[],
    signer?: Signer,
  ) {
    const revealed = signer && { key: keyField(signer.key), credential: signer.credential };
    this.#session = new Session(network.native, { urls, signer: revealed });
  }

  /** Closes the connections, and fails any call that is under way. */
  close(): void {
    this.#session.close();
  }

  /**
   * Pays the order unless it is paid already, and returns that one payment.
   *
   * Any number of programs may call this for one order, at once or days apart, and none has to save
   * anything. After `unknown`, call again with the same order, and place no other in its stead.
   */
  async pay(order: Order, key: Key, options: PayOptions = {}): Promise<OrderOutcome> {
    const pay = { orders: [row(order, key)], orCancel: canceller(options.orCancel) };
    const [outcome] = await this.#outcomes({ pay }, options);
    return outcome as OrderOutcome;
  }

  /**
   * As `pay`, for a gate: it returns within `deadlineMs`, whatever the nodes do. It says `declined` as
   * soon as two nodes have turned the order away. With `orCancel` it first tries for the rest of the
   * time to make that final, and waits for no recent top-up.
   *
   * After `declined` or `unknown` the order may yet be paid. Finish it later, with `pay` if the rider
   * was let through and with `cancel` if not.
   */
  async payWithin(
    order: Order,
    key: Key,
    deadlineMs: number,
    options: Omit<PayEachOptions, "timeoutMs"> = {},
  ): Promise<Declined | OrderOutcome> {
    const [fields, field] = row(order, key);
    const payWithin = { order: fields, key: field, orCancel: canceller(options.orCancel) };
    const batch = await this.#session.ask<Batch>(
      { payWithin },
      { ...options, timeoutMs: deadlineMs },
    );
    return updatesOf<Declined | OrderOutcome>(batch)[0] as Declined | OrderOutcome;
  }

  /**
   * As `pay`, for any number of orders. Yields each decline and outcome as it happens. It takes
   * `orders` only as fast as they are paid, so a generator of any length needs little memory.
   */
  payEach(orders: Iterable<[Order, Key]>, options: PayEachOptions = {}) {
    function* parts(): Generator<Part> {
      const orCancel = canceller(options.orCancel);
      let rows = [];
      for (const [order, key] of orders) {
        if (rows.push(row(order, key)) < PART_ORDERS) continue;
        yield [{ pay: { orders: rows, orCancel } }, rows.length];
        rows = [];
      }
      yield [{ pay: { orders: rows, orCancel } }, rows.length];
    }
    return this.#updates<Declined | OrderOutcome>(parts(), options);
  }

  /** Ends the order, unless it is paid or has expired already. With `payeeKey` its payee pays the fee. */
  async cancel(order: Order, key: Key, options: CallOptions & { payeeKey?: Key } = {}) {
    const [fields, field] = row(order, key);
    const cancel = { order: fields, key: field, by: canceller(options.payeeKey ?? true) };
    return updatesOf<OrderOutcome>(await this.#session.ask({ cancel }, options))[0] as OrderOutcome;
  }

  /** Each account is an order, so the same call can be made again, and opens none twice. */
  async openAccounts(openings: Openings, key: Key, options: CallOptions = {}) {
    const request = { openAccounts: { ...openings, key: keyField(key) } };
    const [batch, numbers] = await this.#session.ask<[Batch, (number | null)[]]>(request, options);
    const outcomes = updatesOf<OrderOutcome>(batch);
    return outcomes.map((outcome) => ({ outcome, account: numbers[outcome.index] ?? null }));
  }

  /** Gets each transfer ordered if it can be. Delivering the same one again is safe, at any time. */
  deliver(transfers: SignedTransfer[], options: DeliverOptions = {}): Promise<Outcome[]> {
    return this.#outcomes(
      { deliver: { transfers, soleSigner: options.soleSigner } },
      patient(options),
    );
  }

  /** As `deliver`, but yields each decline and outcome as it happens. */
  deliverEach(transfers: SignedTransfer[], options: DeliverOptions = {}) {
    const whole: Part = [
      { deliver: { transfers, soleSigner: options.soleSigner } },
      transfers.length,
    ];
    return this.#updates<Declined | Outcome>([whole].values(), patient(options));
  }

  /** Finds out what became of each transfer, and submits none. It waits for any that may yet be ordered. */
  async resolve(transfers: SignedTransfer[], options: DeliverOptions = {}): Promise<Outcome[]> {
    const request = { resolve: { transfers, soleSigner: options.soleSigner } };
    return updatesOf<Outcome>(await this.#session.ask(request, patient(options)));
  }

  /**
   * Settles one that ends as `unknown` because its key is wrong or its sender does not exist: true if
   * it has expired and is in no block. `signer` is the public key that signed it. If the sender exists
   * this reads blocks, which on a private network takes the scope `ledger`.
   */
  proveUnpaid(transfer: SignedTransfer, signer: Hex, options: CallOptions = {}): Promise<boolean> {
    return this.#session.ask({ proveUnpaid: { transfer, signer } }, patient(options));
  }

  /** Learns the fees in force. Call it before the first `Network.newTransfer`. */
  learnEpochs(options: CallOptions = {}): Promise<void> {
    return this.#session.ask({ learnEpochs: {} }, options);
  }

  /** A committed block no lower than any certificate that existed when the call began. */
  latestBlock(options: CallOptions = {}): Promise<Block> {
    return this.#session.ask({ latestBlock: {} }, options);
  }

  /** A settled balance, at most k blocks behind any certificate that was held when the call began. */
  balance(account: number, options: ReadOptions = {}): Promise<Account> {
    return this.#session.ask({ balance: { account, minHeight: options.minHeight } }, options);
  }

  /** What the payer lets the payee draw. On a private network either may ask. */
  mandate(payer: number, payee: number, options: CallOptions = {}): Promise<MandateReport> {
    return this.#session.ask({ mandate: { payer, payee } }, options);
  }

  /** The account after the latest executed block, all on one node's word. */
  account(account: number, options: CallOptions = {}): Promise<Account> {
    return this.#session.ask({ account: { account } }, options);
  }

  /** An account that is proved not to exist has `null`. */
  balances(accounts: number[], options: ReadOptions = {}): Promise<(Balance | null)[]> {
    return this.#session.ask({ balances: { accounts, minHeight: options.minHeight } }, options);
  }

  /** Waits until an ordered transfer is settled. */
  receipt(transfer: SignedTransfer, options: CallOptions = {}): Promise<Receipt> {
    return this.#session.ask({ receipt: { transfer } }, options);
  }

  /** A transfer that is certain not to be in the ledger has `null`. */
  receipts(transfers: SignedTransfer[], options: CallOptions = {}): Promise<(Receipt | null)[]> {
    return this.#session.ask({ receipts: { transfers } }, options);
  }

  /**
   * The page at `cursor`, which is `{ height: 0, index: 0 }` at first and then each page's `next`.
   * Its blocks are verified. What is at each position is one node's word.
   */
  entries(cursor: Position, options: FeedOptions = {}): Promise<FeedPage> {
    const { account, limit } = options;
    return this.#session.ask({ entries: { cursor, account, limit } }, options);
  }

  /** Every page of `entries` from `cursor` on, for ever. The timeout is for each. */
  async *follow(cursor: Position, options: FeedOptions = {}): AsyncGenerator<FeedPage> {
    let next = cursor;
    for (;;) {
      const page = await this.entries(next, options);
      next = page.next;
      yield page;
    }
  }

  /**
   * A page of an account's statement, which may trail the chain. Read it through a client that lists
   * only your follower. Any other needs every listed node up, or f + 1 followers that agree.
   */
  statement(account: number, query: StatementQuery = {}, options: CallOptions = {}) {
    return this.#session.ask<Statement>({ statement: { account, query } }, options);
  }

  async #outcomes<T>(request: object, options: PayOptions): Promise<T[]> {
    const outcomes: T[] = [];
    await this.#session.ask(request, options, (batch: Batch) => {
      for (const { index, ...update } of updatesOf<Declined | Outcome>(batch)) {
        if (update.status === "declined") options.onDecline?.(update);
        else outcomes[index] = update as T;
      }
    });
    return outcomes;
  }

  /** A declined payment counts as answered, since it may stay open until the timeout. */
  async *#updates<T extends { status: string }>(
    parts: Iterator<Part>,
    options: CallOptions,
  ): AsyncGenerator<Indexed<T>> {
    const [left, declined] = [new AbortController(), new Set<number>()];
    const signal = AbortSignal.any(options.signal ? [left.signal, options.signal] : [left.signal]);
    setMaxListeners(0, signal);
    const deadline = performance.now() + (options.timeoutMs ?? TIMEOUT_MS);
    const news: ([first: number, batch: Batch] | Promise<unknown>)[] = [];
    let [begun, done, calls, wake] = [0, 0, 0, () => {}];
    const post = (item: (typeof news)[number]) => {
      news.push(item);
      wake();
    };
    try {
      for (;;) {
        const item = news.shift();
        if (Array.isArray(item)) {
          for (const update of updatesOf<T>(item[1])) {
            update.index += item[0];
            if (update.status === "declined") declined.add(update.index);
            else {
              declined.delete(update.index);
              done++;
            }
            yield update;
          }
          continue;
        }
        if (item) {
          calls--;
          await item;
          continue;
        }
        const part = begun - done - declined.size < UNANSWERED_MAX ? parts.next() : undefined;
        if (part && !part.done) {
          const [[request, count], first] = [part.value, begun];
          const timed = { signal, timeoutMs: deadline - performance.now() };
          const call = this.#session.ask(request, timed, (batch: Batch) => post([first, batch]));
          void Promise.allSettled([call]).then(() => post(call));
          [begun, calls] = [begun + count, calls + 1];
          // Other work gets a turn, and outcomes come in.
          await setImmediate();
        } else if (calls === 0) return;
        else await new Promise<void>((resolve) => (wake = resolve));
      }
    } finally {
      left.abort();
    }
  }
}
