export { Streamlift } from "./client.js";
export { RateLimitedError, StreamliftError, UnknownOutcomeError, WrongPositionError } from "./errors.js";
export type { ErrorCode } from "./errors.js";
export type * from "./types.js";
