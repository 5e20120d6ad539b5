// Messages to and from the Rust client. `sdk/binding` lists the operations.

import { createRequire } from "node:module";
import { fromJson, parse, stringify } from "./json.js";
import type { Key, OutsideKey } from "./keys.js";
import { TollwayError } from "./types.js";

export interface Callable {
  call(request: string): string;
}

interface NativeSession {
  start(id: number, request: string): void;
  reply(question: number, reply: string): void;
  cancel(id: number): void;
  take(): string;
  close(): void;
}

interface Native extends Callable {
  Network: new (genesis: string) => Callable;
  Session: new (network: Callable, options: string, wake: () => void) => NativeSession;
}

export interface CallOptions {
  /** A minute by default. */
  timeoutMs?: number;
  /** Ends the retries. What has been sent is not recalled. */
  signal?: AbortSignal;
}

interface Listener {
  /** It keeps its outside keys alive. */
  request: object;
  part(value: unknown): void;
  done(value: unknown): void;
  failed(error: unknown): void;
}

type Failure = Pick<TollwayError, "kind" | "message" | "code">;

type Question = { key: number; messages: string[] };

const outsideKeys = new Map<number, WeakRef<OutsideKey>>();
const forgetting = new FinalizationRegistry<number>((number) => outsideKeys.delete(number));

/** A session's options keep its outside key alive. They may hold a seed, so they are no field of it. */
const optionsOf = new WeakMap<Session, object>();

/** The key as a request holds it. */
export function keyField(key: Key): string | OutsideKey {
  if ("reveal" in key) return key.reveal();
  if (!outsideKeys.has(key.number)) {
    outsideKeys.set(key.number, new WeakRef(key));
    forgetting.register(key, key.number);
  }
  return key;
}

export const TIMEOUT_MS = 60_000;
const TIMEOUT_MAX_MS = 2 ** 31 - 1;

export const native: Native = createRequire(import.meta.url)("../tollway.node");

const errorOf = ({ kind, message, code }: Failure) => new TollwayError(kind, message, code);

/** Throws a native function's failure as this package's error. */
export function checked<T>(work: () => T): T {
  try {
    return work();
  } catch (error) {
    const { message } = error as Error;
    throw message.startsWith('{"kind"') ? errorOf(JSON.parse(message)) : error;
  }
}

export function call<T>(target: Callable, request: object): T {
  return fromJson(parse(checked(() => target.call(stringify(request)))));
}

/** It keeps the process alive only while a call is under way. */
export class Session {
  readonly #native: NativeSession;
  readonly #calls = new Map<number, Listener>();
  #lastId = 0;
  #isClosed = false;
  #keepAlive: NodeJS.Timeout | undefined;

  constructor(network: Callable, options: object) {
    optionsOf.set(this, options);
    const wake = Session.#waker(new WeakRef(this));
    this.#native = checked(() => new native.Session(network, stringify(options), wake));
  }

  /** The native side holds this for good, so it must not keep an idle session from being freed. */
  static #waker(weak: WeakRef<Session>): () => void {
    return () => {
      const session = weak.deref();
      if (session) session.#dispatch();
    };
  }

  async ask<T>(request: object, options: CallOptions, part?: (value: never) => void): Promise<T> {
    const { signal, timeoutMs = TIMEOUT_MS } = options;
    signal?.throwIfAborted();
    if (this.#isClosed) throw new TollwayError("value", "the client is closed");
    const id = ++this.#lastId;
    const bounded = Math.round(Math.min(Math.max(timeoutMs, 0), TIMEOUT_MAX_MS));
    checked(() => this.#native.start(id, stringify({ request, timeoutMs: bounded })));
    const abort = () => this.#calls.get(id)?.failed(signal?.reason);
    signal?.addEventListener("abort", abort);
    this.#keepAlive ??= setInterval(() => this.#dispatch(), TIMEOUT_MAX_MS);
    try {
      return await new Promise<T>((done, failed) => {
        this.#calls.set(id, { request, part, done, failed } as Listener);
      });
    } finally {
      signal?.removeEventListener("abort", abort);
      this.#native.cancel(id);
      this.#calls.delete(id);
      if (this.#calls.size === 0) {
        clearInterval(this.#keepAlive);
        this.#keepAlive = undefined;
      }
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#native.close();
    for (const { failed } of this.#calls.values()) {
      failed(new TollwayError("node", "the client was closed before the call had ended"));
    }
  }

  async #sign(id: number, { key, messages }: Question): Promise<void> {
    let reply: object;
    try {
      const signer = outsideKeys.get(key)?.deref();
      if (!signer) throw new Error("its call has ended");
      reply = { signatures: await signer.sign(messages) };
    } catch (error) {
      reply = { failure: String(error) };
    }
    this.#native.reply(id, JSON.stringify(reply));
  }

  #dispatch(): void {
    const events: [number, "sign" | "part" | "done" | "failed", unknown][] = parse(
      this.#native.take(),
    );
    for (const [id, kind, value] of events) {
      if (kind === "sign") {
        void this.#sign(id, value as Question);
        continue;
      }
      const listener = this.#calls.get(id);
      try {
        listener?.[kind](kind === "failed" ? errorOf(value as Failure) : fromJson(value));
      } catch (error) {
        listener?.failed(error);
      }
    }
  }
}
