// Signing one transfer, and checking its certificate against genesis.

import { ed25519 } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { randomHex, type SecretKey } from "../keys.js";
import type { Hex, Payment, Position, SignedTransfer, Transfer } from "../types.js";
import { type Epoch, epochAfter, firstEpoch, isMarkOf, readBoundary } from "./epochs.js";
import { ensureSurveyed, readFreshness } from "./freshness.js";
import { ensure, ensureFinalized, type Finality, readFinality, rootFrom } from "./proofs.js";
import { encodeTransfer, framed, hash, join, Reader, whole } from "./wire.js";

/** Each with its size in bytes, in the order that they are hashed. */
const RULES = {
  k: 8,
  block_interval_ms: 8,
  clock_tolerance_ms: 8,
  lifetime_max_ms: 8,
  fee: 8,
  opening_fee: 8,
  burn_us: 8,
  burn_rounds: 8,
  block_transfers_max: 4,
  block_batches_max: 4,
  block_transfers_floor: 4,
  lanes_transfers_max: 4,
};

/** The parsed genesis.json. */
export interface Genesis {
  version: number;
  name: string;
  rules: Record<keyof typeof RULES, number | string>;
  validators: { identity: Hex; vote_key: Hex; possession: Hex }[];
  account_keys: Hex;
  supply: string;
  state: Record<"height" | "accounts", number> &
    Record<"balances_root" | "keys_root" | "openings" | "burn", Hex>;
}

/** A parsed epochs.json, or one answer from `/v1/epochs`. */
export interface Epochs {
  epochs: { boundary?: Hex | null }[];
  latest?: Hex | null;
  mark_path?: Hex;
}

export const publicKey = (key: SecretKey): Hex =>
  bytesToHex(ed25519.getPublicKey(hexToBytes(key.reveal())));

/** Genesis, and the changes of fees and validators that it has been given since. */
export class Network {
  readonly id: Hex;
  readonly #epochs: Epoch[];
  /** The highest block that was verified, which shows the epochs that have begun. */
  #provedHeight = 0;

  /** Serve genesis with your own page, and never take it from a node. */
  constructor(readonly genesis: Genesis) {
    const { name, rules, validators, state } = genesis;
    const keys = validators.flatMap((it) => [it.identity, it.vote_key, it.possession]);
    const roots = [state.balances_root, state.keys_root, state.openings, state.burn];
    const parts = [
      [whole(genesis.version, 2), whole(join(name).length, 4), name],
      Object.entries(RULES).map(([rule, bytes]) => whole(rules[rule as keyof typeof RULES], bytes)),
      [whole(validators.length, 4), hexToBytes(keys.join(""))],
      [hexToBytes(genesis.account_keys), whole(genesis.supply, 8)],
      [whole(state.height, 8), whole(state.accounts, 4), hexToBytes(roots.join(""))],
    ];
    this.id = bytesToHex(hash("tollway/genesis", ...parts.flat()));
    this.#epochs = [firstEpoch(genesis)];
  }

  /** The number of the newest epoch that it knows. */
  get newestEpoch(): number {
    return this.#epochs.length - 1;
  }

  /** Verifies them, and adds those that are new. */
  addEpochs({ epochs, latest }: Epochs): void {
    for (const { boundary: bytes } of epochs) {
      if (!bytes) continue;
      const boundary = readBoundary(hexToBytes(bytes));
      const known = this.#epochs[boundary.number];
      if (known) {
        ensure(known.mark === boundary.mark, "another change is known to begin that epoch");
        continue;
      }
      const epoch = epochAfter(this.id, this.#epochs.at(-1) as Epoch, boundary);
      this.#ensureFinalized(boundary.finality);
      this.#epochs.push(epoch);
    }
    if (latest) this.#ensureFinalized(readFinality(new Reader(hexToBytes(latest))));
  }

  /**
   * Throws unless it knows every change that had been made when `nonce` was drawn. `proof` is from
   * `/v1/freshness`, and the last page of the epochs was asked for after it.
   */
  ensureUpToDate(nonce: Hex, proof: Hex, { latest, mark_path }: Epochs): void {
    const fresh = readFreshness(proof, nonce);
    const { committee } = this.#epochAt(fresh.bound);
    const hasHandedOver = committee.number < this.#epochAt(this.#provedHeight).committee.number;
    ensure(!hasHandedOver, "the validators that say how far they are have retired");
    ensureSurveyed(this.id, committee, fresh);
    this.#ensureFinalized(fresh.finality);
    const { height, lanes } = fresh.finality.header;
    // A block lists a mark after its lanes once the chain has recorded any change.
    if (lanes <= this.#epochAt(height).committee.validators.length) return;

    const unproved = "the node does not prove that it has left no change out";
    ensure(!!latest && !!mark_path, unproved);
    const finality = readFinality(new Reader(hexToBytes(latest)));
    this.#ensureFinalized(finality);
    const isNewest = ({ mark }: Epoch) =>
      mark !== null && isMarkOf(mark, finality.header, new Reader(hexToBytes(mark_path)));
    ensure(finality.header.height >= height && this.#epochs.some(isNewest), unproved);
  }

  /** With a random id, and the least fee limit that every epoch which could order it admits. */
  newTransfer({ from, to, amount }: Payment): Transfer {
    const open = this.#epochs.slice(this.#epochAt(this.#provedHeight).number);
    let feeLimit = 0n;
    for (const epoch of [this.#epochAt(0), ...open]) {
      const fee = typeof to === "number" ? epoch.fee : epoch.openingFee;
      if (fee > feeLimit) feeLimit = fee;
    }
    const { lifetime_max_ms } = this.genesis.rules;
    const expiresAt = Date.now() + Math.floor(Number(lifetime_max_ms) / 2);
    return { from, to, amount, feeLimit, id: randomHex(16), expiresAt };
  }

  sign(transfer: Transfer, key: SecretKey): SignedTransfer {
    const message = framed(join("transfer", hexToBytes(this.id)), encodeTransfer(transfer));
    return { ...transfer, signature: bytesToHex(ed25519.sign(message, hexToBytes(key.reveal()))) };
  }

  /** Where `signed` is in the ledger, given a certificate of it alone. Throws if that does not hold. */
  verify(certificate: Hex, signed: SignedTransfer): Position {
    const reader = new Reader(hexToBytes(certificate));
    const transfer = join(encodeTransfer(signed), hexToBytes(signed.signature));
    const isOfIt = reader.whole(4) === 1 && equalBytes(reader.take(transfer.length), transfer);
    ensure(isOfIt, "the certificate is not of this transfer alone");

    const finality = readFinality(reader);
    const { header } = finality;
    const entry = readEntry(reader);
    const entriesRoot = rootFrom(reader, header.entries, reader.whole(4), entry.hash);
    ensure(reader.whole(4) === 1, "the certificate is not of one slot");
    const slot = reader.whole(2);
    const batch = rootFrom(reader, entry.length, slot, hash(transfer));
    reader.finish();
    const leadsToRoot =
      equalBytes(entriesRoot, header.entriesRoot) && equalBytes(batch, entry.batch);
    ensure(leadsToRoot, "the Merkle path does not lead to the root");
    this.#ensureFinalized(finality);
    return { height: header.height, index: entry.firstIndex + slot };
  }

  #epochAt(height: number): Epoch {
    return this.#epochs.findLast((epoch) => epoch.firstHeight <= height) as Epoch;
  }

  #ensureFinalized(finality: Finality): void {
    ensureFinalized(this.id, this.#epochAt(finality.finalized.height).committee, finality);
    this.#provedHeight = Math.max(this.#provedHeight, finality.header.height);
  }
}

function readEntry(outer: Reader) {
  const reader = new Reader(outer.take(40));
  return {
    hash: hash(reader.bytes),
    lane: reader.whole(2),
    batch: reader.take(32),
    length: reader.whole(2),
    firstIndex: reader.whole(4),
  };
}
