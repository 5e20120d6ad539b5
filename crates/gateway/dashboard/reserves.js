// Each hot sender's balance of k blocks ago, split into what is spoken for and what is not.

import { byId, element, fill, grouped, keyed, link, write } from "./page.js";

const PARTS = { committed: "committed to debits", pending: "waiting here", spendable: "spendable now" };

export function showReserves({ senders, reserve_height, base_height }) {
  // By number, so that two senders who are about as busy do not keep changing places.
  senders.sort((left, right) => left.account - right.account);
  const items = keyed(byId("reserves"), senders.map((sender) => sender.account), makeReserve);
  senders.forEach((sender, index) => {
    const find = (selector) => items[index].querySelector(selector);
    find(".share").textContent = ` sends ${Math.round(sender.share_per_mille / 10)}% of transfers`;
    find(".balance").textContent = grouped(sender.balance);
    for (const part in PARTS) {
      fill(find(`.bar .${part}`), sender[part], sender.balance);
      find(`.parts .${part} b`).textContent = grouped(sender[part]);
    }
  });
  const [block, base] = [grouped(reserve_height), grouped(base_height)];
  const rule = `In block ${block}, a sender may spend its balance after block ${base}, less its debits since.`;
  write("reserves-note", senders.length ? rule : "No sender stands out in the latest blocks.");
}

/** An old balance is worse than none. */
export function withdrawReserves(why = "The node gives no balances at the moment.") {
  byId("reserves").replaceChildren();
  write("reserves-note", why);
}

function makeReserve(account) {
  const name = element("span", "", link(`account/${account}`, `Account ${account}`), element("span", "share note"));
  const balance = element("span", "", element("span", "note", "balance "), element("b", "balance"));
  const bars = Object.keys(PARTS).map((part) => element("i", part));
  const labels = Object.entries(PARTS).map(([part, words]) => element("span", part, element("b", ""), ` ${words}`));
  return element(
    "li",
    "",
    element("p", "row", name, balance),
    element("div", "bar", ...bars),
    element("p", "parts note", ...labels),
  );
}
