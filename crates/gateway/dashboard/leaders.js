// Who leads, how late it may be, and whose terms ended early.

import { PEERS_ARE_PRIVATE, byId, duration, element, grouped, keyed, write } from "./page.js";

const EVICTIONS_SHOWN = 4;

export function showLeaders(status) {
  const [leader, ...next] = status.leaders;
  write("leader", `Validator ${leader}`);
  write("term", `in term ${grouped(status.term)}`);
  write("next-leaders", `Next are validators ${next.join(" and ")}.`);

  // A follower, or a validator that has not begun to vote, does not judge leaders.
  const isJudging = status.leader_bound_ms !== null;
  write("bound", isJudging ? `The bound is ${grouped(status.leader_bound_ms)} ms.` : "");
  showEvictions(status, isJudging);
}

function showEvictions({ evictions, peers, time_ms: now }, isJudging) {
  const latest = evictions.slice(-EVICTIONS_SHOWN).reverse();
  const make = () => element("li", "row", element("span", "light wary"), element("span", "note"));
  keyed(byId("evictions"), latest.map(({ term }) => term), make).forEach((item, index) => {
    const { term, leader, reason, time_ms } = latest[index];
    const what = `Validator ${leader}: ${reason}`;
    if (item.firstChild.textContent !== what) item.firstChild.textContent = what;
    item.lastChild.textContent = `term ${grouped(term)}, ${duration(now - time_ms)} ago`;
  });

  let note = "The latest terms that ended early, and why, as this node saw it.";
  if (latest.length === 0) note = "No term has ended early since this node began to vote.";
  if (!isJudging) note = "Only a validator that votes sees these.";
  if (peers.length === 0) note = PEERS_ARE_PRIVATE;
  write("evictions-note", note);
}
