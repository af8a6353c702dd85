// One story, in order, on the image's start command and the manifests.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { readManifests } from "./manifests.js";
import { Cluster, https } from "./pods.js";

const { INSTALLED, SCRATCH } = process.env;
const run = promisify(execFile);
const cluster = new Cluster(SCRATCH, INSTALLED, readManifests(`${INSTALLED}/deploy/kubernetes`));
const members = cluster.pods.filter((pod) => pod.container.name === "registry");
const nodes = cluster.pods.filter((pod) => pod.container.name === "node");
const streams = Array.from({ length: 12 }, (_, i) => ({ name: `chat-${i}`, acknowledged: [] }));
let token;
let sent = 0;

async function streamlift(...args) {
  const env = {
    ...process.env,
    STREAMLIFT_CONNECT: `${nodes[0].ip}:7400`,
    STREAMLIFT_TLS: `${SCRATCH}/certs/operator`,
  };
  env.STREAMLIFT_JAVA_OPTS = `-Djdk.net.hosts.file=${SCRATCH}/hosts`;
  return JSON.parse((await run(`${INSTALLED}/bin/streamlift`, [...args, "--json"], { env })).stdout);
}

async function eventually(what, condition) {
  for (const end = Date.now() + 90_000; !(await condition()); await sleep(200)) assert.ok(Date.now() < end, what());
}

const passes = (pod, probe) =>
  eventually(
    () => `${pod.name} fails its ${probe}:\n${pod.log()}`,
    () => pod.passes(probe),
  );

function events(pod, stream, method, body) {
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const path = `/v1/streams/${stream.name}/events${body ? "" : "?limit=1000"}`;
  return https({ host: pod.ip, port: pod.port("http"), path, method, headers }, body && JSON.stringify(body));
}

async function append(pod, stream) {
  const data = sent++;
  const { status } = await events(pod, stream, "POST", { events: [{ data }] });
  if (status === 200) stream.acknowledged.push(data);
  return status === 200;
}

async function assertServedWhole(pod) {
  for (const stream of streams) {
    await eventually(
      () => `${stream.name} takes no append`,
      () => append(pod, stream),
    );
    const stored = JSON.parse((await events(pod, stream, "GET")).body).events.map((event) => event.data);
    assert.deepEqual(
      stored.filter((data) => stream.acknowledged.includes(data)),
      stream.acknowledged,
    );
  }
}

after(() => Promise.all(cluster.pods.filter((pod) => pod.ip).map((pod) => pod.delete("SIGKILL"))));

test("the first start makes a cluster in three zones", async () => {
  await streamlift("certs", "create", "--dir", `${SCRATCH}/certs`, "--node", "node", "--registry", "registry");
  await run("chmod", ["-R", "a+rX", `${SCRATCH}/certs`]);
  cluster.secrets = {
    "streamlift-node-tls": `${SCRATCH}/certs/node`,
    "streamlift-registry-tls": `${SCRATCH}/certs/registry`,
  };
  cluster.configMaps["streamlift-first-start"] = { CREATE_REGISTRY: "true" };

  for (const pod of cluster.pods) await pod.create();
  for (const pod of cluster.pods) await passes(pod, "readinessProbe");
  delete cluster.configMaps["streamlift-first-start"];

  assert.deepEqual((await streamlift("node", "list")).nodes.map((node) => node.zone).sort(), [
    "zone-0",
    "zone-1",
    "zone-2",
  ]);
  await streamlift("settings", "--default-factor", "3");
  ({ token } = await streamlift("token", "create", "chat", "--read", "", "--append", ""));
  await assertServedWhole(nodes[0]);
  assert.ok(await nodes[0].passes("livenessProbe"));
});

test("the native libraries are loaded from the image, and nothing is unpacked", () => {
  const mapped = (pod) => pod.inspect(`cat /proc/${pod.process.pid}/maps`);
  assert.match(mapped(members[0]), /lib\/native\/librocksdbjni/);
  assert.match(mapped(nodes[0]), /lib\/native\/libnetty_tcnative/);
  assert.match(mapped(nodes[0]), /lib\/native\/libnetty_transport_native_epoll/);
  for (const pod of cluster.pods) assert.equal(pod.inspect('find /tmp -type f ! -path "*hsperfdata*"'), "");
});

test("both sets are updated at once, to new addresses, while a client appends", async (t) => {
  const endpoints = new Set(nodes);
  const roll = async (pods) => {
    for (const pod of pods.toReversed()) {
      endpoints.delete(pod);
      await sleep(1000 * (pod.container.lifecycle?.preStop.sleep.seconds ?? 0));
      assert.equal(await pod.delete("SIGTERM"), 143, pod.log());
      await pod.create();
      await passes(pod, "readinessProbe");
      if (nodes.includes(pod)) endpoints.add(pod);
    }
  };
  let rolling = true;
  const rolled = Promise.all([roll(members), roll(nodes)]).finally(() => (rolling = false));
  const load = async () => {
    let [count, failed, slowestMillis] = [0, 0, 0];
    for (; rolling; count++, await sleep(20)) {
      const began = Date.now();
      failed += !(await append([...endpoints][count % endpoints.size], streams[count % streams.length]));
      slowestMillis = Math.max(slowestMillis, Date.now() - began);
    }
    t.diagnostic(`${failed} of ${count} appends failed, and the slowest took ${slowestMillis} ms`);
  };

  await Promise.all([rolled, load()]);

  await assertServedWhole(nodes[0]);
});

test("a container that crashes just as another pod dies serves again without it", async () => {
  await eventually(
    () => "the cluster is not healthy",
    async () => (await streamlift("node", "list")).healthy,
  );

  await Promise.all([nodes[2].delete("SIGKILL"), nodes[1].stopContainer("SIGKILL")]);
  nodes[1].startContainer();

  await passes(nodes[1], "startupProbe");
  await assertServedWhole(nodes[1]);
});

test("a node on a machine without a zone does not start", { timeout: 60_000 }, async () => {
  nodes[2].zone = "";
  await nodes[2].create();

  assert.equal((await nodes[2].exited)[0], 1);
  assert.match(nodes[2].log(), /--zone is empty/);
});
