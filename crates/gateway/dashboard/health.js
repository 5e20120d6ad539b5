// How this node is, in plain words, and how the validators look from it.

import { PEERS_ARE_PRIVATE, byId, duration, element, grouped, keyed, write } from "./page.js";

/** How long past a block's time silence is still normal. */
const SILENCE_MS = 3000;

/** What a validator says of its progress is about this old. */
const REPORT_AGE_MS = 1000;

let answeredAt;
let lastBlock = {};

export function showHealth(status, rules, isFresh) {
  answeredAt = Date.now();
  if (status.ordered_height !== lastBlock.height) {
    lastBlock = { height: status.ordered_height, seenAt: answeredAt };
  }
  const name = status.validator === null ? "Follower" : `Validator ${status.validator}`;
  const [tone, word, alarm] = diagnose(status, rules, isFresh);
  show(tone, `${name} · ${word}`, alarm);
  document.querySelector("main").classList.remove("stale");
  showValidators(status, rules);
}

export function showUnreachable() {
  const since = answeredAt && ` What is shown is from ${new Date(answeredAt).toLocaleTimeString()}.`;
  show("ill", "Unreachable", `This node is not answering.${since ?? ""} The page keeps trying.`);
  document.querySelector("main").classList.add("stale");
  lastBlock = {};
}

/** A tone, a word, and unless all is well a sentence. */
function diagnose({ activity, gaps }, rules, isFresh) {
  if (activity === "halted") {
    return ["ill", "conflicting chain", "This node has met a chain that conflicts with its own. It serves its blocks and nothing else, until its operator acts."];
  }
  if (activity.includes("tollway begin")) {
    return ["wary", "not begun", "This node knows of no block. A new network begins when its operators run tollway begin."];
  }
  if (activity === "diverged") {
    return ["ill", "diverged", "This node's state differs from the committed one. It does not vote or answer until it has repaired itself."];
  }
  if (activity === "behind") {
    return ["wary", "behind", "This node executes more slowly than blocks come. It refuses new transfers until it has caught up."];
  }
  const isCutOff = activity === "out of touch with a quorum";
  if (activity !== "voting" && activity !== "following" && !isCutOff) {
    return ["wary", "recovering", `This node is recovering: ${activity}. It carries on by itself when that is done.`];
  }
  if (isCutOff || answeredAt - lastBlock.seenAt > SILENCE_MS + rules.block_interval_ms) {
    return ["ill", "no new blocks", "This node sees no new blocks. Either it is cut off, or too few validators are up."];
  }
  if (!isFresh) {
    return ["wary", "unsure", "This node cannot be sure that it is up to date, so it gives no balances."];
  }
  if (activity === "following" && gaps.length > 0) {
    const { first_height, last_height } = gaps[0];
    return ["wary", "history missing", `This node lacks blocks ${grouped(first_height)} to ${grouped(last_height)}, and is asking its peers for them.`];
  }
  return ["well", activity];
}

function show(tone, condition, alarm) {
  write("condition", condition);
  byId("condition").className = `light ${tone}`;
  write("alarm", alarm ?? "");
  Object.assign(byId("alarm"), { className: tone, hidden: !alarm });
  document.title = alarm ? `${condition} · Tollway` : "Tollway";
}

function showValidators(status, rules) {
  const make = (number) => {
    const name = `Validator ${number}`;
    return element("li", "", element("p", "light", name), element("p", "note"));
  };
  const items = keyed(byId("validators"), status.peers.map((peer) => peer.validator), make);
  let heard = 0;
  status.peers.forEach((peer, index) => {
    const [tone, words] = judge(peer, status, rules);
    items[index].className = tone;
    items[index].lastChild.textContent = words;
    if (tone !== "ill") heard += 1;
  });
  const all = status.peers.length;
  const quorum = all - Math.floor((all - 1) / 3);
  write("validators-note", all === 0 ? PEERS_ARE_PRIVATE : `This node hears ${heard} of ${all}. A block takes ${quorum}.`);
}

function judge({ validator, silent_ms, executed_height }, status, rules) {
  if (validator === status.validator) return [status.voting ? "well" : "wary", "this node"];
  if (silent_ms === null) return ["ill", "never heard"];
  if (silent_ms > SILENCE_MS + rules.block_interval_ms) return ["ill", `silent for ${duration(silent_ms)}`];
  if (executed_height === null) return ["wary", "progress unknown"];
  const behind = status.ordered_height - executed_height;
  const usual = rules.k + 1 + REPORT_AGE_MS / rules.block_interval_ms;
  return behind > usual ? ["wary", `${grouped(behind)} blocks behind`] : ["well", "keeping up"];
}
