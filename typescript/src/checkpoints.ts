// A checkpoint is the id of a server-sent event: the last position, then @EPOCH and ~EVENT if those are known.
// It begins with + if the stream has yet to reach that position.
import { malformed } from "./errors.js";
import { shown } from "./input.js";
import type { StoredEvent } from "./types.js";

const CHECKPOINT = /^(?:(?:\+?\d{1,15}|-1)(?:@[1-9]\d{0,8})?|\d{1,15}(?:@[1-9]\d{0,8})?~[\w-]{32})$/;

export function checkpointOf(after: string | StoredEvent): string {
  const text = typeof after === "string" ? after.trim() : ofEvent(after);
  if (!CHECKPOINT.test(text)) {
    throw malformed(`after must be a checkpoint as it was given, or an event from a read, not ${shown(after)}`);
  }
  return text;
}

/** Empty if it is no event. */
function ofEvent(event: Partial<StoredEvent> | null): string {
  const { position, id, time } = event ?? {};
  if (typeof position !== "number" || typeof id !== "string" || id.length !== 36) return "";
  if (!(time instanceof Date) || Number.isNaN(time.getTime())) return "";
  const bytes = Buffer.alloc(24);
  bytes.write(id.replaceAll("-", ""), "hex");
  bytes.writeBigInt64BE(BigInt(time.getTime()), 16);
  return `${position}~${bytes.toString("base64url")}`;
}

/** Whether two checkpoints that nodes have given for one position stand in the same history of their stream. */
export function haveOneHistory(one: string, other: string): boolean {
  const [oneEvent, otherEvent] = [one, other].map((text) => text.split("~")[1]);
  return (
    epochOf(one) === epochOf(other) &&
    one.startsWith("+") === other.startsWith("+") &&
    (oneEvent ?? otherEvent) === (otherEvent ?? oneEvent)
  );
}

/** That of the stream's last recovery or restore. */
const epochOf = (checkpoint: string) => /@(\d+)/.exec(checkpoint)?.[1] ?? "1";
