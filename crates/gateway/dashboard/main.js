// Asks the node again and again, and hands each answer to the part of the page that shows it.

import { isDenial, noteAccess, startAccess } from "./access.js";
import { Problem, poll, read, readMetrics } from "./api.js";
import { noteSizes, showBlocks } from "./blocks.js";
import { showLag, showMetrics, showRate, withdrawMetrics } from "./figures.js";
import { showHealth, showUnreachable } from "./health.js";
import { showLeaders } from "./leaders.js";
import { startLookup } from "./lookup.js";
import { write } from "./page.js";
import { showReserves, withdrawReserves } from "./reserves.js";

const STATUS_INTERVAL_MS = 250;
const ACTIVITY_AGE_MAX_MS = 1000;
const METRICS_INTERVAL_MS = 2000;

let rules;
let network;
/** Whether the node was sure of being up to date when it was last asked for balances. */
let isFresh = true;
let asked = { isAnswered: true, at: -Infinity };

async function followStatus() {
  const status = await read("status");
  if (network === undefined) describe(await read("genesis"), status);
  if (network !== status.network) location.reload();
  showHealth(status, rules, isFresh);
  showBlocks(status, rules);
  showLag(status, rules);
  showLeaders(status);
  refreshActivity(status.ordered_height);
}

function describe(genesis, status) {
  [rules, network] = [genesis.rules, status.network];
  const cadence = `a block every ${rules.block_interval_ms} ms`;
  write("network", `Network “${genesis.name}” · ${network.slice(0, 12)} · ${cadence}`);
}

/** Each answer costs the node a word with its peers, so it is asked only when there may be news. */
async function refreshActivity(height) {
  const isOld = height !== asked.height || performance.now() - asked.at > ACTIVITY_AGE_MAX_MS;
  if (!asked.isAnswered || !isOld) return;
  asked = { isAnswered: false, at: performance.now(), height };
  await read("activity").then(showActivity, loseActivity);
  asked.isAnswered = true;
}

function showActivity(activity) {
  isFresh = true;
  noteAccess("activity");
  noteSizes(activity.blocks);
  showRate(activity.blocks);
  showReserves(activity);
}

function loseActivity(error) {
  isFresh = !(error instanceof Problem && error.code === "not_ready");
  showRate([]);
  noteAccess("activity", error);
  withdrawReserves(isDenial(error) ? "They are private, and need the scope “ledger”." : undefined);
}

async function followMetrics() {
  showMetrics(await readMetrics());
  noteAccess("metrics");
}

function loseMetrics(error) {
  withdrawMetrics();
  noteAccess("metrics", error);
}

startAccess();
startLookup();
poll(STATUS_INTERVAL_MS, followStatus, showUnreachable);
poll(METRICS_INTERVAL_MS, followMetrics, loseMetrics);
