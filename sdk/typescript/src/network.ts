// What needs genesis and no node: signing, and checking certificates.

import { readFileSync } from "node:fs";
import { type Callable, call, checked, native } from "./engine.js";
import { randomHex, type SecretKey } from "./keys.js";
import type {
  Hex,
  Order,
  Payment,
  Position,
  SignedTap,
  SignedTransfer,
  Tap,
  Transfer,
} from "./types.js";

export interface Rules {
  k: number;
  blockIntervalMs: number;
  lifetimeMaxMs: number;
  fee: bigint;
  openingFee: bigint;
}

/** A checked genesis: the one thing that a client has to trust. */
export class Network {
  readonly native: Callable;
  readonly id: Hex;
  /** Those of genesis. Later epochs may have other fees. */
  readonly rules: Rules;

  /** From the parsed genesis.json. Get it from someone you trust, not from a node. */
  constructor(genesis: unknown) {
    this.native = checked(() => new native.Network(JSON.stringify(genesis)));
    this.id = call(this.native, { id: {} });
    this.rules = call<[{ rules: Rules }]>(this.native, { epochs: {} })[0].rules;
  }

  static load(path: string): Network {
    return new Network(JSON.parse(readFileSync(path, "utf8")));
  }

  /** Verifies the parsed epochs.json, and adds it. A client learns them by itself. */
  addEpochs(epochs: unknown): void {
    call(this.native, { addEpochs: { epochs } });
  }

  /** With a random id and the least fee limit. Half the longest lifetime is left for clocks to differ by. */
  newTransfer({ from, to, amount }: Payment, lifetimeMs = this.rules.lifetimeMaxMs / 2): Transfer {
    if (typeof to === "object" && "kind" in to && (to.kind === "pay" || to.kind === "open")) {
      // Only the shortest form is valid.
      to = call(native, { annotate: { to } });
    }
    const feeLimit = BigInt(call<string>(this.native, { feeLimit: { to, amount } }));
    const expiresAt = Math.floor(Date.now() + lifetimeMs);
    return { from, to, amount, feeLimit, id: randomHex(16), expiresAt };
  }

  /** For a key that is kept elsewhere: sign and deliver each in turn, until one does not end as `expired`. */
  *attempts({ id, placedAt, from, to, amount }: Order): Generator<Transfer, undefined> {
    const order = { id, placedAt, from, to, amount };
    const listed = () => call<Transfer[]>(this.native, { attempts: { order } });
    // The fee may have risen since the one before.
    for (const index of listed().keys()) yield listed()[index] as Transfer;
  }

  sign(transfer: Transfer, key: SecretKey): SignedTransfer {
    return call(this.native, { sign: { transfer, key: key.reveal() } });
  }

  /** For its sender to sign. The ledger takes only one of the two. */
  cancel(transfer: Transfer): Transfer {
    return call(this.native, { cancel: { transfer } });
  }

  /** The cancel of a payment or a hold, for its payee to sign. */
  decline(transfer: SignedTransfer): Transfer {
    return call(this.native, { decline: { transfer } });
  }

  signTap(tap: Tap, key: SecretKey): SignedTap {
    return call(this.native, { signTap: { tap, key: key.reveal() } });
  }

  isTapSignedBy(tap: SignedTap, key: Hex): boolean {
    return call(this.native, { verifyTap: { tap, key } });
  }

  /** The transfers that a certificate proves. Throws if it does not hold. */
  verify(bytes: Hex): { transfer: SignedTransfer; position: Position }[] {
    const positions = call<Position[]>(this.native, { verifyCertificate: { bytes } });
    const read = call<{ transfers: SignedTransfer[] }>(native, { readCertificate: { bytes } });
    return read.transfers.map((transfer, row) => ({
      transfer,
      position: positions[row] as Position,
    }));
  }
}

export function publicKey(key: SecretKey): Hex {
  return call(native, { publicKey: { key: key.reveal() } });
}

/** A certificate for each transfer alone, by its position's `index`. */
export function splitCertificate(bytes: Hex): Map<number, Hex> {
  return new Map(call<[number, [number, Hex][]]>(native, { splitCertificate: { bytes } })[1]);
}

/** What the tap's payee signs to collect it. */
export function presentTap(tap: SignedTap): Payment {
  return { from: tap.to, to: call(native, { presentTap: { tap } }), amount: tap.amount };
}
