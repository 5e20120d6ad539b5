// Looks up what the address names after its "#", so that every result can be linked to.

import { isDenial } from "./access.js";
import { Problem, read } from "./api.js";
import { byId, element, grouped, link, write } from "./page.js";

const TRANSFERS_LISTED = 6;

const KINDS = {
  account: { title: "Account", hint: "number", form: /^(\d+)$/, describe: account },
  block: { title: "Block", hint: "height", form: /^(\d+)$/, describe: block },
  transfer: { title: "Transfer", hint: "sender/id", form: /^(\d+)\/([0-9a-f]{32})(?:\/(\d+))?$/i, describe: transfer },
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
    location.hash = `${form.kind.value}/${form.what.value.trim().replaceAll(",", "").replace(/\s+/g, "/")}`;
  });
  byId("found").addEventListener("close", () => history.replaceState(null, "", location.pathname));
  addEventListener("hashchange", lookUp);
  hint();
  lookUp();
}

async function lookUp() {
  const asked = location.hash;
  const [, name, what] = asked.match(/^#(account|block|transfer)\/(.*)$/) ?? [];
  if (!name) return byId("found").close();
  write("found-title", KINDS[name].title + (/^\d+$/.test(what) ? ` ${what}` : ""));
  byId("found-body").replaceChildren("Asking…");
  byId("found").showModal();
  const answer = await answerTo(KINDS[name], what);
  if (location.hash === asked) byId("found-body").replaceChildren(answer);
}

async function answerTo({ hint, form, describe }, what) {
  const parts = what.match(form);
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
  };
}

async function block(height) {
  const found = await read(`blocks/${height}`);
  // A block's header is public even where its transfers are not.
  const unlessDenied = (error) => (isDenial(error) ? { transfers: [] } : Promise.reject(error));
  const { transfers } = await read(`blocks/${height}/transfers?limit=${TRANSFERS_LISTED}`).catch(unlessDenied);
  const line = ({ from, to, amount, id, expires_at }) => {
    const words = `Account ${from} pays ${grouped(amount)} to ${to.new ? "a new account" : `account ${to}`}`;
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
  const { status, transfer, position, receipt } = await read(`transfers/${from}/${id.toLowerCase()}${query}`);
  const payee = transfer?.to.new ? receipt?.opened : transfer?.to;
  return {
    Status: stage(status),
    Amount: transfer && element("b", "", grouped(transfer.amount)),
    From: accountLink(from),
    To: transfer && (Number.isInteger(payee) ? accountLink(payee) : "a new account"),
    Fee: transfer && (receipt ? grouped(receipt.fee) : `at most ${grouped(transfer.fee_limit)}`),
    Position: position && [blockLink(position.height), `, index ${position.index}`],
    Id: code(id),
  };
}

const stage = (name) => element("span", `light ${STAGES[name][0]}`, STAGES[name][1]);
const code = (text) => element("code", "", text);
const accountLink = (number) => link(`account/${number}`, `account ${number}`);
const blockLink = (height) => link(`block/${height}`, `block ${grouped(height)}`);
