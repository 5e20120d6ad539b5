// Asking the node. Paths are relative, so that the page also works behind a proxy's prefix.

import { hex } from "./reference.js";

const TIMEOUT_MS = 4000;
const NONCE_BYTES = 16;

/** The node answered, and said no. */
export class Problem extends Error {
  constructor({ code, title, detail }) {
    super(detail ? `${title}: ${detail}` : title);
    this.code = code;
    this.detail = detail;
  }
}

/** Only in memory, so that it goes when the page is closed. */
let token = "";

export const hasToken = () => token !== "";

export function setToken(text) {
  token = text;
}

async function get(path) {
  const headers = hasToken() ? { authorization: `Bearer ${encodeURIComponent(token)}` } : {};
  const response = await fetch(path, { headers, cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Problem(await response.json());
  return response;
}

export async function read(path) {
  return (await get(`v1/${path}`)).json();
}

/** A height that no certificate was above when this was called. Ask it before saying that something is not there. */
export async function freshHeight() {
  return (await read(`freshness?nonce=${hex(crypto.getRandomValues(new Uint8Array(NONCE_BYTES)))}`)).height;
}

/** The closed lanes, the blocks and slices so far, the refusals so far by code, and the waits so far as [seconds, how many took no longer]. */
export async function readMetrics() {
  const text = await (await get("metrics")).text();
  const series = (pattern) => [...text.matchAll(pattern)].map(([, label, count]) => [label, Number(count)]);
  const single = (name) => Number(text.match(new RegExp(`^tollway_${name} (\\d+)`, "m"))?.[1] ?? 0);
  const waits = series(/^tollway_stage_seconds_bucket\{le="(.+?)",stage="accepted_to_committed"\} (\d+)/gm);
  return {
    closedLanes: single("closed_lanes"),
    blocks: single("ordered_height"),
    slices: single("slices_total"),
    refusals: new Map(series(/^tollway_gateway_refused_total\{code="(\w+)"\} (\d+)/gm)),
    waits: waits.map(([bound, count]) => [bound === "+Inf" ? Infinity : Number(bound), count]),
  };
}

/** Calls `step` for ever, one call at a time, and not while the page is out of sight. */
export async function poll(intervalMs, step, onFailure = () => {}) {
  for (;;) {
    const pause = new Promise((resume) => setTimeout(resume, intervalMs));
    if (!document.hidden) await step().catch(onFailure);
    await pause;
  }
}
