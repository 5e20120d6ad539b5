export * from "./client.js";
export type { CallOptions } from "./engine.js";
export * from "./folder.js";
export * from "./json.js";
export { type Key, OutsideKey, SecretKey } from "./keys.js";
export * from "./network.js";
export * from "./types.js";
