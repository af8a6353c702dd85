// A read whose answer breaks off must fail. It must not pass for that of an empty or a shorter stream.
import assert from "node:assert/strict";
import { once } from "node:events";
import http2 from "node:http2";
import net from "node:net";
import { after, test } from "node:test";
import { connect, nodes, numbered, range, read } from "./cluster.js";

const [DATA, HEADERS, RESET] = [0, 1, 3];
const [NO_ERROR, CANCEL] = [0, 8];
const END_STREAM = 1;
const EVENTS = 20;

const direct = connect([nodes[0]]);
after(() => direct.dispose());
await direct.appendToStream("broken", numbered(0, EVENTS));

function frame(type, stream, payload) {
  const head = Buffer.alloc(9);
  head.writeUIntBE(payload.length, 0, 3);
  head[3] = type;
  head.writeUInt32BE(stream, 5);
  return Buffer.concat([head, payload]);
}

const reset = (stream, code) => frame(RESET, stream, Buffer.of(0, 0, 0, code));
const firstMessage = (data) => data.subarray(0, 5 + data.readUInt32BE(1));

/** Once `harm` is set, it is given the caller's socket, and the stream, headers and first data of the next answer. */
async function startProxy() {
  const proxy = net.createServer((caller) => {
    const [host, port] = nodes[0].grpc.split(":");
    const node = net.connect(Number(port), host);
    caller.unref().on("error", () => {}).on("close", () => node.destroy());
    caller.pipe(node.unref().on("error", () => {}));
    let pending = Buffer.alloc(0);
    let headers;
    node.on("data", (bytes) => {
      pending = Buffer.concat([pending, bytes]);
      while (!node.destroyed && pending.length >= 9 && pending.length >= 9 + pending.readUIntBE(0, 3)) {
        const next = pending.subarray(0, 9 + pending.readUIntBE(0, 3));
        pending = pending.subarray(next.length);
        if (proxy.harm && next[3] === HEADERS && !(next[4] & END_STREAM)) {
          headers = next;
        } else if (headers && next[3] === DATA) {
          node.destroy();
          proxy.harm(caller, next.readUInt32BE(5), headers, next.subarray(9));
        } else {
          caller.write(next);
        }
      }
    });
  });
  await new Promise((resolve) => proxy.listen(0, "127.0.0.1", resolve));
  return proxy;
}

const HARMS = {
  "the connection ends after the headers": (caller, stream, headers) => caller.end(headers),
  "the connection ends within the first frame": (caller, stream, headers, data) =>
    caller.end(Buffer.concat([headers, frame(DATA, stream, data).subarray(0, 20)])),
  "a proxy resets the call after the headers": (caller, stream, headers) =>
    caller.write(Buffer.concat([headers, reset(stream, NO_ERROR)])),
  "a proxy cancels the call after one event": (caller, stream, headers, data) =>
    caller.write(Buffer.concat([headers, frame(DATA, stream, firstMessage(data)), reset(stream, CANCEL)])),
};

async function readThrough(harm, role) {
  const proxy = await startProxy();
  const client = connect([{ grpc: `127.0.0.1:${proxy.address().port}` }], `&nodePreference=${role}`);
  try {
    assert.equal((await read(client, "broken")).length, EVENTS);
    proxy.harm = harm;
    await assert.rejects(read(client, "broken"));
  } finally {
    proxy.close();
    await client.dispose();
  }
}

// Some of these fool the client only if it sees the break together with the headers, which is a race.
for (const [what, harm] of Object.entries(HARMS)) {
  test(`a read fails if ${what}`, () => Promise.all(range(0, 16).map((n) => readThrough(harm, n % 2 ? "leader" : "follower"))));
}

test("a caller that only lacks a user agent is answered with 200", async () => {
  const session = http2.connect(`http://${nodes[0].grpc}`);
  const call = session.request({ ":method": "POST", ":path": "/event_store.client.streams.Streams/Read", "content-type": "application/grpc" });
  const field = (number, ...bytes) => [(number << 3) | 2, bytes.length, ...bytes];
  const oneEvent = field(1, ...field(1, ...field(1, ...field(3, ...Buffer.from("broken"))), ...field(3)), 5 << 3, 1);
  call.end(Buffer.of(0, 0, 0, 0, oneEvent.length, ...oneEvent));

  const [headers] = await once(call, "response");
  session.destroy();

  assert.deepEqual([headers[":status"], headers["grpc-status"]], [200, undefined]);
});
