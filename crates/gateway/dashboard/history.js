// What changed an account's balance, newest first.

import { Problem, read } from "./api.js";
import { element, grouped, link, moment } from "./page.js";
import { shown } from "./reference.js";

const LINES_LISTED = 20;
const LINES_SEARCHED = 1000;
const TRIES_WHILE_BEHIND = 20;
const RETRY_PAUSE_MS = 250;

const WORDS = {
  debit: ({ amount, to, fee }) => `Paid ${grouped(amount)} to account ${to}, and a fee of ${grouped(fee)}`,
  credit: ({ amount, from }) => `Received ${grouped(amount)} from account ${from}`,
  fees: ({ amount }) => `Collected ${grouped(amount)} in fees`,
  terms: describeTerms,
};

/**
 * The account's lines from block `height` back, and a button that adds older ones. With `references`, only those that
 * have one of them. A node whose statements lack that block refuses, so the newest lines are never left out.
 */
export async function history(account, height, references) {
  const [list, note, older] = [element("ul", "history"), element("p", "note"), element("button", "", "Older")];
  const asked = location.hash;
  let cursor = { height, index: 2 ** 32 - 1 };
  async function extend(wanted) {
    older.disabled = true;
    try {
      while (cursor && list.children.length < wanted && location.hash === asked) {
        const page = await statement(account, cursor, references ? LINES_SEARCHED : LINES_LISTED);
        const lines = page.lines.filter(({ movement }) => !references || references.has(movement.reference));
        list.append(...lines.map((each) => line(account, each)));
        cursor = page.next;
        older.hidden = !cursor;
        const all = `${list.children.length > 0 ? "That is all" : "There is none"}, from block ${grouped(page.first_height)} on.`;
        note.textContent = cursor ? `That goes back to block ${grouped(cursor.height)}.` : all;
      }
      // So the reader finds its place again after going back.
      if (location.hash === asked) window.history.replaceState({ ...window.history.state, lines: list.children.length }, "");
    } catch (error) {
      older.hidden = error.code === "not_found";
      note.textContent = error instanceof Problem ? `The node says: ${error.detail ?? error.message}.` : "The node is not answering.";
    }
    older.disabled = false;
  }
  older.addEventListener("click", () => extend(list.children.length + 1));
  await extend(window.history.state?.lines || 1);
  return [list, note, older];
}

async function statement(account, { height, index }, limit) {
  for (let tries = 1; ; tries++) {
    try {
      return await read(`accounts/${account}/statement?newest_first=true&limit=${limit}&height=${height}&index=${index}`);
    } catch (error) {
      if (error.code !== "not_ready" || tries === TRIES_WHILE_BEHIND) throw error;
      await new Promise((resume) => setTimeout(resume, RETRY_PAUSE_MS));
    }
  }
}

function line(account, { position: { height, index }, time_ms, movement }) {
  const target = movement.kind === "fees" ? `block/${height}` : `line/${account}/${height}/${index}`;
  return element("li", "", element("span", "note", moment(time_ms)), " ", link(target, WORDS[movement.kind](movement)));
}

function describeTerms({ action, counterparty, paid, received, fee, reference }) {
  const sums = Object.entries({ paid, received, fee }).filter(([, amount]) => amount !== "0");
  return [
    `${action === "mandate" ? "A mandate given, changed or revoked," : `“${action.replaceAll("_", " ")}”`}${counterparty === null ? "" : ` with account ${counterparty}`}`,
    ...sums.map(([name, amount]) => `${name} ${grouped(amount)}`),
    ...(reference ? [`reference “${shown(reference)}”`] : []),
  ].join(", ");
}
