// Reads back what set-metadata.js stored under an earlier release.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { connect, nodes, read, revisions } from "../kurrent/cluster.js";

const client = connect(nodes);
after(() => client.dispose());

test("metadata keeps its fields and its revision", async () => {
  for (const [stream, revision, metadata] of [
    ["grpc/limited", 0n, { maxCount: 4, maxAge: 3_000_000_000, truncateBefore: 1, owner: "ann" }],
    ["grpc/custom", 0n, { topic: "née" }],
    ["grpc/replaced", 1n, { maxCount: 2 }],
    ["grpc/eventless", 0n, { owner: "bob" }],
    ["grpc/large", 0n, { text: "x".repeat(Number(process.env.LARGE_METADATA)) }],
  ]) {
    const [last] = await read(client, `$$${stream}`, { fromRevision: "end", direction: "backwards", maxCount: 1 });
    assert.equal(last.revision, revision, stream);
    assert.deepEqual((await client.getStreamMetadata(stream)).metadata, metadata, stream);
  }
  assert.equal((await client.getStreamMetadata("grpc/tombstoned")).metadata, undefined);
});

test("its limits are still in force", async () => {
  assert.deepEqual(revisions(await read(client, "grpc/limited")), [2, 3, 4, 5]);
  assert.deepEqual(revisions(await read(client, "grpc/replaced")), [4, 5]);
});
