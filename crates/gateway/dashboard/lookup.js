// Looks up what the address names after its "#", so that every result can be linked to.

import { isDenial } from "./access.js";
import { Problem, freshHeight, read } from "./api.js";
import { history as accountHistory } from "./history.js";
import { accountLink, blockLink, byId, code, element, grouped, link, moment, write } from "./page.js";
import { hex, meanings } from "./reference.js";
import { allowance, describeReport, isHold, openHolds, stage } from "./report.js";

const TRANSFERS_LISTED = 6;
const ORDER_ATTEMPTS = 20;
const ACCOUNT_MAX = 2 ** 32 - 1;
const WITH_THOUSANDS = /^\d{1,3}(,\d{3})+$/;

const KINDS = {
  account: { title: "Account", hint: "number", form: /^(?<account>\d+)$/, describe: account },
  block: { title: "Block", hint: "height", form: /^(\d{1,15})$/, describe: block },
  transfer: { title: "Transfer", hint: "sender/id", form: /^(?<account>\d+)\/([0-9a-f]{32})(?:\/(\d{1,15}))?$/i, describe: transfer },
  payment: { title: "Transfer", hint: "height/index", form: /^(\d{1,15})\/(\d{1,9})$/, describe: payment },
  line: { title: "Transfer", hint: "account/height/index", form: /^(?<account>\d+)\/(\d{1,15})\/(\d{1,9})$/, describe: line },
  order: { title: "Order", hint: "signer time-in-ms id", form: /^(?<account>\d+)[\s/]+(\d{13})[\s/](.+)$/, describe: order, isText: true },
  reference: { title: "Reference", hint: "account reference", form: /^(?<account>\d+)[\s/](.+)$/, describe: byReference, isText: true },
};

/** Whether the result is closed only so that a token can be given. Its link is then kept. */
let awaitsToken = false;

export function startLookup() {
  const form = byId("lookup");
  const hint = () => (form.what.placeholder = KINDS[form.kind.value].hint);
  form.kind.addEventListener("change", hint);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const [kind, what] = [form.kind.value, form.what.value.trim()];
    const plain = (word) => encodeURIComponent(WITH_THOUSANDS.test(word) ? word.replaceAll(",", "") : word);
    location.hash = `${kind}/${KINDS[kind].isText ? encodeURIComponent(what) : what.split(/[\s/]+/).map(plain).join("/")}`;
  });
  byId("found").addEventListener("close", () => {
    if (!awaitsToken && !byId("found").open) history.replaceState(null, "", location.pathname);
  });
  byId("found-body").addEventListener("click", () => history.replaceState({ ...history.state, top: byId("found").scrollTop }, ""));
  byId("access").addEventListener("submit", lookUp);
  addEventListener("hashchange", lookUp);
  hint();
  lookUp();
}

async function lookUp() {
  const asked = location.hash;
  const [, name, what] = asked.match(/^#(\w+)\/(.*)$/) ?? [];
  awaitsToken = false;
  if (!Object.hasOwn(KINDS, name)) return byId("found").close();
  write("found-title", KINDS[name].title + (/^\d+$/.test(what) ? ` ${what}` : ""));
  byId("found-body").replaceChildren("Asking…");
  byId("found").showModal();
  const answer = await answerTo(KINDS[name], what).catch((error) => error);
  if (location.hash !== asked) return;
  awaitsToken = answer.code === "unauthorized";
  if (awaitsToken) return byId("found").close();
  const why = answer instanceof Problem ? `The node says that ${answer.message}.` : "The node is not answering.";
  byId("found-body").replaceChildren(answer instanceof Error ? why : answer);
  byId("found").scrollTop = history.state?.top ?? 0;
}

async function answerTo({ hint, form, describe }, what) {
  // Unlike `decodeURIComponent`, this takes any text.
  const parts = new URLSearchParams(`what=${what.replace(/[&+]/g, encodeURIComponent)}`).get("what").match(form);
  if (!parts) return `That is not in the right form. Give its ${hint}.`;
  if (parts.groups?.account > ACCOUNT_MAX) return "There is no such account.";
  const facts = Object.entries(await describe(...parts.slice(1))).filter(([, value]) => value);
  const row = ([name, value]) => element("div", "", element("dt", "", name), element("dd", "", ...[value].flat()));
  return element("dl", "", ...facts.map(row));
}

async function account(number) {
  const height = await freshHeight();
  const found = await read(`accounts/${number}?min_height=${height}`);
  const { frozen, controller, mandates = [] } = found.profile ?? {};
  const list = (items) => items.length > 0 && element("ul", "", ...items.map((item) => element("li", "", ...item)));
  const held = ({ hold, amount, until }) => [`${grouped(amount)} until ${moment(until)}, as `, code(hold)];
  return {
    Balance: element("b", "", grouped(found.balance)),
    "Spendable now": grouped(found.spendable),
    Frozen: frozen && "Yes, so it can start no payment",
    Holds: list((await openHolds(found)).map(held)),
    Mandates: list(mandates.map(allowance)),
    Controller: Number.isInteger(controller) && accountLink(controller),
    "As of": [blockLink(found.height), found.settled ? ", settled" : ", executed"],
    Key: code(found.key),
    History: await accountHistory(number, found.height),
  };
}

async function block(height) {
  const found = await read(`blocks/${height}`);
  // A block's header is public even where its transfers are not.
  const unlessDenied = (error) => (isDenial(error) ? { transfers: [] } : Promise.reject(error));
  const { transfers } = await read(`blocks/${height}/transfers?limit=${TRANSFERS_LISTED}`).catch(unlessDenied);
  const item = ({ from, to, amount, id, expires_at }) => {
    const deed = to.kind ? `sends a “${isHold(to) ? "hold" : to.kind.replaceAll("_", " ")}”` : `pays ${grouped(amount)} to ${to.new ? "a new account" : `account ${to}`}`;
    const words = `Account ${from} ${deed}`;
    return element("li", "", link(`transfer/${from}/${id}/${expires_at}`, words));
  };
  const more = found.transfers - transfers.length;
  const rest = more > 0 ? [element("li", "note", transfers.length > 0 ? `and ${grouped(more)} more` : `${grouped(more)}, which are private`)] : [];
  return {
    Status: stage(found.settled ? "settled" : found.state_root ? "executed" : "ordered"),
    Time: found.height > 0 && moment(found.time_ms),
    Transfers: found.transfers > 0 ? element("ul", "", ...transfers.map(item), ...rest) : "None",
    Hash: code(found.hash),
    Parent: found.height > 0 && blockLink(found.height - 1),
    "Root after it": found.state_root && code(found.state_root),
    "Root it carries": [code(found.carried_root), element("p", "", "of ", blockLink(found.carried_height))],
  };
}

async function transfer(from, id, expiry) {
  const query = expiry ? `?expires_at=${expiry}` : "";
  const ask = () => read(`transfers/${from}/${id.toLowerCase()}${query}`);
  const report = await ask();
  return describeReport(report.status === "unknown" ? await freshHeight().then(ask) : report, from);
}

async function line(number, height, index) {
  return describeReport(await read(`accounts/${number}/statement/${height}/${index}`), number);
}

async function payment(height, index) {
  const [found] = (await read(`blocks/${height}/transfers?start=${index}&limit=1`)).transfers;
  return found ? transfer(found.from, found.id, found.expires_at) : { Status: "The block has no such transfer" };
}

async function byReference(number, text) {
  // An account that does not exist has an empty statement too.
  const { height } = await read(`accounts/${number}?min_height=${await freshHeight()}`);
  return { Account: accountLink(number), Reference: text, History: await accountHistory(number, height, meanings(text)) };
}

async function order(signer, placedAt, typed) {
  if (!crypto.subtle) return { Status: "A browser can find an order only on a page that is served over HTTPS." };
  const lifetime = Math.floor((await read("genesis")).rules.lifetime_max_ms / 2);
  const expiry = (attempt) => Number(placedAt) + attempt * lifetime;
  const latest = await read(`blocks/${await freshHeight()}`);
  for (const name of new Set([typed, typed.trim()])) {
    const id = await transferId(signer, placedAt, name);
    for (let attempt = 1; attempt <= ORDER_ATTEMPTS; attempt++) {
      const report = await read(`transfers/${signer}/${id}?expires_at=${expiry(attempt)}`);
      if (report.status !== "unknown") return { Order: name, ...(await describeReport(report, signer)) };
    }
  }
  const end = expiry(ORDER_ATTEMPTS);
  return {
    Order: typed,
    Status: "This node has no payment for exactly that signer, time and id. The payee signs a draw, a capture or a tap.",
    "As of": blockLink(latest.height),
    [latest.time_ms > end ? "Expired" : "Payable until"]: moment(end),
  };
}

/** An order fixes its transfers' id and expiries, as docs/wire.md says. */
async function transferId(signer, placedAt, name) {
  const numbers = new DataView(new ArrayBuffer(12));
  numbers.setUint32(0, Number(signer), true);
  numbers.setBigUint64(4, BigInt(placedAt), true);
  const text = new TextEncoder().encode(name);
  const hashed = await new Blob(["tollway/order", numbers, Uint32Array.of(text.length), text]).arrayBuffer();
  return hex(new Uint8Array(await crypto.subtle.digest("SHA-256", hashed), 0, 16));
}
