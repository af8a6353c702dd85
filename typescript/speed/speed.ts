// Times the client, or the same requests made with no client at all: node speed.js client|fetch|http NODE. bin/time-typescript runs it.
import { Agent, type IncomingMessage, request } from "node:http";
import { json } from "node:stream/consumers";
import { Streamlift } from "@streamlift/client";

interface Api {
  append(stream: string, data: object[]): Promise<unknown>;
  /** Gives the number of events. */
  read(stream: string, from: number): Promise<number>;
  /** Resolves once each stream has given that many events. */
  follow(streams: string[], events: number): Promise<unknown>;
}

const [name = "", node = ""] = process.argv.slice(2);
const range = (count: number) => Array.from({ length: count }, (_, index) => index);

function withClient(): Api {
  const client = new Streamlift({ nodes: [node] });
  const take = async (stream: string, events: number) => {
    for await (const item of await client.follow(stream))
      if (item.kind === "event" && item.event.position === events - 1) return;
  };
  return {
    append: (stream, all) =>
      client.append(
        stream,
        all.map((data) => ({ data })),
      ),
    read: async (stream, from) => (await client.read(stream, { from })).length,
    follow: (streams, events) => Promise.all(streams.map((stream) => take(stream, events))),
  };
}

/** It has no retries, deadlines or checks. */
function bare(send: (path: string, body?: object) => Promise<AsyncIterable<Uint8Array>>): Api {
  const ask = async (path: string, body?: object) => {
    const answer = (await json(await send(path, body))) as { error?: string; events: object[] };
    if (answer.error) throw new Error(JSON.stringify(answer));
    return answer;
  };
  const pathOf = (stream: string) => `/v1/streams/${stream}/events`;
  return {
    append: (stream, all) => ask(pathOf(stream), { events: all.map((data) => ({ id: crypto.randomUUID(), data })) }),
    read: async (stream, from) => (await ask(`${pathOf(stream)}?from=${from}`)).events.length,
    async follow(streams, events) {
      const decoder = new TextDecoder();
      let [rest, left] = ["", streams.length * events];
      for await (const bytes of await send("/v1/tails?ids=checked", { add: streams.map((stream) => ({ stream })) })) {
        const lines = (rest + decoder.decode(bytes, { stream: true })).split("\n");
        rest = lines.pop() ?? "";
        left -= lines.filter(
          (line) => line.startsWith("data: ") && "position" in (JSON.parse(line.slice(6)) as object),
        ).length;
        if (left === 0) return;
      }
    },
  };
}

async function byFetch(path: string, body?: object) {
  return (await fetch(node + path, body && { method: "POST", body: JSON.stringify(body) }))
    .body as AsyncIterable<Uint8Array>;
}

const agent = new Agent({ keepAlive: true, maxSockets: 128 });
const byHttp = (path: string, body?: object) =>
  new Promise<IncomingMessage>((resolve, reject) => {
    request(node + path, { method: body ? "POST" : "GET", agent }, resolve)
      .on("error", reject)
      .end(body && JSON.stringify(body));
  });

const api = name === "client" ? withClient() : bare(name === "fetch" ? byFetch : byHttp);
const prefix = `${name}-${Date.now()}-`;
const streams = range(10_000).map((index) => `${prefix}${index}`);
const small = { user: "ada", text: "x".repeat(100) };
const large = { user: "ada", text: "x".repeat(250_000) };

/** Prints the work's units a second, and this process's microseconds of processor time for each. */
async function time(what: string, units: number, work: () => Promise<unknown>) {
  const [begun, cpuBefore] = [performance.now(), process.cpuUsage()];
  await work();
  const [seconds, cpu] = [(performance.now() - begun) / 1_000, process.cpuUsage(cpuBefore)];
  console.log(`${what}\t${name}\t${Math.round(units / seconds)}\t${((cpu.user + cpu.system) / units).toFixed(1)}`);
}

function inParallel(callers: number, count: number, call: (index: number) => Promise<unknown>) {
  let next = 0;
  return Promise.all(
    range(callers).map(async () => {
      while (next < count) await call(next++);
    }),
  );
}

async function readAll(stream: string, events: number) {
  for (let from = 0; from < events;) from += await api.read(stream, from);
}

const appendSmall = (index: number) => api.append(streams[index % streams.length] ?? "", [small]);
await inParallel(500, streams.length, appendSmall);
await time("tails opened, with one event each", streams.length, () => api.follow(streams, 1));
await time("small appends, one at a time", 1_000, () => inParallel(1, 1_000, appendSmall));
await time("small appends, 16 at a time", 5_000, () => inParallel(16, 5_000, appendSmall));
await time("small appends, 500 at a time", 20_000, () => inParallel(500, 20_000, appendSmall));
await time("small events appended by the 1,000", 200_000, () =>
  inParallel(2, 200, () =>
    api.append(
      `${prefix}long`,
      range(1_000).map(() => small),
    ),
  ),
);
await time("small events read", 200_000, () => readAll(`${prefix}long`, 200_000));
await time("small events followed", 200_000, () => api.follow([`${prefix}long`], 200_000));
await time("events of 250 KB appended", 200, () => inParallel(8, 200, () => api.append(`${prefix}large`, [large])));
await time("events of 250 KB read", 200, () => readAll(`${prefix}large`, 200));
await time("events of 250 KB followed", 200, () => api.follow([`${prefix}large`], 200));
