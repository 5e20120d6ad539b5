// A reference is any 32 bytes or fewer. The API gives it in hexadecimal.

/** The escapes in the quoted text that the commands print. */
const ESCAPE = /\\u\{([0-9a-f]{1,5}|10[0-9a-f]{4})\}|\\(.)/gi;
const ESCAPED = { 0: "\0", n: "\n", r: "\r", t: "\t" };

export const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

const encoded = (text) => hex(new TextEncoder().encode(text));

/** Its text if that is all printable, and otherwise its hexadecimal. */
export function shown(reference) {
  const text = new TextDecoder().decode(Uint8Array.from(reference.match(/../g), (byte) => parseInt(byte, 16)));
  return encoded(text) === reference && !/\p{C}/u.test(text) ? text : reference;
}

/** Every reference that someone who types this could mean: as text, in hexadecimal, or in quotes. */
export function meanings(typed) {
  const text = typed.trim();
  const found = [encoded(typed), encoded(text), text.toLowerCase().replace(/^0x/, "")];
  const quoted = text.match(/^["“](.*)["”]$/s)?.[1];
  if (quoted) {
    const unescape = (_, number, letter) => (number ? String.fromCodePoint(parseInt(number, 16)) : (ESCAPED[letter] ?? letter));
    found.push(encoded(quoted), encoded(quoted.replace(ESCAPE, unescape)), quoted.toLowerCase());
  }
  return new Set(found.filter(Boolean));
}
