/** The same event as event() in load.py. */
export function event(key) {
  const n = Math.floor(key / 64);
  const pad = String.fromCharCode(97 + (key % 26)).repeat(n % 2003 === 0 ? 60000 : n % 53 === 0 ? 3000 : n % 100);
  const hex = ((BigInt.asUintN(64, BigInt(key) * 0x9e3779b97f4a7c15n) << 64n) | BigInt(key)).toString(16).padStart(32, "0");
  return { id: hex.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"), type: `t${n % 7}`, metadata: key, data: `${key}${pad}` };
}

export const keyOf = (stored) => parseInt(stored.id.slice(-12), 16);

export const isAsSent = (stored) => Object.entries(event(keyOf(stored))).every(([field, value]) => stored[field] === value);
