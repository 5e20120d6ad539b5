// Proof that a block is recent, checked as "Freshness" in `docs/wire.md` says.

import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "../types.js";
import {
  areAscending,
  type Committee,
  ensure,
  quorumOf,
  readFinality,
  rootFrom,
} from "./proofs.js";
import { framed, hash, join, Reader, whole } from "./wire.js";

/** Checks that its block is as high as every height in it, and no signature. */
export function readFreshness(proof: Hex, nonce: Hex) {
  const reader = new Reader(hexToBytes(proof));
  const finality = readFinality(reader);
  const [nonces, nonceNumber] = [reader.whole(4), reader.whole(4)];
  const challenge = rootFrom(reader, nonces, nonceNumber, hash("tollway/nonce", hexToBytes(nonce)));
  const heights = reader.vector(() => ({
    validator: reader.whole(2),
    voted: reader.whole(8),
    signature: reader.take(64),
  }));
  reader.finish();
  const bound = Math.max(0, ...heights.map(({ voted }) => voted));
  ensure(finality.header.height >= bound, "a validator has voted for a later block");
  return { finality, challenge, heights, bound };
}

export function ensureSurveyed(
  network: Hex,
  { validators }: Committee,
  { challenge, heights }: ReturnType<typeof readFreshness>,
): void {
  // Signatures are slow to check, so a liar must not choose how many there are.
  ensure(
    areAscending(heights.map(({ validator }) => validator)),
    "the validators are out of order",
  );
  ensure(heights.length >= quorumOf(validators.length), "too few validators say how far they are");
  for (const { validator, voted, signature } of heights) {
    const identity = validators.find(({ number }) => number === validator)?.identity;
    const message = framed(join("height", hexToBytes(network)), join(challenge, whole(voted, 8)));
    const isSigned = !!identity && ed25519.verify(signature, message, hexToBytes(identity));
    ensure(isSigned, "a height is not signed by a validator known here");
  }
}
