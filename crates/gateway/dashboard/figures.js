// Rate, wait, lag and refusals. The node keeps only totals, so their history starts with the page.

import { byId, element, fill, grouped, keyed, write } from "./page.js";

const HISTORY_MS = 60_000;
const RATE_WINDOW_MS = 2000;
const WAIT_WINDOW_MS = 10_000;

/** The last minute of one figure. */
class Chart {
  points = [];

  constructor(id) {
    this.svg = byId(id);
  }

  add(value, limit = 0) {
    const now = performance.now();
    this.points = this.points.filter((point) => now - point.at <= HISTORY_MS);
    if (value !== undefined) this.points.push({ at: now, value });

    const top = 1.1 * Math.max(1, limit, ...this.points.map((point) => point.value));
    const x = (at) => 100 - (100 * (now - at)) / HISTORY_MS;
    const y = (value) => 100 - (100 * value) / top;
    const line = this.points.map(({ at, value }) => `${x(at)},${y(value)}`).join(" ");
    const draw = (part, path) => this.svg.querySelector(part)?.setAttribute("d", line && path);
    draw(".line", `M${line}`);
    draw(".area", `M${line} V100 H${x(this.points[0]?.at)} Z`);
    draw(".limit", `M0,${y(limit)} H100`);
  }
}

const [rateChart, waitChart, lagChart] = ["rate-chart", "wait-chart", "lag-chart"].map((id) => new Chart(id));

const rounded = (value) => (value === undefined ? "–" : grouped(Math.round(value)));

let rateHeight;
let rateSeenAt;

/** By the blocks' own times, which the moment of asking cannot blur. */
export function showRate(blocks) {
  const last = blocks.at(-1);
  if (last && last.height !== rateHeight) [rateHeight, rateSeenAt] = [last.height, performance.now()];
  const start = blocks.findLastIndex((block) => last.time_ms - block.time_ms >= RATE_WINDOW_MS);
  const [first, ...rest] = blocks.slice(Math.max(start, 0));
  const spanMs = rest.length > 0 && last.time_ms - first.time_ms;
  const isKnown = spanMs > 0 && performance.now() - rateSeenAt <= spanMs;
  const transfers = rest.reduce((sum, block) => sum + block.transfers, 0);
  const rate = isKnown ? (1000 * transfers) / spanMs : undefined;
  write("rate", rounded(rate));
  rateChart.add(rate);
}

export function showLag(status, { k }) {
  // A node that is still looking for a state to start from has no lag to speak of.
  const hasState = status.executed_height > 0 || status.voting;
  const lag = hasState ? status.ordered_height - status.executed_height : undefined;
  write("lag", rounded(lag));
  write("k", `${k}`);
  lagChart.add(lag, k);
}

/** The last minute's readings of the node's totals, oldest first. */
let readings = [];

export function showMetrics(metrics) {
  const now = { ...metrics, at: performance.now() };
  const total = ({ refusals, waits }) => [...refusals.values()].reduce((sum, count) => sum + count, waits.at(-1)?.[1] ?? 0);
  const hasNotRestarted = (reading) => total(reading) <= total(now);
  readings = readings.every(hasNotRestarted) ? readings : [];
  readings = [...readings.filter((reading) => now.at - reading.at <= HISTORY_MS), now];
  const lately = readings.find((reading) => now.at - reading.at <= WAIT_WINDOW_MS);
  showWait(lately, now);
  showSlices(lately, now);
  showRefusals(readings[0], now);
  showClosedLanes(metrics.closedLanes);
}

/** Old figures would pass for present ones. */
export function withdrawMetrics() {
  readings = [];
  for (const id of ["wait", "wait-tail"]) write(id, rounded(undefined));
  waitChart.add(undefined);
  write("slices", "");
  byId("refusals").replaceChildren();
  write("refusals-note", "The node gives no figures at the moment.");
  showClosedLanes(0);
}

function showClosedLanes(count) {
  const lanes = count === 1 ? "1 lane is closed: its validator" : `${count} lanes are closed: their validators`;
  write("closed-lanes", `${lanes} signed two versions.`);
  byId("closed-lanes").hidden = count === 0;
}

function showWait(before, now) {
  const buckets = now.waits.map(([bound, count], index) => [1000 * bound, count - (before.waits[index]?.[1] ?? 0)]);
  const tail = quantile(buckets, 0.99);
  write("wait", rounded(quantile(buckets, 0.5)));
  write("wait-tail", rounded(tail));
  waitChart.add(tail);
}

function showSlices(before, now) {
  const [slices, blocks] = [now.slices - before.slices, now.blocks - before.blocks];
  const isSliced = slices > 0 && blocks > 0;
  write("slices", isSliced ? `Lately a block has had ${(slices / blocks).toFixed(1)} slices before its close, each as final as a block.` : "");
}

/** Supposes that the values in a bucket are spread evenly over it. */
function quantile(buckets, share) {
  const rank = share * (buckets.at(-1)?.[1] ?? 0);
  if (rank <= 0) return undefined;
  const index = buckets.findIndex(([, count]) => count >= rank);
  const [[low, below], [high, within]] = [buckets[index - 1] ?? [0, 0], buckets[index]];
  return high === Infinity ? low : low + ((high - low) * (rank - below)) / (within - below);
}

function showRefusals(before, now) {
  const since = ([code, count]) => [code, count - (before.refusals.get(code) ?? 0)];
  const counts = [...now.refusals].map(since).filter(([, count]) => count > 0);
  counts.sort(([, left], [, right]) => right - left);

  const make = (code) => {
    const reason = code[0].toUpperCase() + code.slice(1).replaceAll("_", " ");
    const row = element("p", "row", element("span", "", reason), element("b", ""));
    return element("li", "", row, element("div", "bar", element("i", "")));
  };
  keyed(byId("refusals"), counts.map(([code]) => code), make).forEach((item, index) => {
    item.querySelector("b").textContent = grouped(counts[index][1]);
    fill(item, counts[index][1], counts[0][1]);
  });
  const span = `in the last ${Math.round((now.at - before.at) / 1000)} s`;
  write("refusals-note", before === now ? "Counting…" : `${counts.length ? "Transfers" : "None"} ${span}.`);
}
