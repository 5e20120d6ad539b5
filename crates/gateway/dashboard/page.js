// Making elements, and putting numbers into words. What the node says only ever becomes text.

/** A status lists no peers only if they are withheld. */
export const PEERS_ARE_PRIVATE = "They are private, and need the scope “metrics”.";

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** A link that looks something up, such as `link("account/7", "7")`. */
export function link(target, ...children) {
  return Object.assign(element("a", "", ...children), { href: `#${target}` });
}

export const accountLink = (number) => link(`account/${number}`, `account ${number}`);
export const blockLink = (height) => link(`block/${height}`, `block ${grouped(height)}`);
export const code = (text) => element("code", "", text);
export const moment = (ms) => new Date(ms).toLocaleString();

export function write(id, text) {
  // Writing the same text again would undo a selection, and have an alert read out twice.
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

/**
 * Has `parent` hold one child for each key, in order, and returns them. A child whose key stays
 * is kept, so that it can be clicked and can move smoothly.
 */
export function keyed(parent, keys, make) {
  const old = new Map([...parent.children].map((child) => [child.key, child]));
  const children = keys.map((key) => old.get(key) ?? Object.assign(make(key), { key }));
  for (const child of old.values()) if (!children.includes(child)) child.remove();
  children.forEach((child, index) => {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  });
  return children;
}

export function fill(bar, part, whole) {
  bar.style.setProperty("--fill", Number(whole) > 0 ? Number(part) / Number(whole) : 0);
}

/** Money comes as a string, because it can be too large for a number. */
export const grouped = (value) => BigInt(value).toLocaleString("en");

export const compact = new Intl.NumberFormat("en", { notation: "compact" }).format;

export function duration(ms) {
  return ms < 120_000 ? `${Math.round(ms / 1000)} s` : `${Math.round(ms / 60_000)} min`;
}
