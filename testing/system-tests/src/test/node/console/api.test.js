// Calls every operation of the OpenAPI description on a real cluster, and holds each answer against it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { READER_TOKEN, eventually, feedWorker, nodes, range, request, slowWave } from "./cluster.js";
import { complaintsAbout, contentOf, description, misfit, operationOf } from "./description.js";

const uncalled = new Set(
  Object.entries(description.paths).flatMap(([template, item]) =>
    Object.keys(item)
      .filter((key) => key !== "parameters")
      .map((method) => `${method.toUpperCase()} ${template}`),
  ),
);

async function call(operation, { subject = "", query = {}, body, token, status = 200 } = {}) {
  const [method, template] = operation.split(" ");
  const { parameters = [], requestBody } = operationOf(method, template);
  for (const name of Object.keys(query))
    assert.ok(
      parameters.some((parameter) => parameter.name === name),
      name,
    );
  if (body && status === 200) assert.equal(misfit(requestBody.content["application/json"].schema, body), null);

  const path = `${template.replace(/{.*}/, encodeURIComponent(subject))}?${new URLSearchParams(query)}`;
  let answer = await request(method, path, body, token);
  for (let tries = 1; answer.status >= 503 && tries < 30; tries++) answer = await request(method, path, body, token);
  const text = await answer.text();
  const type = answer.headers.get("content-type").split(";")[0];
  assert.equal(answer.status, status, text);
  assert.ok(type in contentOf(method, template, status), `${operation} answers with ${type}`);
  if (status === 200) uncalled.delete(operation);
  if (type !== "application/json") return text;
  assert.equal(complaintsAbout(method, template, status, JSON.parse(text)), null);
  return JSON.parse(text);
}

test("defaults for retention", async () => {
  const path = "/v1/retention-defaults";
  const wanted = { prefix: "brief/", max_age_seconds: 60, max_count: 5 };
  const { version } = await call(`PUT ${path}`, { body: wanted, status: 400 });
  await call(`PUT ${path}`, { body: { ...wanted, expected_version: version } });
  await call(`PUT ${path}`, { body: { ...wanted, expected_version: version }, status: 409 });
  assert.deepEqual(await call(`GET ${path}`), { version: version + 1, defaults: [wanted] });
  assert.deepEqual((await call(`GET ${path}`, { token: READER_TOKEN })).defaults, []);
  for (const data of [1, 2])
    await call("POST /v1/streams/{name}/events", { subject: "brief/old", body: { events: [{ data }] } });
  await call(`PUT ${path}`, {
    body: { prefix: "brief/", max_count: 1, existing: true, expected_version: version + 1 },
  });
  while ((await call(`GET ${path}`)).defaults[0].rollout) await new Promise((resolve) => setTimeout(resolve, 50));
  assert.equal((await call("GET /v1/streams/{name}/retention", { subject: "brief/old" })).first_position, 1);
  await call(`DELETE ${path}`, { query: { prefix: "brief/", expected_version: version + 2 } });
  assert.deepEqual((await call(`GET ${path}`)).defaults, []);
});

test("default factors and the audit trail", async () => {
  const { last_number } = await call("GET /v1/audit");
  await call("POST /v1/waves", { body: { prefix: "wide/", factor: 3, existing_only: false } });
  await eventually("the wave has left its factor", async () =>
    (await call("GET /v1/factor-defaults")).defaults.some(({ prefix, factor }) => prefix === "wide/" && factor === 3),
  );
  const { entries } = await call("GET /v1/audit", { query: { after: last_number, limit: 1 } });
  assert.equal(entries[0].action, "wave.start");
  await call("GET /v1/audit", { token: READER_TOKEN, status: 403 });
  await call("GET /v1/audit", { query: { limit: 5000 }, status: 400 });
});

test("many streams", async () => {
  await call("POST /v1/streams/{name}/events", { subject: "many/1", body: { events: [{ data: 1 }] } });
  await call("GET /v1/streams/{name}/events", { subject: "many/1", query: { from_time: "2024-05-01T11:30:00+02:00" } });
  await call("POST /v1/heads", { body: { streams: ["many/1", "many/2"] } });
  const appends = [{ stream: "many/3", expected_position: 0, events: [{ data: 1 }] }];
  const { index, next_position } = JSON.parse(await call("POST /v1/batch", { body: { appends } }));
  assert.deepEqual({ index, next_position }, { index: 0, next_position: 1 });

  const opening = { add: [{ stream: "many/1", from: 0 }] };
  assert.equal(misfit(operationOf("POST", "/v1/tails").requestBody.content["application/json"].schema, opening), null);
  const answer = await request("POST", "/v1/tails", opening);
  assert.ok(answer.headers.get("content-type") in contentOf("POST", "/v1/tails", answer.status));
  uncalled.delete("POST /v1/tails");
  const reader = answer.body.pipeThrough(new TextDecoderStream()).getReader();
  const { id } = JSON.parse((await reader.read()).value.match(/^data: (.*)$/m)[1]);
  const body = { add: [{ stream: "many/1", after: "0" }], drop: ["many/1"] };
  assert.deepEqual(await call("PATCH /v1/tails/{id}", { subject: id, body }), { tails: 1 });
  await call("PATCH /v1/tails/{id}", { subject: "other", body, status: 404 });
  await reader.cancel();
});

test("the feed", async (t) => {
  const subject = await feedWorker(t, "described", { prefix: "fed/", from: "end" });
  uncalled.delete("POST /v1/feed/groups/{name}/workers");
  assert.deepEqual(await call("POST /v1/feed/workers/{id}/ack", { subject, body: { through: 0 } }), {
    unacknowledged: 0,
  });
  assert.ok((await call("GET /v1/feed")).groups.some((group) => group.name === "described"));
  assert.deepEqual((await call("GET /v1/feed", { token: READER_TOKEN })).groups, []);
});

test("streams", async () => {
  const subject = "described/1";
  const events = [
    { id: crypto.randomUUID(), type: "posted", metadata: { by: 1 }, data: { text: "hi" } },
    { id: crypto.randomUUID(), metadata_base64: "AP8=", data_base64: "AP8=" },
  ];
  await call("GET /v1/streams/{name}/events", { subject, status: 404 });
  await call("POST /v1/streams/{name}/events", { subject, body: { expected_position: 0, events } });
  await call("POST /v1/streams/{name}/events", {
    subject,
    body: { expected_position: 0, events: [{ data: 1 }] },
    status: 409,
  });
  await call("POST /v1/streams/{name}/events", { subject, body: {}, status: 400 });
  await call("GET /v1/streams/{name}/events", { subject, query: { from: "end", limit: 5, direction: "backward" } });
  await call("GET /v1/streams/{name}", { subject });
  await call("GET /v1/streams/{name}/replicas", { subject });
});

test("erasing", async () => {
  const subject = "described/erased";
  const [events, erase] = ["/v1/streams/{name}/events", "POST /v1/streams/{name}/erase"];
  await call(`POST ${events}`, { subject, body: { events: [{ data: "kept" }, { data: "secret", metadata: 1 }] } });
  await call(erase, { subject: "chat/1", body: { positions: [0] }, token: READER_TOKEN, status: 403 });
  await call(erase, { subject, body: { positions: [0, 2] }, status: 400 });

  assert.deepEqual(await call(erase, { subject, body: { positions: [1] } }), { position: 2 });

  const [kept, erased, erasure] = (await call(`GET ${events}`, { subject })).events;
  assert.equal(kept.data, "kept");
  assert.deepEqual([erased.erased, erased.data, erased.metadata], [true, undefined, undefined]);
  assert.deepEqual([erasure.erasure, erasure.type], [true, "$erased"]);
});

test("deleting and retention", async () => {
  const subject = "described/2";
  const [events, stream] = ["/v1/streams/{name}/events", "/v1/streams/{name}"];
  await call(`POST ${events}`, { subject, body: { events: range(0, 6).map((data) => ({ data })) } });
  for (const [operation, body] of [
    [`DELETE ${stream}`],
    [`POST ${stream}/truncate`, { before: 1 }],
    [`PUT ${stream}/retention`, {}],
  ])
    await call(operation, { subject: "chat/1", body, token: READER_TOKEN, status: 403 });
  await call(`PUT ${stream}/retention`, { subject, body: { max_count: 0 }, status: 400 });
  await call(`POST ${stream}/truncate`, { subject, body: { before: 7 }, status: 400 });
  await call(`DELETE ${stream}`, { subject, query: { expected_position: 5 }, status: 409 });
  await call(`DELETE ${stream}`, { subject, query: { expected_position: "" }, status: 400 });
  assert.equal((await request("DELETE", "/v1/streams/described%2F2?expected=5")).status, 400);

  await call(`PUT ${stream}/retention`, { subject, body: { max_count: 4, max_age_seconds: 3600, expected_epoch: 1 } });
  await call(`PUT ${stream}/retention`, { subject, body: { expected_epoch: 1 }, status: 409 });
  await call(`PUT ${stream}/retention`, { subject, body: {}, status: 400 });
  await call(`DELETE ${stream}`, { subject, status: 400 });
  await call(`POST ${stream}/truncate`, { subject, body: { before: 3, expected_position: 6 } });
  assert.deepEqual(await call(`GET ${stream}/retention`, { subject }), {
    first_position: 3,
    next_position: 6,
    epoch: 3,
    max_age_seconds: 3600,
    max_count: 4,
  });
  assert.equal((await call(`GET ${events}`, { subject })).events[0].position, 3);
  await call(`DELETE ${stream}`, { subject, query: { expected_position: 6 } });
  assert.deepEqual(await call(`GET ${events}`, { subject }), { events: [] });
  await call(`DELETE ${stream}`, { subject, query: { for_good: true, expected_position: 6 } });
  for (const path of [events, stream, `${stream}/retention`]) await call(`GET ${path}`, { subject, status: 410 });
  await call(`POST ${events}`, { subject, body: { events: [{ data: 1 }] }, status: 410 });
});

test("waves, and the streams that they have yet to move", async () => {
  const { id: subject } = await slowWave("described/slow/");
  await call("POST /v1/waves/{id}/pause", { subject });
  const first = await call("GET /v1/streams", { query: { wave: subject, limit: 2 } });
  const second = await call("GET /v1/streams", { query: { wave: subject, limit: 2, after: first.after } });
  assert.equal(new Set([...first.streams, ...second.streams].map((each) => each.stream)).size, 4);
  assert.deepEqual(await call("GET /v1/streams", { query: { condition: "lost" } }), { streams: [] });
  await call("POST /v1/waves/{id}/resume", { subject });
  await eventually(
    "the wave is plotted",
    async () => subject in (await call("GET /v1/cluster/activity", { query: { seconds: 5 } })).points.at(-1).upgraded,
  );
  await call("POST /v1/waves/{id}/cancel", { subject });
  await call("GET /v1/waves/{id}", { subject });
  await call("GET /v1/waves/{id}/appends", { subject });
  await call("POST /v1/waves", {
    body: {
      prefix: "described/none/",
      factor: 2,
      onto: range(0, 2).map((n) => nodes[n].name),
      cap_bytes_per_second: 0,
    },
  });
  await call("GET /v1/waves");
});

test("the cluster, and the node's own pages", async () => {
  await call("GET /readyz/fail-open");
  for (const path of ["/v1/cluster", "/healthz", "/readyz", "/metrics", "/metrics/cluster", "/", "/openapi.yaml"])
    await call(`GET ${path}`);
  await call("GET /console/{file}", { subject: "app.js" });
});

test("a node's maintenance", async () => {
  const subject = nodes[0].name;
  const secondsLeft = async () =>
    (await call("GET /v1/cluster")).nodes.findLast((node) => node.name === subject).maintenance_seconds_left;
  await call("PUT /v1/nodes/{name}/maintenance", { subject, body: { seconds: 600 } });
  assert.ok((await secondsLeft()) > 500);
  await call("DELETE /v1/nodes/{name}/maintenance", { subject });
  assert.equal(await secondsLeft(), 0);
  await call("PUT /v1/nodes/{name}/maintenance", { subject: "nobody", body: { seconds: 600 }, status: 400 });
});

test("listing by prefix", async () => {
  const names = ["listed/a", "listed/b", "listed/c", "listed/é"];
  for (const subject of [...names, "listed", "listee"])
    await call("POST /v1/streams/{name}/events", { subject, body: { events: [{ data: 1 }] } });
  await call("DELETE /v1/streams/{name}", { subject: "listed/b", query: { for_good: true, expected_position: 1 } });

  const first = await call("GET /v1/streams", { query: { prefix: "listed/", limit: 2 } });
  const second = await call("GET /v1/streams", { query: { prefix: "listed/", limit: 2, after: first.after } });

  assert.deepEqual(
    first.streams.map((each) => each.stream),
    ["listed/a", "listed/c"],
  );
  assert.deepEqual(second, { streams: [{ stream: "listed/é", factor: 1 }] });
  await call("GET /v1/streams", { query: { prefix: "listed/", condition: "lost" }, status: 400 });
  await call("GET /v1/streams", { query: { prefix: "x".repeat(256) }, status: 400 });
  await call("GET /v1/streams", { query: { limit: 1001 }, status: 400 });
});

test("a token lists only what it may read", async () => {
  await call("POST /v1/streams/{name}/events", { subject: "chat/1", body: { events: [{ data: 1 }] } });

  const { streams } = await call("GET /v1/streams", { token: READER_TOKEN });

  assert.deepEqual(new Set(streams.map((each) => each.stream.slice(0, 5))), new Set(["chat/"]));
  await call("GET /v1/streams", { query: { prefix: "listed/" }, token: READER_TOKEN, status: 403 });
});

test("only an admin learns how streams fare", async () => {
  await call("GET /v1/streams", { query: { condition: "lost" }, token: READER_TOKEN, status: 403 });
  await call("GET /v1/streams/{name}/replicas", { subject: "chat/1", token: READER_TOKEN, status: 403 });
  await call("GET /v1/cluster/activity", { token: READER_TOKEN, status: 403 });
});

test("whatever is not described as open needs a token", async () => {
  for (const [template, item] of Object.entries(description.paths)) {
    for (const [method, { security }] of Object.entries(item).filter(([key]) => key !== "parameters")) {
      const answer = await request(method.toUpperCase(), template.replace(/{.*}/, "app.js"), undefined, null);
      await answer.arrayBuffer();
      assert.equal(answer.status, security?.length === 0 ? 200 : 401, `${method} ${template}`);
    }
  }
});

test("no operation was left out", () => assert.deepEqual([...uncalled], []));
