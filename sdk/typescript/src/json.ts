// Between this package's values and the HTTP API's JSON.

import { TollwayError } from "./types.js";

const MONEY = new Set([
  "amount",
  "balance",
  "cap",
  "fee",
  "feeLimit",
  "left",
  "openingFee",
  "paid",
  "quotedAmount",
  "quotedFeeLimit",
  "received",
  "spendable",
  "used",
]);

/** No rule bounds these, so one that a `number` would round is a `bigint`. */
const UNBOUNDED = new Set(["periodMs", "resetsAt"]);
const LONG_NUMBER = /("(?:period_ms|resets_at)":)(\d{16,})/g;
const QUOTED_NUMBER = /("(?:period_ms|resets_at)":)"(\d+)"/g;

/** As `JSON.parse`, but what it would round stays text, for `fromJson`. */
export function parse<T>(text: string): T {
  const exact = (all: string, name: string, digits: string) => {
    return Number.isSafeInteger(Number(digits)) ? all : `${name}"${digits}"`;
  };
  return JSON.parse(text.replace(LONG_NUMBER, exact));
}

/** The text of a request. */
export const stringify = (value: unknown) =>
  JSON.stringify(toJson(value)).replace(QUOTED_NUMBER, "$1$2");

function remembering(convert: (name: string) => string): (name: string) => string {
  const known = new Map<string, string>();
  return (name) => {
    return known.get(name) ?? (known.set(name, convert(name)).get(name) as string);
  };
}

const camel = remembering((name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase()));
const snake = remembering((name) => name.replace(/[A-Z]/g, "_$&").toLowerCase());

/** As the HTTP API has it, so that `JSON.stringify` can save it. */
export function toJson(value: unknown, name = ""): unknown {
  if (MONEY.has(name) && typeof value === "number") {
    throw new TollwayError("value", `\`${name}\` must be a bigint, such as 250n, and is ${value}`);
  }
  if (typeof value === "bigint") return value.toString();
  if (value === null || typeof value !== "object") return value;
  if (Array.isArray(value)) return value.map((item) => toJson(item));
  const fields: Record<string, unknown> = {};
  for (const key of Object.keys(value))
    fields[snake(key)] = toJson(value[key as keyof object], key);
  return fields;
}

export function fromJson<T>(value: unknown, name = ""): T {
  if (typeof value === "string" && (MONEY.has(name) || UNBOUNDED.has(name))) {
    return BigInt(value) as T;
  }
  if (value === null || typeof value !== "object") return value as T;
  if (Array.isArray(value)) return value.map((item) => fromJson(item)) as T;
  const fields: Record<string, unknown> = {};
  for (const key of Object.keys(value)) {
    const renamed = camel(key);
    fields[renamed] = fromJson(value[key as keyof object], renamed);
  }
  return fields as T;
}
