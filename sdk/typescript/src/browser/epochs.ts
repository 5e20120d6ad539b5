// Changes of fees and validators, checked as "Epochs" in `docs/wire.md` says.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { type Hex, TollwayError } from "../types.js";
import type { Genesis } from "./network.js";
import {
  areAscending,
  type Committee,
  ensure,
  type Header,
  quorumOf,
  readFinality,
  rootFrom,
  type Validator,
} from "./proofs.js";
import { framed, hash, join, Reader, whole } from "./wire.js";

export interface Epoch {
  number: number;
  firstHeight: number;
  /** Its encoding. Epoch 0 has none. */
  mark: Hex | null;
  fee: bigint;
  openingFee: bigint;
  committee: Committee;
  /** The number that the next joiner takes. */
  nextValidator: number;
  /** The operators' keys, by their validators' identities. */
  operators: Map<Hex, Hex>;
}

/** What an edit changes, of all that a browser goes by. */
interface Edit {
  appointment?: [identity: Hex, key: Hex];
  fees?: { fee: bigint } | { openingFee: bigint };
  joiner?: Omit<Validator, "number">;
  leaver?: Hex;
  isHandover?: boolean;
}

const MARK_BIT = 1n << 63n;

export function firstEpoch({ rules, validators }: Genesis): Epoch {
  return {
    number: 0,
    firstHeight: 0,
    mark: null,
    fee: BigInt(rules.fee),
    openingFee: BigInt(rules.opening_fee),
    committee: { number: 0, validators: validators.map((keys, number) => ({ ...keys, number })) },
    nextValidator: validators.length,
    operators: new Map(),
  };
}

/** Checks that the header in its `finality` records the change, and no signature. */
export function readBoundary(bytes: Uint8Array) {
  const reader = new Reader(bytes);
  const number = reader.whole(4);
  const replaces = reader.whole(1) === 0 ? null : bytesToHex(reader.take(40));
  const [_noticeBlocks, _expiresAt] = [reader.whole(4), reader.whole(8)];
  const edits = reader.vector(() => readEdit(reader));
  const id = hash("tollway/change", bytes.subarray(0, reader.offset));
  const approvals = reader.vector(() => ({ place: reader.whole(2), signature: reader.take(64) }));
  const change = hash("tollway/signed-change", bytes.subarray(0, reader.offset));
  const firstHeight = reader.whole(8);
  const finality = readFinality(reader);

  const mark = bytesToHex(join(whole(firstHeight, 8), change));
  const isRecorded = isMarkOf(mark, finality.header, reader);
  ensure(isRecorded, "the Merkle path does not lead to the root");
  reader.finish();
  return { number, replaces, edits, id, approvals, firstHeight, mark, finality };
}

/** Whether the Merkle path in `path` shows that `mark` is of the newest change up to this block. */
export function isMarkOf(mark: Hex, { lanes, lanesRoot }: Header, path: Reader): boolean {
  const fields = new Reader(hexToBytes(mark));
  const tip = hash(whole(MARK_BIT + BigInt(fields.whole(8)), 8), fields.take(32));
  return lanes > 0 && equalBytes(rootFrom(path, lanes, lanes - 1, tip), lanesRoot);
}

/** Checks that the operators of `ended` approved the change. The caller checks its `finality`. */
export function epochAfter(
  network: Hex,
  ended: Epoch,
  boundary: ReturnType<typeof readBoundary>,
): Epoch {
  const { number, edits, firstHeight, mark } = boundary;
  const follows = number === ended.number + 1 && boundary.replaces === ended.mark;
  ensure(
    follows && boundary.finality.header.height >= ended.firstHeight,
    "the change does not follow the newest epoch that is known",
  );

  let { validators } = ended.committee;
  const onlyAppoints = edits.every((edit) => edit.appointment && !edit.joiner);
  const message = framed(join("change", hexToBytes(network)), boundary.id);
  const { approvals } = boundary;
  ensure(areAscending(approvals.map(({ place }) => place)), "the approvals are out of order");
  ensure(approvals.length >= quorumOf(validators.length), "too few operators approved the change");
  for (const { place, signature } of approvals) {
    const identity = validators[place]?.identity;
    const key = identity && (ended.operators.get(identity) ?? (onlyAppoints && identity));
    ensure(!!key && ed25519.verify(signature, message, hexToBytes(key)), "an approval is false");
  }

  const epoch = { ...ended, number, firstHeight, mark, operators: new Map(ended.operators) };
  for (const { appointment, fees, joiner, leaver } of edits) {
    Object.assign(epoch, fees);
    if (appointment) epoch.operators.set(...appointment);
    if (joiner) validators = [...validators, { ...joiner, number: epoch.nextValidator++ }];
    if (leaver) validators = validators.filter(({ identity }) => identity !== leaver);
  }
  if (edits.some((edit) => edit.isHandover)) {
    epoch.committee = { number: ended.committee.number + 1, validators };
  }
  return epoch;
}

function readEdit(reader: Reader): Edit {
  const hex = (length: number) => bytesToHex(reader.take(length));
  const skipAddress = () => reader.take(reader.whole(4));
  function readAppointment(): [Hex, Hex] {
    const [identity, key, _consent, _possession] = [hex(32), hex(32), hex(64), hex(64)];
    return [identity, key];
  }

  const kind = reader.whole(1);
  switch (kind) {
    case 0:
      return { appointment: readAppointment() };
    case 1:
      return { fees: { fee: bytesToNumberLE(reader.take(8)) } };
    case 2:
      return { fees: { openingFee: bytesToNumberLE(reader.take(8)) } };
    case 3:
      // The protocol version.
      reader.take(2);
      return {};
    case 4: {
      const [identity, vote_key, _possession] = [hex(32), hex(96), hex(48)];
      skipAddress();
      const [appointment, _consent] = [readAppointment(), hex(64)];
      return { joiner: { identity, vote_key }, appointment, isHandover: true };
    }
    case 5:
      return { leaver: hex(32), isHandover: true };
    case 6:
      // A validator's identity, and its new address.
      reader.take(32);
      skipAddress();
      return {};
    case 7:
      // The limits on blocks.
      reader.take(16);
      return { isHandover: true };
    default:
      throw new TollwayError("malformed", `a change has an edit of the unknown kind ${kind}`);
  }
}
