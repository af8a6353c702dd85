// The secured cluster that ConsoleTest has started, and steps that the tests share.
export { eventually, nodes, range } from "../kurrent/cluster.js";
import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { nodes } from "../kurrent/cluster.js";

export const { ADMIN_TOKEN, OPERATOR_TOKEN, READER_TOKEN } = process.env;
export const members = process.env.MEMBERS.split(" ");
export const ROOT = fileURLToPath(new URL("../../../../../../", import.meta.url));

export function request(method, path, body, token = ADMIN_TOKEN) {
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  return fetch(nodes[0].http + path, { method, headers, body: typeof body === "object" ? JSON.stringify(body) : body });
}

/** Repeats what a busy machine refuses or leaves in doubt. */
export async function api(method, path, body) {
  for (let tries = 1; ; tries++) {
    const answer = await request(method, path, body);
    if (answer.status === 200) return answer.json();
    assert.ok([503, 504].includes(answer.status) && tries < 30, await answer.text());
  }
}

export const eventsOf = (stream) => `/v1/streams/${encodeURIComponent(stream)}/events`;

export const append = (stream, event = { data: 1 }) =>
  api("POST", eventsOf(stream), { events: [{ id: crypto.randomUUID(), ...event }] });

/** Starts a worker of the group, which lasts for as long as the test. It acknowledges nothing. */
export async function feedWorker(t, group, body) {
  let answer;
  do answer = await request("POST", `/v1/feed/groups/${group}/workers`, body);
  while (answer.status === 503 && (await answer.text()));
  assert.equal(answer.status, 200);
  const reader = answer.body.pipeThrough(new TextDecoderStream()).getReader();
  t.after(() => reader.cancel());
  return JSON.parse((await reader.read()).value.match(/^data: (.*)$/m)[1]).id;
}

/** A wave that outlasts the test: it may copy a byte a second, and each stream is larger than the burst a cap allows. */
export async function slowWave(prefix) {
  for (let n = 0; n < 12; n++) await append(prefix + n, { data: "x".repeat(300_000) });
  return api("POST", "/v1/waves", { prefix, factor: 3, cap_bytes_per_second: 1 });
}
