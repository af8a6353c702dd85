// How the client gets past a bad node, however short its callers' deadlines are.
import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type ClientOptions, Streamlift } from "@streamlift/client";
import { eventually, positions, range, take } from "./helpers.js";
import { StandIn } from "./stand-in.js";

async function setUp(context: TestContext, options: Partial<ClientOptions> = {}) {
  const nodes = await Promise.all([StandIn.start(), StandIn.start(), StandIn.start()]);
  const client = new Streamlift({ nodes: nodes.map((node) => node.address), inOrder: true, ...options });
  context.after(() => client.close());
  return { nodes, client };
}

const succeeds = (call: Promise<unknown>) =>
  call.then(
    () => true,
    () => false,
  );

const FAULTS: Record<string, (node: StandIn) => void> = {
  "are frozen": (node) => (node.isFrozen = true),
  "are cut off": (node) => ([node.isReady, node.reaches] = [false, () => false]),
  "are ready, but serve nothing": (node) => (node.reaches = () => false),
};

/** Each is about a stream that the client has never used, so only its judgement of the nodes can help. */
const CALLS: Record<string, (client: Streamlift) => Promise<unknown>> = {
  reads: (client) => client.read(crypto.randomUUID()),
  "appends in batches": (client) => Promise.all(range(2).map(() => client.append(crypto.randomUUID(), [{ data: 1 }]))),
  tails: async (client) => (await client.follow(crypto.randomUUID())).close(),
};

void describe("with stand-ins for nodes", { concurrency: true }, () => {
  for (const [fault, inflict] of Object.entries(FAULTS)) {
    for (const [calls, call] of Object.entries(CALLS)) {
      test(`${calls} with a short deadline leave two nodes that ${fault}`, async (context) => {
        const { nodes, client } = await setUp(context, { deadlineMillis: 500 });
        nodes.slice(0, 2).forEach(inflict);
        await eventually("a call is served", () => succeeds(call(client)));
      });
    }
  }

  for (const kind of ["read", "follow"] as const) {
    test(`each ${kind} of a stream that only one node reaches begins where the last left off`, async (context) => {
      const { nodes, client } = await setUp(context, { deadlineMillis: 500 });
      for (const node of nodes.slice(0, 2)) node.reaches = (stream) => stream !== "far";
      const others = setInterval(() => void succeeds(client.read("near")), 100);
      context.after(() => clearInterval(others));
      await eventually("it is served", () => succeeds(client[kind]("far")));
    });
  }

  test("a tail that its node refuses goes to one that serves it, and the other tails stay", async (context) => {
    const { nodes, client } = await setUp(context);
    for (const node of nodes.slice(0, 2)) node.reaches = (stream) => stream !== "far";
    const near = await client.follow("near");
    const far = await client.follow("far");
    nodes[0].deliver("near", [0], "");
    nodes[2].deliver("far", [0], "");
    assert.deepEqual(positions([...(await take(near, 1)), ...(await take(far, 1))]), [0, 0]);
    far.close();
    await eventually("one connection is left", () => nodes.map((node) => node.sets.size).join() === "1,0,0");
  });

  test("a node that was down is used again once it is back", async (context) => {
    const { nodes, client } = await setUp(context);
    nodes[0].isFrozen = true;
    await client.read("s");
    nodes[0].isFrozen = false;
    for (const node of nodes.slice(1)) node.reaches = () => false;
    await client.read("s");
  });

  test("a tail outlasts the 404 of a balancer that has worked", async (context) => {
    const node = await StandIn.start();
    const client = new Streamlift({ nodes: [node.address] });
    context.after(() => client.close());
    const tail = await client.follow("s");
    node.proxyStatus = 404;
    for (const set of node.sets.values()) set.destroy();
    await sleep(1_000);
    node.proxyStatus = undefined;
    await eventually("it is added again", () => node.added.length === 2 && node.sets.size === 1);
    node.deliver("s", [0], "");
    assert.deepEqual(positions(await take(tail, 1)), [0]);
  });
});
