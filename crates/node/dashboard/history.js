// What changed an account's balance, newest first.

import { Problem, read } from "./api.js";
import { element, grouped, link } from "./page.js";

const LINES_LISTED = 20;

/** The account's latest lines, and a button that adds older ones. */
export async function history(account) {
  const [list, note, older] = [element("ul", "history"), element("p", "note"), element("button", "", "Older")];
  let cursor;
  async function extend() {
    older.disabled = true;
    try {
      const page = await statement(account, cursor, LINES_LISTED);
      list.append(...page.lines.map(line));
      cursor = page.next;
      older.hidden = !cursor;
      note.textContent = cursor ? "" : `That is all, from block ${grouped(page.first_height)} on.`;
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

function line({ position, time_ms, movement: { kind, amount, fee, from, to } }) {
  const words = {
    debit: () => `Paid ${grouped(amount)} to account ${to}, and a fee of ${grouped(fee)}`,
    credit: () => `Received ${grouped(amount)} from account ${from}`,
    fees: () => `Collected ${grouped(amount)} in fees`,
  }[kind]();
  const target = kind === "fees" ? `block/${position.height}` : `payment/${position.height}/${position.index}`;
  return element("li", "", element("span", "note", new Date(time_ms).toLocaleString()), " ", link(target, words));
}
