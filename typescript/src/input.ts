// Checks of what a caller gives. Callers share requests, so one's bad input must not reach a node and fail the others'.
import { inspect } from "node:util";
import { malformed } from "./errors.js";

const MAX_NAME_BYTES = 255;

/** Retries must end well inside the time for which a node remembers ids. */
const MAX_DEADLINE_MILLIS = 90_000;

const CONTROL_OR_HALF_A_PAIR = /[^ -~\x80-\u{10ffff}]|\p{Cs}/u;

export const shown = (value: unknown) => inspect(value, { depth: 0, maxStringLength: 80, breakLength: Infinity });

/** A misspelt `expectedPosition` that was ignored would make an append unconditional. */
export function requireOnly(given: unknown, what: string, known: readonly string[]): void {
  if (typeof given !== "object" || given === null || Array.isArray(given)) {
    throw malformed(`${what} must be an object, not ${shown(given)}`);
  }
  for (const key in given) {
    if (!known.includes(key)) throw malformed(`${what} cannot have "${key}", only ${known.join(", ")}`);
  }
}

export function requireName(stream: unknown): void {
  if (typeof stream !== "string" || stream === "") {
    throw malformed(`a stream's name must be a string that is not empty, not ${shown(stream)}`);
  }
  if (Buffer.byteLength(stream) > MAX_NAME_BYTES || CONTROL_OR_HALF_A_PAIR.test(stream)) {
    throw malformed(`a stream's name has at most 255 bytes of UTF-8 and no control character, unlike ${shown(stream)}`);
  }
}

export function requireWhole(value: unknown, what: string, least = 0, most = Number.MAX_SAFE_INTEGER): void {
  if (typeof value !== "number" || !Number.isInteger(value) || value < least || value > most) {
    const range = most === Number.MAX_SAFE_INTEGER ? `of at least ${least}` : `from ${least} to ${most}`;
    throw malformed(`${what} must be a whole number ${range}, not ${shown(value)}`);
  }
}

export function requireDeadline(millis: unknown): void {
  requireWhole(millis, "deadlineMillis", 1, MAX_DEADLINE_MILLIS);
}

export function requireArray(value: unknown, what: string): void {
  if (!Array.isArray(value)) throw malformed(`${what} must be an array, not ${shown(value)}`);
}

/** It may also be undefined. */
export function allow(type: "string" | "boolean" | "function", value: unknown, what: string): void {
  if (value !== undefined && typeof value !== type) throw malformed(`${what} must be a ${type}, not ${shown(value)}`);
  if (typeof value === "string" && /\p{Cs}/u.test(value)) throw malformed(`${what} holds half a surrogate pair`);
}
