// Numbers and names as people read them.

export const count = (n) => Math.round(n).toLocaleString("en-US");

export const plural = (n, one, many = `${one}s`) => `${count(n)} ${n === 1 ? one : many}`;

/** Only none is 0%, and only all is 100%. */
export const percent = (share) =>
  share > 0 && share < 0.01 ? "<1%" : `${share < 1 ? Math.min(99, Math.round(100 * share)) : 100}%`;

export const millis = (ms) => `${ms < 10 ? ms.toFixed(1) : count(ms)} ms`;

export function bytes(n) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, n)) / 10));
  const scaled = n / 1024 ** power;
  return `${power > 0 && scaled < 10 ? scaled.toFixed(1) : count(scaled)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function duration(seconds) {
  const minutes = Math.round(seconds / 60);
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  if (minutes < 90) return `${minutes} min`;
  return minutes < 48 * 60 ? `${Math.floor(minutes / 60)} h ${minutes % 60} min` : `${count(minutes / 1440)} days`;
}

/** In the reader's time zone. */
export const clock = (time, withSeconds = false) =>
  new Date(time).toLocaleTimeString("en-GB", { timeStyle: withSeconds ? "medium" : "short" });

export const date = (time) =>
  `${new Date(time).toLocaleDateString("en-GB", { day: "numeric", month: "short" })}, ${clock(time, true)}`;

/** The first few names. */
export const some = (names) =>
  names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${count(names.length - 4)} more` : "");

/** Cuts what others wrote to a length, and spells out characters that would hide or reorder the text around them. */
export function untrusted(text, most = 300) {
  const spelt = text
    .slice(0, most)
    .replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
  return text.length > most ? `${spelt}… (${count(text.length)} characters)` : spelt;
}

export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

/** The API counts an unreachable stream as waiting or unknown too. The console shows it once. */
export const countOf = (streams, condition) =>
  condition === "waiting"
    ? streams.waiting + (streams.unknown ?? 0) - countOf(streams, "unreachable")
    : (streams[condition] ?? 0);
