// What changed an account's balance, newest first.

import { Problem, read } from "./api.js";
import { element, grouped, link } from "./page.js";
import { shown } from "./reference.js";

const LINES_LISTED = 20;
const LINES_SEARCHED = 1000;

const WORDS = {
  debit: ({ amount, to, fee }) => `Paid ${grouped(amount)} to account ${to}, and a fee of ${grouped(fee)}`,
  credit: ({ amount, from }) => `Received ${grouped(amount)} from account ${from}`,
  fees: ({ amount }) => `Collected ${grouped(amount)} in fees`,
  terms: describeTerms,
};

/** The account's latest lines, and a button that adds older ones. With `references`, only those that have one of them. */
export async function history(account, references) {
  const [list, note, older] = [element("ul", "history"), element("p", "note"), element("button", "", "Older")];
  let cursor;
  async function extend() {
    older.disabled = true;
    try {
      const page = await statement(account, cursor, references ? LINES_SEARCHED : LINES_LISTED);
      list.append(...page.lines.filter(({ movement }) => !references || references.has(movement.reference)).map(line));
      cursor = page.next;
      older.hidden = !cursor;
      note.textContent = cursor ? `That goes back to block ${grouped(cursor.height)}.` : `That is all, from block ${grouped(page.first_height)} on.`;
    } catch (error) {
      older.hidden = error.code === "not_found";
      note.textContent = error instanceof Problem ? `The node says: ${error.detail ?? error.message}.` : "The node is not answering.";
    }
    older.disabled = false;
  }
  older.addEventListener("click", extend);
  await extend();
  return [list, note, older];
}

function statement(account, cursor, limit) {
  const start = cursor ? `&height=${cursor.height}&index=${cursor.index}` : "";
  return read(`accounts/${account}/statement?newest_first=true&limit=${limit}${start}`);
}

function line({ position, time_ms, movement }) {
  const target = movement.kind === "fees" ? `block/${position.height}` : `payment/${position.height}/${position.index}`;
  return element("li", "", element("span", "note", new Date(time_ms).toLocaleString()), " ", link(target, WORDS[movement.kind](movement)));
}

function describeTerms({ action, counterparty, paid, received, fee, reference }) {
  const sums = Object.entries({ paid, received, fee }).filter(([, amount]) => amount !== "0");
  return [
    `“${action.replace("_", " ")}”${counterparty === null ? "" : ` with account ${counterparty}`}`,
    ...sums.map(([name, amount]) => `${name} ${grouped(amount)}`),
    ...(reference ? [`reference “${shown(reference)}”`] : []),
  ].join(", ");
}
