// Events as the HTTP API writes them.
import { randomUUID } from "node:crypto";
import { malformed } from "./errors.js";
import { allow, requireArray, requireOnly, shown } from "./input.js";
import type { NewEvent, StoredEvent } from "./types.js";

const UUID = /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i;
const FIELDS = ["id", "type", "data", "metadata"];

/** `JSON.stringify` would make `{}` or a table of bytes of these. */
const NOT_JSON = [Map, Set, Promise, ArrayBuffer, Error];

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
    return { ...event, id };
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
  let json;
  try {
    json = JSON.stringify(value) as string | undefined;
  } catch (error) {
    throw malformed(`an event's ${name} cannot be written as JSON: ${String(error)}`);
  }
  if (json === undefined || ArrayBuffer.isView(value) || NOT_JSON.some((kind) => value instanceof kind)) {
    throw malformed(`an event's ${name} must be a Uint8Array or fit for JSON, unlike ${shown(value)}`);
  }
  return `"${name}":${json}`;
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
