// For a web page: it signs a transfer, posts it and verifies the certificate. It needs no native module.

import { stringify } from "../json.js";
import { randomHex } from "../keys.js";
import {
  type Certified,
  type Declined,
  type Hex,
  type SignedTransfer,
  TollwayError,
  type Unknown,
} from "../types.js";
import type { Epochs, Network } from "./network.js";

export * from "../json.js";
export { SecretKey } from "../keys.js";
export * from "../types.js";
export * from "./network.js";

interface Result {
  status: string;
  certificate?: number;
  problem?: { code: string };
}

/** Room for the longest proof that a node gives. Checking an answer holds up the page. */
const ANSWER_BYTES_MAX = 4 << 20;

async function boundedText({ body }: Response): Promise<string> {
  const [reader, decoder] = [body?.getReader(), new TextDecoder()];
  let [text, bytes] = ["", 0];
  for (;;) {
    const chunk = (await reader?.read())?.value;
    if (!chunk) return text + decoder.decode();
    bytes += chunk.length;
    if (bytes > ANSWER_BYTES_MAX) {
      await reader?.cancel();
      throw new TollwayError("malformed", "the node's answer is too long");
    }
    text += decoder.decode(chunk, { stream: true });
  }
}

async function request(url: string, path: string, options: RequestInit) {
  const response = await fetch(`${url.replace(/\/$/, "")}/v1/${path}`, options);
  const answer = JSON.parse(await boundedText(response));
  if (!response.ok) throw new TollwayError("refused", answer.detail ?? answer.title, answer.code);
  return answer;
}

/** Adds the changes that the node gives, which may not be all. Returns its last page of them. */
async function addListedEpochs(network: Network, url: string, signal: AbortSignal) {
  for (;;) {
    const known = network.newestEpoch;
    const page: Epochs = await request(url, `epochs?from=${known + 1}`, { signal });
    network.addEpochs(page);
    if (network.newestEpoch === known) return page;
  }
}

/**
 * Learns the changes of fees and validators that the network had made when the call began. Call it
 * before the first `newTransfer`. It fails unless the node proves that it has left none out.
 */
export async function learnEpochs(
  network: Network,
  url: string,
  signal = AbortSignal.timeout(15_000),
): Promise<void> {
  let lastCause: TollwayError | undefined;
  for (;;) {
    try {
      const nonce = randomHex(16);
      const { proof } = await request(url, `freshness?nonce=${nonce}`, { signal });
      return network.ensureUpToDate(nonce, proof, await addListedEpochs(network, url, signal));
    } catch (error) {
      if (!mayPass(error)) throw signal.aborted ? (lastCause ?? error) : error;
      lastCause = error;
    }
    const intervalMs = Number(network.genesis.rules.block_interval_ms);
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

/** An honest node's proof fails too, if it is behind or a handover comes between its answers. */
function mayPass(error: unknown): error is TollwayError {
  if (!(error instanceof TollwayError)) return false;
  return error.kind === "proof" || error.code === "not_ready" || error.code === "overloaded";
}

/**
 * Offers a transfer to one node, which must list the page in `access.browser_origins`.
 *
 * Only `certified` is final. After anything else, post the same transfer again, here or to another
 * node, which never pays twice. To learn that it has expired unpaid, have a back end `resolve` it.
 */
export async function post(
  network: Network,
  url: string,
  signed: SignedTransfer,
  signal = AbortSignal.timeout(15_000),
): Promise<Certified | Declined | Unknown> {
  const body = stringify({ network: network.id, transfers: [signed] });
  async function ask(path: string): Promise<{ result: Result; certificate?: Hex }> {
    const headers = { "content-type": "application/json" };
    const answer = await request(url, path, { method: "POST", headers, body, signal });
    const [result] = answer.results;
    return { result, certificate: answer.certificates[result.certificate] };
  }

  async function verify(certificate: Hex) {
    try {
      return network.verify(certificate, signed);
    } catch {
      // Later validators may have signed it.
      await addListedEpochs(network, url, signal);
      return network.verify(certificate, signed);
    }
  }

  try {
    let { result, certificate } = await ask("transfers");
    // A node says either of these of a transfer that it has ordered already.
    if (["duplicate", "expired"].includes(result.problem?.code ?? "")) {
      ({ result, certificate } = await ask("certificates"));
    }
    if (result.status === "ordered" && certificate) {
      return { status: "certified", position: await verify(certificate), certificate };
    }
    if (result.status === "pending") return { status: "unknown" };
    if (result.problem?.code === "fee_raised") {
      // This only spares the next transfer the same refusal.
      await addListedEpochs(network, url, signal).catch(() => {});
    }
    return { status: "declined", code: result.problem?.code ?? result.status };
  } catch (error) {
    return { status: "unknown", cause: String(error) };
  }
}
