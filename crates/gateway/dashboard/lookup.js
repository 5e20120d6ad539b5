// Looks up what the address names after its "#", so that every result can be linked to.

import { isDenial } from "./access.js";
import { Problem, read } from "./api.js";
import { history as accountHistory } from "./history.js";
import { byId, element, grouped, link, write } from "./page.js";
import { hex, meanings, shown } from "./reference.js";

const TRANSFERS_LISTED = 6;
const ORDER_ATTEMPTS = 20;

const KINDS = {
  account: { title: "Account", hint: "number", form: /^(\d+)$/, describe: account },
  block: { title: "Block", hint: "height", form: /^(\d+)$/, describe: block },
  transfer: { title: "Transfer", hint: "sender/id", form: /^(\d+)\/([0-9a-f]{32})(?:\/(\d+))?$/i, describe: transfer },
  payment: { title: "Transfer", hint: "height/index", form: /^(\d+)\/(\d+)$/, describe: payment },
  order: { title: "Order", hint: "signer time-in-ms id", form: /^(\d+)[\s/]+(\d{13})[\s/](.+)$/, describe: order, isText: true },
  reference: { title: "Reference", hint: "account reference", form: /^(\d+)[\s/](.+)$/, describe: byReference, isText: true },
};

const STAGES = {
  unknown: ["", "Unknown here, which does not mean unpaid. It may be old, have another expiry, or be on its way through another node."],
  pending: ["pending", "Pending: accepted here, and in no block yet"],
  ordered: ["ordered", "Ordered: final, and not yet executed"],
  executed: ["executed", "Executed: its root is not yet committed"],
  settled: ["settled", "Settled: executed, and its root is committed"],
};

export function startLookup() {
  const form = byId("lookup");
  const hint = () => (form.what.placeholder = KINDS[form.kind.value].hint);
  form.kind.addEventListener("change", hint);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const [kind, what] = [form.kind.value, form.what.value.trim()];
    location.hash = `${kind}/${KINDS[kind].isText ? encodeURIComponent(what) : what.replaceAll(",", "").replace(/\s+/g, "/")}`;
  });
  byId("found").addEventListener("close", () => history.replaceState(null, "", location.pathname));
  addEventListener("hashchange", lookUp);
  hint();
  lookUp();
}

async function lookUp() {
  const asked = location.hash;
  const [, name, what] = asked.match(/^#(\w+)\/(.*)$/) ?? [];
  if (!Object.hasOwn(KINDS, name)) return byId("found").close();
  write("found-title", KINDS[name].title + (/^\d+$/.test(what) ? ` ${what}` : ""));
  byId("found-body").replaceChildren("Asking…");
  byId("found").showModal();
  const answer = await answerTo(KINDS[name], what);
  if (location.hash === asked) byId("found-body").replaceChildren(answer);
}

async function answerTo({ hint, form, describe }, what) {
  // Unlike `decodeURIComponent`, this takes any text.
  const parts = new URLSearchParams(`what=${what}`).get("what").match(form);
  if (!parts) return `That is not in the right form. Give its ${hint}.`;
  try {
    const facts = Object.entries(await describe(...parts.slice(1))).filter(([, value]) => value);
    const row = ([name, value]) => element("div", "", element("dt", "", name), element("dd", "", ...[value].flat()));
    return element("dl", "", ...facts.map(row));
  } catch (error) {
    return error instanceof Problem ? `The node says that ${error.message}.` : "The node is not answering.";
  }
}

async function account(number) {
  const found = await read(`accounts/${number}`);
  return {
    Balance: element("b", "", grouped(found.balance)),
    "Spendable now": grouped(found.spendable),
    "As of": [blockLink(found.height), found.settled ? ", settled" : ", executed"],
    Key: code(found.key),
    History: await accountHistory(number),
  };
}

async function block(height) {
  const found = await read(`blocks/${height}`);
  // A block's header is public even where its transfers are not.
  const unlessDenied = (error) => (isDenial(error) ? { transfers: [] } : Promise.reject(error));
  const { transfers } = await read(`blocks/${height}/transfers?limit=${TRANSFERS_LISTED}`).catch(unlessDenied);
  const line = ({ from, to, amount, id, expires_at }) => {
    const deed = to.kind ? `sends a “${to.kind.replace("_", " ")}”` : `pays ${grouped(amount)} to ${to.new ? "a new account" : `account ${to}`}`;
    const words = `Account ${from} ${deed}`;
    return element("li", "", link(`transfer/${from}/${id}/${expires_at}`, words));
  };
  const more = found.transfers - transfers.length;
  const rest = more > 0 ? [element("li", "note", transfers.length > 0 ? `and ${grouped(more)} more` : `${grouped(more)}, which are private`)] : [];
  return {
    Status: stage(found.settled ? "settled" : found.state_root ? "executed" : "ordered"),
    Time: found.height > 0 && new Date(found.time_ms).toLocaleString(),
    Transfers: found.transfers > 0 ? element("ul", "", ...transfers.map(line), ...rest) : "None",
    Hash: code(found.hash),
    Parent: found.height > 0 && blockLink(found.height - 1),
    "Root after it": found.state_root && code(found.state_root),
    "Root it carries": [code(found.carried_root), element("p", "", "of ", blockLink(found.carried_height))],
  };
}

async function transfer(from, id, expiry) {
  const query = expiry ? `?expires_at=${expiry}` : "";
  return describeReport(from, id, await read(`transfers/${from}/${id.toLowerCase()}${query}`));
}

async function payment(height, index) {
  const [found] = (await read(`blocks/${height}/transfers?start=${index}&limit=1`)).transfers;
  return found ? transfer(found.from, found.id, found.expires_at) : { Status: "The block has no such transfer" };
}

async function byReference(number, text) {
  return { Account: accountLink(number), Reference: text, History: await accountHistory(number, meanings(text)) };
}

/** An order fixes its transfers' id and expiries, as docs/wire.md says. */
async function order(signer, placedAt, name) {
  if (!crypto.subtle) return { Status: "A browser can find an order only on a page that is served over HTTPS." };
  const numbers = new DataView(new ArrayBuffer(12));
  numbers.setUint32(0, Number(signer), true);
  numbers.setBigUint64(4, BigInt(placedAt), true);
  const text = new TextEncoder().encode(name);
  const hashed = await new Blob(["tollway/order", numbers, Uint32Array.of(text.length), text]).arrayBuffer();
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", hashed), 0, 16);
  const id = hex(hash);

  const lifetime = Math.floor((await read("genesis")).rules.lifetime_max_ms / 2);
  for (let attempt = 1; attempt <= ORDER_ATTEMPTS; attempt++) {
    const report = await read(`transfers/${signer}/${id}?expires_at=${Number(placedAt) + attempt * lifetime}`);
    if (report.status !== "unknown") return { Order: name, ...describeReport(signer, id, report) };
  }
  const end = new Date(Number(placedAt) + ORDER_ATTEMPTS * lifetime).toLocaleString();
  return { Order: name, Status: "This node has no payment for exactly that signer, time and id. The payee signs a draw, a capture or a tap.", "Payable until": end };
}

function describeReport(from, id, { status, transfer, position, receipt }) {
  const to = transfer?.to;
  const payee = receipt?.opened ?? (to?.cap ? null : to?.to) ?? to;
  const leg = ({ to, amount }) => element("li", "", `${grouped(amount)} to `, accountLink(to));
  return {
    Status: stage(status),
    Kind: ["cancel", "decline"].includes(to?.kind) ? "A cancel: the payment with this id was not made" : to?.kind?.replaceAll("_", " "),
    Amount: transfer && element("b", "", grouped(transfer.amount)),
    // A capture, a tap or a draw is sent by its payee.
    From: accountLink(to?.payer ?? to?.card ?? from),
    To: to?.legs?.length ? element("ul", "", ...to.legs.map(leg))
      : ["capture", "tap", "draw"].includes(to?.kind) ? accountLink(from)
      : Number.isInteger(payee) ? accountLink(payee)
      : (to?.new || to?.kind?.startsWith("open")) && "a new account",
    Mandate: to?.cap && (to.cap === "0" ? "Revoked" : [accountLink(to.to), ` may draw ${grouped(to.cap)} per ${grouped(to.period_ms / 1000)} s`]),
    Concerns: Number.isInteger(to?.account) && accountLink(to.account),
    Reference: to?.reference && shown(to.reference),
    Fee: transfer && (receipt ? grouped(receipt.fee) : `at most ${grouped(transfer.fee_limit)}`),
    Position: position && [blockLink(position.height), `, index ${position.index}`],
    Id: code(id),
  };
}

const stage = (name) => element("span", `light ${STAGES[name][0]}`, STAGES[name][1]);
const code = (text) => element("code", "", text);
const accountLink = (number) => link(`account/${number}`, `account ${number}`);
const blockLink = (height) => link(`block/${height}`, `block ${grouped(height)}`);
