// The belt: each block comes in on the right, and changes colour as it is executed and settled.

import { byId, compact, element, fill, grouped, keyed, link, write } from "./page.js";

/** More than the widest belt has room for. */
const BLOCKS_SHOWN = 26;

/** Transfers by height. A block that went by unseen has no entry. */
const sizes = new Map();
let backlog;

export function noteSizes(blocks) {
  for (const { height, transfers } of blocks) sizes.set(height, transfers);
  for (const height of [...sizes.keys()].slice(0, -2 * BLOCKS_SHOWN)) sizes.delete(height);
  showSizes();
}

export function showBlocks(status, { k }) {
  const { ordered_height: top, executed_height: executed, settled_height: settled } = status;
  write("ordered", grouped(top));
  write("executed", grouped(executed));
  write("settled", grouped(settled));

  const count = Math.min(top, BLOCKS_SHOWN);
  const heights = Array.from({ length: count }, (_, index) => top - count + 1 + index);
  for (const block of keyed(byId("blocks"), heights, makeBlock)) {
    const height = block.key;
    const stage = height <= settled ? "settled" : height <= executed ? "executed" : "ordered";
    block.className = `block ${stage}`;
    block.ariaLabel = `Block ${height}, ${stage}`;
    block.style.setProperty("--age", top - height + 1);
  }
  backlog = status.backlog;
  write("next-label", status.open_slice ? `slice ${status.open_slice.number}` : "next");
  byId("next").classList.toggle("open", Boolean(status.open_slice));
  showSizes();

  byId("carry").hidden = k === 0 || top <= k;
  byId("carry").style.setProperty("--k", k);
  const settles = `Block n carries the root of block n − ${k}, and so settles it.`;
  write("carried", k === 0 ? "With k = 0, each block is executed first and carries its own root." : settles);
}

function showSizes() {
  const blocks = [...byId("blocks").children];
  const largest = Math.max(1, ...blocks.map((block) => sizes.get(block.key) ?? 0));
  const resize = (block, size) => {
    block.firstChild.textContent = size === undefined ? "" : compact(size);
    fill(block, Math.min(size ?? 0, largest), largest);
  };
  for (const block of blocks) resize(block, sizes.get(block.key));
  resize(byId("next"), backlog);
}

function makeBlock(height) {
  const label = height < 10_000 ? `${height}` : `…${String(height).slice(-3)}`;
  const parts = [element("span", "size"), element("i", ""), element("span", "", label)];
  return Object.assign(link(`block/${height}`, ...parts), { tabIndex: -1 });
}
