// The few parts of Borsh that a browser needs. `docs/wire.md` has the formats.

import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { TollwayError, type Transfer } from "../types.js";

type Part = Uint8Array | string;

/** A string stands for its UTF-8. */
export const join = (...parts: Part[]) =>
  concatBytes(...parts.map((part) => (typeof part === "string" ? utf8ToBytes(part) : part)));

export const hash = (...parts: Part[]) => sha256(join(...parts));

/** What a signature covers. */
export const framed = (namespace: Uint8Array, message: Uint8Array) =>
  join(whole(namespace.length, 1), namespace, message);

export function whole(value: number | bigint | string, bytes: number): Uint8Array {
  if (BigInt.asUintN(8 * bytes, BigInt(value)) !== BigInt(value)) {
    throw new TollwayError("value", `${value} is not a whole number of ${8 * bytes} bits`);
  }
  return numberToBytesLE(BigInt(value), bytes);
}

export function encodeTransfer({ from, to, amount, feeLimit, id, expiresAt }: Transfer) {
  const hasTerms = Object.entries(to).some(([name, value]) => name !== "new" && value != null);
  if (typeof to !== "number" && (hasTerms || !("new" in to))) {
    throw new TollwayError("value", "in a browser, only a plain payment or opening can be made");
  }
  const payee =
    typeof to === "number" ? [whole(0, 1), whole(to, 4)] : [whole(1, 1), hexToBytes(to.new)];
  const money = [whole(amount, 8), whole(feeLimit, 8)];
  return join(whole(from, 4), ...payee, ...money, hexToBytes(id), whole(expiresAt, 8));
}

/** Takes values off the front of some bytes. */
export class Reader {
  offset = 0;

  constructor(readonly bytes: Uint8Array) {}

  take(length: number): Uint8Array {
    this.offset += length;
    if (this.offset > this.bytes.length) throw new TollwayError("malformed", "it ends too soon");
    return this.bytes.subarray(this.offset - length, this.offset);
  }

  whole(bytes: number): number {
    return Number(bytesToNumberLE(this.take(bytes)));
  }

  varint(): number {
    let value = 0;
    for (let scale = 1; ; scale *= 0x80) {
      const byte = this.whole(1);
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value;
    }
  }

  vector<T>(read: () => T): T[] {
    const items = [];
    for (let left = this.whole(4); left > 0; left--) items.push(read());
    return items;
  }

  finish(): void {
    if (this.offset < this.bytes.length) throw new TollwayError("malformed", "bytes are left over");
  }
}
