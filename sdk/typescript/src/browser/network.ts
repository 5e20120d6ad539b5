// Signing one transfer, and checking its certificate against genesis.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, bytesToNumberLE, equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { randomHex, type SecretKey } from "../keys.js";
import {
  type Hex,
  type Payment,
  type Position,
  type SignedTransfer,
  TollwayError,
  type Transfer,
} from "../types.js";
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

const HEADER_BYTES = 270;
const VOTE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

function ensure(holds: boolean, otherwise: string): asserts holds {
  if (!holds) throw new TollwayError("proof", otherwise);
}

export const publicKey = (key: SecretKey): Hex =>
  bytesToHex(ed25519.getPublicKey(hexToBytes(key.reveal())));

/** It knows the fees and validators of genesis, and follows no change. */
export class Network {
  readonly id: Hex;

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
  }

  /** With a random id. If fees have risen since genesis, replace its `feeLimit`. */
  newTransfer({ from, to, amount }: Payment): Transfer {
    const { fee, opening_fee, lifetime_max_ms } = this.genesis.rules;
    const feeLimit = BigInt(typeof to === "number" ? fee : opening_fee);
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

    const header = readHeader(reader);
    let last = header;
    for (const child of reader.vector(() => readHeader(reader))) {
      ensure(equalBytes(child.parent, last.hash), "the headers do not form a chain");
      last = child;
    }
    const finalization = reader.take(reader.whole(4));

    const entry = readEntry(reader);
    const entriesRoot = rootFrom(reader, header.entries, reader.whole(4), entry.hash);
    ensure(reader.whole(4) === 1, "the certificate is not of one slot");
    const slot = reader.whole(2);
    const batch = rootFrom(reader, entry.length, slot, hash(transfer));
    reader.finish();
    const leadsToRoot =
      equalBytes(entriesRoot, header.entriesRoot) && equalBytes(batch, entry.batch);
    ensure(leadsToRoot, "the Merkle path does not lead to the root");
    this.#ensureFinalized(last.hash, finalization);
    return { height: header.height, index: entry.firstIndex + slot };
  }

  #ensureFinalized(header: Uint8Array, finalization: Uint8Array): void {
    const validators = this.genesis.validators.toSorted((a, b) =>
      a.identity < b.identity ? -1 : 1,
    );
    const [count, reader] = [validators.length, new Reader(finalization)];
    // The epoch, the view and the parent's view are varints.
    for (let left = 3; left > 0;) if (reader.whole(1) < 0x80) left--;
    ensure(equalBytes(reader.take(32), header), "the headers do not lead to the finalized block");
    const proposal = finalization.subarray(0, reader.offset);
    const listed = bytesToNumberBE(reader.take(8));
    const bits = bytesToNumberLE(reader.take(Math.ceil(count / 8)));
    const signature = reader.take(48);
    reader.finish();

    const signers = validators.filter((_, number) => (bits >> BigInt(number)) & 1n);
    const isQuorum = signers.length >= count - Math.floor((count - 1) / 3);
    const message = framed(join("vote", hexToBytes(this.id), "_FINALIZE"), proposal);
    ensure(
      listed === BigInt(count) &&
        bits >> listed === 0n &&
        isQuorum &&
        isSigned(signers, message, signature),
      "the finalization is not signed by a quorum of the validators in genesis",
    );
  }
}

function isSigned(signers: Genesis["validators"], message: Uint8Array, signature: Uint8Array) {
  const scheme = bls12_381.shortSignatures;
  const key = scheme.aggregatePublicKeys(signers.map((signer) => hexToBytes(signer.vote_key)));
  try {
    return scheme.verify(signature, scheme.hash(message, VOTE_TAG), key);
  } catch {
    // The signature is no point of the group.
    return false;
  }
}

function readHeader(outer: Reader) {
  const reader = new Reader(outer.take(HEADER_BYTES));
  return {
    hash: hash("tollway/header", reader.bytes),
    height: reader.whole(8),
    view: reader.whole(8),
    parent: reader.take(32),
    time: reader.whole(8),
    transfers: reader.whole(4),
    entries: reader.whole(4),
    entriesRoot: reader.take(32),
  };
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

/** Reads the siblings of one of so many `leaves`, and returns the root that they lead to. */
function rootFrom(reader: Reader, leaves: number, leaf: number, leafHash: Uint8Array): Uint8Array {
  ensure(leaf < leaves, "the Merkle path starts outside the tree");
  const siblings = new Reader(reader.take(32 * reader.whole(4)));
  let node = leafHash;
  for (let [width, index] = [leaves, leaf]; width > 1; width = Math.ceil(width / 2), index >>>= 1) {
    if (index % 2 === 1) node = hash(siblings.take(32), node);
    else if (index + 1 < width) node = hash(node, siblings.take(32));
  }
  siblings.finish();
  return node;
}
