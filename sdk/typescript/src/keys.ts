import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { type Hex, TollwayError } from "./types.js";

export const randomHex = (bytes: number): Hex => bytesToHex(randomBytes(bytes));

/** An Ed25519 key. Logging it shows nothing. */
export class SecretKey {
  readonly #seed: Hex;

  /** From the text of a file such as `tollway new-key` writes. */
  constructor(seed: Hex) {
    this.#seed = seed.trim();
    if (!/^[0-9a-f]{64}$/i.test(this.#seed)) {
      throw new TollwayError("value", "a key must be 64 hexadecimal digits");
    }
  }

  static generate(): SecretKey {
    return new SecretKey(randomHex(32));
  }

  reveal(): Hex {
    return this.#seed;
  }
}
