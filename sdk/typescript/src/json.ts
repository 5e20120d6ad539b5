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
  if (typeof value === "string" && MONEY.has(name)) return BigInt(value) as T;
  if (value === null || typeof value !== "object") return value as T;
  if (Array.isArray(value)) return value.map((item) => fromJson(item)) as T;
  const fields: Record<string, unknown> = {};
  for (const key of Object.keys(value)) {
    const renamed = camel(key);
    fields[renamed] = fromJson(value[key as keyof object], renamed);
  }
  return fields as T;
}
