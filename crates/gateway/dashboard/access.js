// Asks for a token when a private network refuses the page.

import { Problem, hasToken, setToken } from "./api.js";
import { byId, write } from "./page.js";

/** The reason for each kind of read that is being refused. */
const refusals = new Map();

export const isDenial = (error) => error instanceof Problem && ["unauthorized", "forbidden"].includes(error.code);

export function startAccess() {
  write("token-command", `tollway token --node ${location.origin} --credential FILE`);
  byId("access").addEventListener("submit", (event) => {
    event.preventDefault();
    setToken(event.target.token.value.trim());
    event.target.reset();
  });
}

/** Call it after each read of this `kind`, with its error if it failed. */
export function noteAccess(kind, error) {
  if (error && !isDenial(error)) return;
  if (error) refusals.set(kind, error.detail);
  else refusals.delete(kind);
  const reasons = [...new Set(refusals.values())].join(", and ");
  write("access-note", hasToken() ? `The node says that ${reasons}.` : "This network is private. Give a token to see more.");
  // A link carries no token.
  byId("metrics-link").hidden = hasToken() || refusals.has("metrics");
  byId("access").hidden = refusals.size === 0;
}
