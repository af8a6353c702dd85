// How tails of one stream come to share a subscription, in orders of messages that a real node gives only by chance.
import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { Streamlift } from "@streamlift/client";
import { eventually, fakeNode, take } from "./helpers.js";

/** A node whose set of tails says only what the test writes. The client's keys count from 1. */
async function setUp(context: TestContext) {
  const [added, dropped]: [object[], string[]] = [[], []];
  let set: ServerResponse | undefined;
  const node = await fakeNode((response, body, request) => {
    if (request.method === "POST") {
      set = response.writeHead(200, { "content-type": "text/event-stream" });
      set.write('event: tails\ndata: {"id":"x"}\n\n');
    } else {
      const { add = [], drop = [] } = JSON.parse(body) as { add?: object[]; drop?: string[] };
      added.push(...add);
      dropped.push(...drop);
      response.end('{"tails":0}');
    }
  });
  const client = new Streamlift({ nodes: [node] });
  context.after(() => client.close());
  const say = (event: string, key: number, id = "", more = {}) =>
    set?.write(`event: ${event}\nid: ${id}\ndata: ${JSON.stringify({ key: String(key), ...more })}\n\n`);
  const open = async (id: string) => {
    const key = added.length + 1;
    const tail = client.follow("s");
    await eventually("it is added", () => added.length === key);
    say("open", key, id);
    return await tail;
  };
  const deliver = (key: number, position: number, data: string) => {
    say("events", key);
    say("message", key, String(position), { position, data });
  };
  return { added, dropped, say, open, deliver, cut: () => set?.destroy() };
}

test("a tail is not given content that was on its way to an earlier one, and may since have been erased", async (context) => {
  const { dropped, open, deliver } = await setUp(context);
  const tails = [await open("4"), await open("4")];
  deliver(1, 5, "content");
  deliver(2, 5, "erased");
  for (const tail of tails) assert.equal((await take(tail, 1))[0]?.data, "erased");
  await eventually("one is dropped", () => dropped.join() === "1");
});

test("tails in different histories are not merged", async (context) => {
  const { say, open, deliver } = await setUp(context);
  const [old, restored] = [await open("4"), await open("4@3")];
  deliver(2, 5, "another history");
  say("failed", 1, "", { error: "lost" });
  await assert.rejects(old.next(), { code: "lost" });
  assert.equal((await take(restored, 1))[0]?.position, 5);
});

test("a truncation that only one of two has heard reaches both, once", async (context) => {
  const { say, open, deliver } = await setUp(context);
  const tails = [await open("4"), await open("3")];
  say("truncated", 2, "", { first_kept: 2 });
  deliver(2, 4, "");
  say("truncated", 2, "", { first_kept: 2 });
  deliver(2, 5, "");
  for (const tail of tails) assert.deepEqual((await tail.next()).value, { kind: "truncated", firstKept: 2 });
  assert.equal((await take(tails[0] ?? assert.fail(), 1))[0]?.position, 5);
});

test("a tail that a late request has brought back is dropped again", async (context) => {
  const { dropped, say, open } = await setUp(context);
  await open("4");
  say("open", 77, "0");
  await eventually("it is dropped", () => dropped.includes("77"));
});

test("after a refusal or a broken connection, a tail goes on from its last checkpoint", async (context) => {
  const { added, say, open, deliver, cut } = await setUp(context);
  const tail = await open("4");
  say("failed", 1, "", { error: "refused" });
  await eventually("it is added again", () => added.length === 2);
  say("open", 2, "4");
  deliver(2, 5, "");
  await take(tail, 1);
  cut();
  await eventually("it is added to a new set", () => added.length === 3);
  assert.deepEqual(added.slice(1), [
    { stream: "s", key: "2", after: "4" },
    { stream: "s", key: "3", after: "5" },
  ]);
});
