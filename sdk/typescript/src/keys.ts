import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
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

type Sign = (messages: Uint8Array[]) => Iterable<Uint8Array> | Promise<Iterable<Uint8Array>>;

/**
 * A key that is kept elsewhere, such as in an HSM. A client takes it in place of a `SecretKey`.
 *
 * `sign` returns a plain Ed25519 signature of each message, and must not block. It need not be
 * deterministic, and every signature is checked. If it throws, or signs wrongly, the orders that it
 * was asked for end as `unknown`, with that as their `cause`.
 */
export class OutsideKey {
  static #made = 0;
  /** The engine knows it by this. */
  readonly number = ++OutsideKey.#made;
  readonly #sign: Sign;

  constructor(
    readonly publicKey: Hex,
    sign: Sign,
  ) {
    if (!/^[0-9a-f]{64}$/i.test(publicKey)) {
      throw new TollwayError("value", "a public key must be 64 hexadecimal digits");
    }
    this.#sign = sign;
  }

  async sign(messages: Hex[]): Promise<Hex[]> {
    return Array.from(await this.#sign(messages.map(hexToBytes)), (each) => bytesToHex(each));
  }
}

export type Key = SecretKey | OutsideKey;
