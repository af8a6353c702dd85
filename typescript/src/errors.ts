import type { NewEvent } from "./types.js";

/** Every code but `unknown` means that the call had no effect. */
export type ErrorCode =
  | "unknown"
  | "refused"
  | "rate_limited"
  | "wrong_position"
  | "malformed"
  | "too_large"
  | "unauthenticated"
  | "forbidden"
  | "no_such_stream"
  | "not_found"
  | "deleted"
  | "lost"
  | "overtaken"
  | "misconfigured"
  | "closed";

export class StreamliftError extends Error {
  override readonly name: string = "StreamliftError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: { cause?: unknown },
  ) {
    super(message, options);
  }
}

/** The stream did not end at the expected position. */
export class WrongPositionError extends StreamliftError {
  override readonly name = "WrongPositionError";

  constructor(
    message: string,
    readonly nextPosition: number,
  ) {
    super("wrong_position", message);
  }
}

/** The token is over its limit, and the call's deadline would pass before it may try again. */
export class RateLimitedError extends StreamliftError {
  override readonly name = "RateLimitedError";

  constructor(
    message: string,
    readonly retryAfterMillis: number,
  ) {
    super("rate_limited", message);
  }
}

/** The change may have been made, or may yet be. Its `cause` is what the last attempt met. */
export class UnknownOutcomeError extends StreamliftError {
  override readonly name = "UnknownOutcomeError";

  /** Those of an append, with their ids. If they are appended again within two minutes of the first call, they are stored once. */
  declare readonly events: readonly (NewEvent & { id: string })[];

  constructor(last: StreamliftError, events: readonly (NewEvent & { id: string })[]) {
    super("unknown", `the change may have been made; the last attempt ended with: ${last.message}`, { cause: last });
    // Hidden from loggers, which would otherwise print users' messages.
    Object.defineProperty(this, "events", { value: events });
  }
}

/** @internal */
export const malformed = (message: string) => new StreamliftError("malformed", message);

/** @internal */
export const closed = (message = "the client has been closed") => new StreamliftError("closed", message);

/** @internal An error as a node writes it. */
export interface WireError {
  error: string;
  message?: string;
  next_position?: number;
}

const PASSED_ON: readonly ErrorCode[] = [
  "unknown",
  "refused",
  "malformed",
  "too_large",
  "unauthenticated",
  "forbidden",
  "no_such_stream",
  "not_found",
  "deleted",
  "lost",
];

/** @internal */
export function errorOf(wire: WireError, retryAfterMillis = 1_000): StreamliftError {
  const message = wire.message ?? wire.error;
  switch (wire.error) {
    case "wrong_position":
      return new WrongPositionError(message, Number(wire.next_position));
    case "rate_limited":
      return new RateLimitedError(message, retryAfterMillis);
    case "internal":
      return new StreamliftError("unknown", message);
    default:
      return new StreamliftError(PASSED_ON.find((code) => code === wire.error) ?? "misconfigured", message);
  }
}
