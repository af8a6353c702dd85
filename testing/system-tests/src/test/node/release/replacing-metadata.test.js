// Replaces and deletes what set-metadata.js stored under the first release, which kept it in the stream name$$.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { NO_STREAM } from "@kurrent/kurrentdb-client";
import { connect, http, nodes, read, revisions } from "../kurrent/cluster.js";

const client = connect([nodes[0]]);
after(() => client.dispose());

test("a set carries the old revision on", async () => {
  const set = (streamState) => client.setStreamMetadata("grpc/replaced", { maxCount: 1 }, { streamState });
  await assert.rejects(set(NO_STREAM), { type: "wrong-expected-version", actualState: 1n });

  assert.equal((await set(1n)).nextExpectedRevision, 2n);

  assert.deepEqual((await client.getStreamMetadata("grpc/replaced")).metadata, { maxCount: 1 });
  assert.deepEqual(revisions(await read(client, "grpc/replaced")), [5]);
});

test("a deletion for good over HTTP takes the old metadata too", async () => {
  const stream = "/v1/streams/grpc%2Fcustom";
  assert.equal((await http(nodes[0], `${stream}$$/events`)).events.length, 1);

  const deletion = `${nodes[0].http}${stream}?for_good=true&expected_position=6`;
  assert.equal((await fetch(deletion, { method: "DELETE" })).status, 200);

  assert.equal((await client.getStreamMetadata("grpc/custom")).metadata, undefined);
  assert.deepEqual(await http(nodes[0], `${stream}$$/events`), { events: [] });
});
