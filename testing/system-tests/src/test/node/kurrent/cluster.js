// The cluster that KurrentTest has started, as `cluster status --json` describes it, and steps that the tests share.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { KurrentDBClient, jsonEvent } from "@kurrent/kurrentdb-client";

export const nodes = JSON.parse(process.env.CLUSTER).nodes;

/** Long enough for a small, busy machine. Nothing here measures speed. */
const PATIENCE_MILLIS = 90_000;

export function connect(to, settings = "") {
  const hosts = to.map((node) => node.grpc).join(",");
  return KurrentDBClient.connectionString(`kurrentdb://${hosts}?tls=false&defaultDeadline=${PATIENCE_MILLIS}${settings}`);
}

/** The package appends by BatchAppend, unless a call has credentials of its own. */
export const METHODS = { BatchAppend: {}, Append: { credentials: { username: "any", password: "thing" } } };

export const range = (from, to) => Array.from({ length: to - from }, (_, index) => from + index);
export const numbered = (from, to) => range(from, to).map((n) => jsonEvent({ type: "numbered", data: { n } }));
export const revisions = (events) => events.map((event) => Number(event.revision));

export async function read(client, stream, options) {
  const events = [];
  for await (const { event } of client.readStream(stream, options)) events.push(event);
  return events;
}

/** Subscribes, and keeps all that it hears. Resolves once the subscription is open. */
export async function follow(client, stream, options) {
  const subscription = client.subscribeToStream(stream, options);
  const heard = { events: [], caughtUp: [], errors: [], stop: () => subscription.unsubscribe() };
  subscription.on("data", ({ event }) => heard.events.push(event));
  subscription.on("caughtUp", (news) => heard.caughtUp.push(news.revision));
  subscription.on("error", (error) => heard.errors.push(error));
  await new Promise((resolve, reject) => subscription.once("confirmation", resolve).once("error", reject));
  return heard;
}

export async function eventually(what, condition) {
  const deadline = Date.now() + PATIENCE_MILLIS;
  while (!(await condition())) {
    assert.ok(Date.now() < deadline, `in time, ${what}`);
    await sleep(20);
  }
}

/** Streamlift's own HTTP API. */
export async function http(node, path, body) {
  const post = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
  const answer = await fetch(node.http + path, body && post);
  assert.equal(answer.status, 200, await answer.clone().text());
  return answer.json();
}

export async function gauge(node, name) {
  const metrics = await (await fetch(`${node.http}/metrics`)).text();
  return Number(metrics.match(new RegExp(`^streamlift_${name} (.*)$`, "m"))[1]);
}
