import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo, Server } from "node:net";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import type { StoredEvent, Tail } from "@streamlift/client";

/** Long enough for a small, busy machine. No test measures speed. */
export const PATIENCE_MILLIS = 90_000;

export const range = (count: number) => Array.from({ length: count }, (_, index) => index);

export const environment = (name: string) => process.env[name] ?? assert.fail(`${name} must be set`);

export async function eventually(what: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  const due = performance.now() + PATIENCE_MILLIS;
  while (!(await condition())) {
    assert.ok(performance.now() < due, `in time, ${what}`);
    await sleep(20);
  }
}

export async function addressOf(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** A stand-in for a node. Unless `check` is given, it passes every health check. */
export function fakeNode(
  answer: (response: ServerResponse, body: string, request: IncomingMessage) => unknown,
  check: (response: ServerResponse) => unknown = (response) => response.end(),
) {
  const server = createServer((request, response) => {
    if (request.url === "/readyz") check(response);
    else
      text(request).then(
        (body) => answer(response, body, request),
        () => undefined,
      );
  });
  return addressOf(server.on("connection", (socket) => socket.unref()));
}

/** An address at which nothing listens. */
export async function deadNode(): Promise<string> {
  const server = createServer();
  const address = await addressOf(server);
  await once(server.close(), "close");
  return address;
}

export async function take<Data>(tail: Tail<Data>, count: number): Promise<StoredEvent<Data>[]> {
  const events = [];
  while (events.length < count) {
    const result = await tail.next();
    assert.ok(!result.done && result.value.kind === "event");
    events.push(result.value.event);
  }
  return events;
}

export const positions = (events: readonly StoredEvent[]) => events.map((event) => event.position);

/** Numbers from 0 up to 1, by Mulberry32. */
export function seeded(seed: number): () => number {
  return () => {
    let bits = (seed = (seed + 0x6d2b79f5) | 0);
    bits = Math.imul(bits ^ (bits >>> 15), bits | 1);
    bits ^= bits + Math.imul(bits ^ (bits >>> 7), bits | 61);
    return ((bits ^ (bits >>> 14)) >>> 0) / 2 ** 32;
  };
}
