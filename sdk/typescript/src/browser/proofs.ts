// Headers, Merkle paths, and a quorum's votes for a block.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE, bytesToNumberLE, equalBytes } from "@noble/curves/utils.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { type Hex, TollwayError } from "../types.js";
import { framed, hash, join, Reader } from "./wire.js";

export interface Validator {
  /** Its place in genesis. A joiner takes the next that was never used. */
  number: number;
  identity: Hex;
  vote_key: Hex;
}

export interface Committee {
  /** How many handovers there have been since genesis. */
  number: number;
  validators: Validator[];
}

export type Header = ReturnType<typeof readHeader>;
export type Finality = ReturnType<typeof readFinality>;

const HEADER_BYTES = 270;
const VOTE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

export function ensure(holds: boolean, otherwise: string): asserts holds {
  if (!holds) throw new TollwayError("proof", otherwise);
}

export const areAscending = (numbers: number[]) =>
  numbers.every((number, place) => number > (numbers[place - 1] ?? -1));

export const quorumOf = (count: number) => count - Math.floor((count - 1) / 3);

/** Checks that its headers form a chain, and not who has signed the last. */
export function readFinality(reader: Reader) {
  const header = readHeader(reader);
  let finalized = header;
  for (const child of reader.vector(() => readHeader(reader))) {
    ensure(equalBytes(child.parent, finalized.hash), "the headers do not form a chain");
    finalized = child;
  }
  // Otherwise retired validators could prove any block, by a child that claims one of their heights.
  ensure(finalized.height >= header.height, "the headers do not form a chain");
  return { header, finalized, votes: reader.take(reader.whole(4)) };
}

export function ensureFinalized(network: Hex, committee: Committee, finality: Finality): void {
  const validators = committee.validators.toSorted((a, b) => (a.identity < b.identity ? -1 : 1));
  const [count, reader] = [validators.length, new Reader(finality.votes)];
  const [number, _view, _parentView] = [reader.varint(), reader.varint(), reader.varint()];
  const isOfIt = equalBytes(reader.take(32), finality.finalized.hash);
  ensure(isOfIt, "the headers do not lead to the finalized block");
  const proposal = finality.votes.subarray(0, reader.offset);
  const listed = bytesToNumberBE(reader.take(8));
  const unsigned = "the finalization is not signed by a quorum of the validators known here";
  ensure(number === committee.number && listed === BigInt(count), unsigned);
  const bits = bytesToNumberLE(reader.take(Math.ceil(count / 8)));
  const signature = reader.take(48);
  reader.finish();

  const signers = validators.filter((_, place) => (bits >> BigInt(place)) & 1n);
  const isQuorum = bits >> listed === 0n && signers.length >= quorumOf(count);
  const message = framed(join("vote", hexToBytes(network), "_FINALIZE"), proposal);
  ensure(isQuorum && isSigned(signers, message, signature), unsigned);
}

function isSigned(signers: Validator[], message: Uint8Array, signature: Uint8Array) {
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
    lanes: reader.whole(2),
    lanesRoot: reader.take(32),
  };
}

/** Reads the siblings of one of so many `leaves`, and returns the root that they lead to. */
export function rootFrom(
  reader: Reader,
  leaves: number,
  leaf: number,
  leafHash: Uint8Array,
): Uint8Array {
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
