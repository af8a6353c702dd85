// The example in examples/chat-gateway, as its users see it. It kills the node that the gateway uses.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, gauge, http, nodes, range } from "../kurrent/cluster.js";
import { startGateway } from "./start.js";

const gateway = await startGateway(nodes.map((node) => node.http));
after(gateway.stop);

/** Posts through a gateway whose only node gives these answers in turn. For a status of 0 it breaks the connection. */
async function postAgainst(answers, message) {
  const ids = [];
  const node = createServer(async (request, response) => {
    const [status, error] = answers[ids.push((await json(request)).events[0].id) - 1];
    if (status === 0) response.destroy();
    else response.writeHead(status).end(JSON.stringify(error ? { error } : { first_position: 0 }));
  });
  await once(node.listen(0, "127.0.0.1"), "listening");
  const own = await startGateway([`http://127.0.0.1:${node.address().port}`]);
  try {
    const answer = await fetch(`${own.http}/channels/c/messages`, { method: "POST", body: JSON.stringify(message) });
    return { status: answer.status, ...(await answer.json()), ids };
  } finally {
    own.stop();
    node.close();
  }
}

const post = (channel, id) => http(gateway, `/channels/${channel}/messages`, { id, user: "ada", text: "h\u00e9\n\nllo" });

const fieldsOf = (message) => Object.fromEntries(message.split("\n").map((line) => line.match(/^([^:]*):? ?(.*)/).slice(1)));

/** Keeps all that it hears. Resolves once the gateway has said where it starts. */
async function watch(channel, lastId) {
  const aborter = new AbortController();
  const headers = lastId === undefined ? {} : { "last-event-id": String(lastId) };
  const answer = await fetch(`${gateway.http}/channels/${channel}/live`, { headers, signal: aborter.signal });
  const watcher = { channel, first: undefined, messages: [], ended: false, stop: () => aborter.abort() };
  const listen = async () => {
    let rest = "";
    for await (const text of answer.body.pipeThrough(new TextDecoderStream())) {
      const parts = (rest + text).split("\n\n");
      rest = parts.pop();
      for (const { id, event, data } of parts.map(fieldsOf)) {
        if (data === undefined) continue; // As Firefox does.
        if (event === "start") watcher.first = Number.parseInt(id) + 1;
        else watcher.messages.push(JSON.parse(data));
      }
    }
  };
  listen().catch(() => {}).finally(() => (watcher.ended = true));
  await eventually("it has opened", () => watcher.first !== undefined);
  return watcher;
}

test("a watcher of a channel that is deleted for good is told so", async () => {
  await post("gone");
  const deletion = await fetch(`${nodes[0].http}/v1/streams/channel%2Fgone?for_good=true&expected_position=1`, { method: "DELETE" });
  assert.equal(deletion.status, 200);

  const answer = await fetch(`${gateway.http}/channels/gone/live`);
  assert.deepEqual([answer.status, (await answer.json()).error], [410, "deleted"]);
});

test("every attempt of a post has the same id, even if the sender wrote null", async () => {
  const { ids } = await postAgainst([[0], [200]], { id: null });
  assert.equal(typeof ids[0], "string");
  assert.equal(ids[1], ids[0]);
});

test("a post that may be stored is answered unknown, whatever its last attempt meets", async () => {
  for (const first of [[0], [504, "unknown"]]) {
    const { status, error, id, ids } = await postAgainst([first, [503, "refused"], [410, "deleted"]], {});
    assert.deepEqual([status, error, id], [504, "unknown", ids[0]]);
  }
  assert.equal((await postAgainst([[503, "refused"], [410, "deleted"]], {})).error, "deleted");
});

test("one channel's failure sends no other channel's posts to a silent node", async () => {
  const asked = [];
  const sound = createServer((request, response) => {
    if (request.url.includes("dead")) response.writeHead(503).end('{"error": "refused"}');
    else response.end('{"first_position": 0}');
  });
  const silent = createServer((request) => asked.push(request.url));
  await Promise.all([sound, silent].map((node) => once(node.listen(0, "127.0.0.1"), "listening")));
  const own = await startGateway([sound, silent].map((node) => `http://127.0.0.1:${node.address().port}`));
  try {
    http(own, "/channels/dead/messages", {}).catch(() => {});
    await eventually("that post has gone on", () => asked.length > 0);
    await http(own, "/channels/alive/messages", {});
    assert.deepEqual(asked.filter((url) => url.includes("alive")), []);
  } finally {
    own.stop();
    [sound, silent].forEach((node) => node.close());
  }
});

test("channels are listed, counted and read from a time", async () => {
  await post("quiet");
  await sleep(5);
  await Promise.all(range(0, 3).map(() => post("quiet")));
  const { messages } = await http(gateway, "/channels/quiet/messages");

  const later = await http(gateway, `/channels/quiet/messages?since=${messages[1].time}`);
  assert.deepEqual(later.messages, messages.slice(1));
  assert.deepEqual(await http(gateway, "/unread", { quiet: 1, unborn: 0 }), { quiet: 3, unborn: 0 });
  assert.deepEqual(await http(gateway, "/channels"), { channels: ["quiet"] });
  assert.equal((await http(nodes[0], "/v1/streams/channel%2Fquiet/retention")).max_age_seconds, 90 * 86_400);
});

test("no watcher has a gap or a repeat, through a wave and the death of the gateway's node", async () => {
  const channels = range(0, 40).map((n) => `c${n}`);
  const posted = Object.fromEntries(channels.map((channel) => [channel, []]));
  const steady = await Promise.all(channels.slice(10).flatMap((channel) => [watch(channel), watch(channel)]));
  await eventually("each channel has one tail, on the first node", async () => (await gauge(nodes[0], "http_tails")) === 30);

  const state = { over: false };
  const write = async (channel) => {
    while (!state.over) {
      const id = crypto.randomUUID();
      const { position } = await post(channel, id);
      assert.equal(posted[channel].push(id) - 1, position, "stored once");
      await sleep(100 * Math.random());
    }
  };
  // These come and go, so their channels are dropped and added all along.
  const visit = async (channel) => {
    const seen = [];
    while (!state.over || seen.length < posted[channel].length) {
      const watcher = await watch(channel, seen.length - 1);
      await sleep(300 * Math.random());
      assert.ok(!watcher.ended);
      watcher.stop();
      seen.push(...watcher.messages.map((message) => message.id));
      await sleep(20 * Math.random());
    }
    return seen;
  };
  const writers = Promise.all(channels.map(write));
  const visitors = Promise.all(channels.slice(0, 10).map(visit));
  const progress = (what) => {
    const goals = channels.map((channel) => posted[channel].length + 10);
    const reached = () => channels.every((channel, n) => posted[channel].length >= goals[n]);
    return Promise.race([writers, visitors, eventually(what, reached)]);
  };

  await progress("they write at factor 1");
  const wave = await http(nodes[1], "/v1/waves", { prefix: "channel/", factor: 3 });
  await eventually("the wave ends", async () => (await http(nodes[1], `/v1/waves/${wave.id}`)).state === "done");
  await progress("they write at factor 3");
  const tails = await Promise.all(nodes.map((node) => gauge(node, "http_tails")));
  assert.equal(tails.filter((count) => count > 0).length, 1);
  process.kill(nodes[tails.findIndex((count) => count > 0)].pid, "SIGKILL");
  await progress("they write after the death");
  state.over = true;
  await writers;

  for (const [n, seen] of (await visitors).entries()) {
    assert.deepEqual(seen, posted[channels[n]].slice(0, seen.length));
    assert.ok(seen.length >= posted[channels[n]].length - 1, "all but a message that was still being posted");
  }
  for (const watcher of steady) {
    const all = posted[watcher.channel];
    await eventually("it has heard all", () => watcher.ended || watcher.messages.length >= all.length);
    assert.deepEqual([watcher.ended, watcher.messages.map((message) => message.id)], [false, all]);
    watcher.stop();
  }
});
