// The HTTP API's values, with names in camel case and money as `bigint`.

/** Bytes, in hexadecimal. */
export type Hex = string;

/** Why something was refused, such as `insufficient_reserve`. `docs/use/api.md` lists them. */
export type Code = string;

/** An account's number, the public key of one to open, or the terms of another kind of transfer. */
export type Payee = number | { new: Hex } | Terms;

/** `docs/use/fares.md` has the kinds. A sender whose key has been replaced must name it in `key`. */
export type Terms = { reference?: Hex; key?: Hex } & (
  | { kind: "pay"; to: number }
  | { kind: "open"; owner: Hex; controller: number | null }
  | { kind: "split"; legs: Leg[] }
  | { kind: "hold"; to: number; lastsMs: number }
  | { kind: "capture"; payer: number; hold: Position; legs?: Leg[] }
  | { kind: "freeze" | "unfreeze"; account: number }
  | { kind: "replace_key"; account: number; owner: Hex }
  | { kind: "set_controller"; account: number; controller: number }
  | ({ kind: "mandate"; account: number } & Mandate)
  | { kind: "draw"; payer: number; legs?: Leg[]; lastsMs?: number }
  | ({ kind: "open_with_mandate"; owner: Hex; controller: number | null } & Mandate)
  // `Network.cancel`, `Network.decline` and `presentTap` make these.
  | { kind: "cancel" | "decline" | "tap" }
);

/** Lets `to` draw up to `cap` in each period. With both `cap` and `periodMs` zero it revokes. */
export interface Mandate {
  to: number;
  cap: bigint;
  /** This and `resetsAt` are a `bigint` only above `Number.MAX_SAFE_INTEGER`. */
  periodMs: number | bigint;
  /** Any moment at which a period begins. Without it the first begins with the mandate. */
  resetsAt?: number | bigint;
}

export interface GivenMandate extends Required<Mandate> {
  /** Drawn in the period that ends at `resetsAt`. */
  used: bigint;
  endsWithKey: boolean;
}

/** One node's word. `left` is the most that the cap would let it accept now. */
export interface MandateReport {
  payer: number;
  payee: number;
  height: number;
  mandate: GivenMandate | null;
  left: bigint;
}

export interface Leg {
  to: number;
  amount: bigint;
}

/** A card's promise to pay, made offline. The ledger pays each `counter` at most once. */
export interface Tap {
  card: number;
  to: number;
  amount: bigint;
  counter: number;
  validUntil: number;
  key?: Hex;
  reference?: Hex;
}

export interface SignedTap extends Tap {
  signature: Hex;
}

export interface Position {
  height: number;
  index: number;
}

export interface Payment {
  from: number;
  to: Payee;
  amount: bigint;
}

/**
 * The signer `from`, the id and the time say which order it is. The payee signs a draw, a capture
 * or a tap, so a payment and a draw are two orders, whatever their ids.
 */
export interface Order extends Payment {
  id: string;
  /** In milliseconds since 1970. Take it from the order's own record: another time is another order. */
  placedAt: number;
}

export interface Transfer extends Payment {
  feeLimit: bigint;
  id: Hex;
  /** The latest block time at which it may be ordered. */
  expiresAt: number;
}

/** Save it before you send it. The same one is ordered at most once. */
export interface SignedTransfer extends Transfer {
  signature: Hex;
}

interface Proved {
  position: Position;
  /** It may cover other transfers too. */
  certificate: Hex;
}

/** Provisional, and no outcome: nodes may lie, or money may arrive. */
export type Declined = { status: "declined"; code: Code };

export type Certified = { status: "certified" } & Proved;

/** It may be paid, now or later. `cause` says why no node can be reached, or the signer failed. */
export type Unknown = { status: "unknown"; code?: Code; cause?: string };

/** `refused` terms are never valid. What has `expired` is not paid, and never will be. */
type Unpaid = { status: "refused"; code: Code } | { status: "expired"; code?: Code };

/** A `duplicate` has the other transfer that holds its id. Do not sign it again. */
export type Outcome =
  Certified | ({ status: "duplicate"; transfer: SignedTransfer } & Proved) | Unpaid | Unknown;

/** A `conflict` was paid with another payee or amount, and a `cancelled` order never will be. */
export type OrderOutcome =
  | ({ status: "paid" | "conflict" | "cancelled"; transfer: SignedTransfer } & Proved)
  | Unpaid
  | Unknown;

export interface Receipt {
  position: Position;
  fee: bigint;
  opened: number | null;
}

export interface Balance {
  account: number;
  balance: bigint;
  /** The block after which the account held it. */
  height: number;
}

/** All but the balance is one node's word. */
export interface Account extends Balance {
  key: Hex;
  spendable: bigint;
  profile?: {
    controller: number | null;
    frozen: boolean;
    keyReplaced: boolean;
    tapCounter: number;
    holds: { hold: string; amount: bigint; until: number }[];
    mandates?: GivenMandate[];
  };
}

export interface Block {
  height: number;
  timeMs: number;
  transfers: number;
}

/** An amount that left one balance and joined another. Nothing else changes a balance. */
export interface Posting {
  /** A `fee` goes from the signer to account 0. */
  kind: "payment" | "fee";
  from: number;
  to: number;
  amount: bigint;
}

export interface FeedPage {
  blocks: Block[];
  entries: { transfer: SignedTransfer; receipt: Receipt; postings: Posting[] }[];
  /** Save it together with the effects of the entries, and no crash can skip or repeat one. */
  next: Position;
}

export type Movement =
  | { kind: "debit"; id: Hex; to: number; amount: bigint; fee: bigint }
  | { kind: "credit"; id: Hex; from: number; amount: bigint }
  | { kind: "fees"; amount: bigint }
  | {
      kind: "terms";
      action: Terms["kind"];
      from: number;
      id: Hex;
      reference: Hex;
      counterparty: number | null;
      paid: bigint;
      received: bigint;
      fee: bigint;
    };

export interface Statement {
  firstHeight: number;
  lastHeight: number;
  lines: { position: Position; timeMs: number; movement: Movement }[];
  next: Position | null;
}

export class TollwayError extends Error {
  override name = "TollwayError";

  /** A `value` is the caller's mistake. A `timeout` names the last cause in its message. */
  constructor(
    readonly kind: "value" | "malformed" | "proof" | "refused" | "timeout" | "node",
    message: string,
    readonly code?: Code,
  ) {
    super(code ? `${code}: ${message}` : message);
  }
}
