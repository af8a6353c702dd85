// Events as the HTTP API writes them.
import { randomUUID } from "node:crypto";
import { malformed } from "./errors.js";
import { allow, requireArray, requireOnly, shown } from "./input.js";
import type { NewEvent, StoredEvent } from "./types.js";

const UUID = /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i;
const FIELDS = ["id", "type", "data", "metadata"];

export interface WireEvent {
  position: number;
  id: string;
  type: string;
  time: string;
  data?: unknown;
  data_base64?: string;
  metadata?: unknown;
  metadata_base64?: string;
  erased?: true;
  erasure?: true;
}

/** Checks the events, and gives copies that all have ids. */
export function identified(events: readonly NewEvent[]): (NewEvent & { id: string })[] {
  requireArray(events, "the events");
  if (events.length === 0) throw malformed("an append needs at least one event");
  return Array.from(events, (event) => {
    requireOnly(event, "an event", FIELDS);
    const id = event.id ?? randomUUID();
    if (typeof id !== "string" || !UUID.test(id)) throw malformed(`an event's id must be a UUID, not ${shown(id)}`);
    allow("string", event.type, "an event's type");
    // A field may be a getter of the event's class, which a spread would leave out.
    const { type, metadata } = event;
    return { id, data: event.data, ...(type !== undefined && { type }), ...(metadata !== undefined && { metadata }) };
  });
}

export function encode({ id, type, data, metadata }: NewEvent & { id: string }): string {
  const typeField = type === undefined ? "" : `"type":${JSON.stringify(type)},`;
  const metadataField = metadata === undefined ? "" : `${contentField("metadata", metadata)},`;
  return `{"id":"${id}",${typeField}${metadataField}${contentField("data", data)}}`;
}

function contentField(name: string, value: unknown): string {
  if (value instanceof Uint8Array) {
    return `"${name}_base64":"${Buffer.from(value.buffer, value.byteOffset, value.length).toString("base64")}"`;
  }
  let json, unfit;
  try {
    json = JSON.stringify(value) as string | undefined;
    unfit = firstUnfit(value);
  } catch (error) {
    throw malformed(`an event's ${name} cannot be written as JSON: ${String(error)}`);
  }
  if (json === undefined || unfit) {
    const where = unfit?.path ? ` at ${name}${unfit.path}` : "";
    throw malformed(`an event's ${name} must be a Uint8Array or fit for JSON, unlike ${shown(unfit?.value)}${where}`);
  }
  return `"${name}":${json}`;
}

interface Unfit {
  value: unknown;
  path: string;
}

/** A part of a value without cycles that `JSON.stringify` would drop, or turn into `null`, `{}` or a table of bytes. */
function firstUnfit(value: unknown): Unfit | undefined {
  if (value === null || typeof value === "string" || typeof value === "boolean" || Number.isFinite(value)) return;
  if (typeof value !== "object" || ArrayBuffer.isView(value)) return { value, path: "" };
  if (value instanceof Date) return Number.isNaN(value.getTime()) ? { value, path: "" } : undefined;
  const { toJSON } = value as { toJSON?: unknown };
  const written: unknown = typeof toJSON === "function" ? toJSON.call(value) : value;
  return written === value ? firstUnfitIn(value) : firstUnfit(written);
}

function firstUnfitIn(value: object): Unfit | undefined {
  if (Array.isArray(value)) {
    for (let index = 0; index < value.length; index++) {
      const unfit = firstUnfit(value[index]);
      if (unfit) return { ...unfit, path: `[${index}]${unfit.path}` };
    }
    return;
  }
  // Every built-in class that keeps its content elsewhere than in properties, such as Map, has another tag.
  if (Object.prototype.toString.call(value) !== "[object Object]") return { value, path: "" };
  const entries = Object.entries(value);
  if (entries.length === 0 && hasGetters(Object.getPrototypeOf(value))) return { value, path: "" };
  for (const [key, part] of entries) {
    // A property that is left out reads as undefined too.
    const unfit = part === undefined ? undefined : firstUnfit(part);
    if (unfit) return { ...unfit, path: `.${key}${unfit.path}` };
  }
  return;
}

/** A class with getters and no properties keeps its content in private fields, and would be stored as `{}`. */
function hasGetters(prototype: unknown): boolean {
  if (prototype === null || Object.getPrototypeOf(prototype) === null) return false;
  const members = Object.values(Object.getOwnPropertyDescriptors(prototype));
  return members.some((member) => "get" in member) || hasGetters(Object.getPrototypeOf(prototype));
}

export function decode<Data>(wire: WireEvent): StoredEvent<Data> {
  return {
    position: wire.position,
    id: wire.id,
    type: wire.type,
    time: new Date(wire.time),
    data: wire.erased || wire.erasure ? undefined : (contentOf(wire.data, wire.data_base64) as Data),
    metadata: contentOf(wire.metadata, wire.metadata_base64),
    erased: wire.erased === true,
    erases: wire.erasure && (wire.data as { positions: number[] }).positions,
  };
}

const contentOf = (json: unknown, base64: string | undefined) =>
  json === undefined && base64 !== undefined ? Buffer.from(base64, "base64") : json;
