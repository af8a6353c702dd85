// Sets the metadata that the pinned directories of a release hold. Takes the HTTP address of a node, and the length of the largest text.
import { KurrentDBClient, jsonEvent } from "@kurrent/kurrentdb-client";

const client = KurrentDBClient.connectionString(`kurrentdb://${process.argv[2]}?tls=false`);
for (const stream of ["grpc/limited", "grpc/custom", "grpc/replaced", "grpc/tombstoned"]) {
  for (let n = 0; n < 6; n++) await client.appendToStream(stream, jsonEvent({ type: "posted", data: { n } }));
}
await client.setStreamMetadata("grpc/limited", { maxCount: 4, maxAge: 3_000_000_000, truncateBefore: 1, owner: "ann" });
await client.setStreamMetadata("grpc/custom", { topic: "née" });
await client.setStreamMetadata("grpc/replaced", { maxCount: 5 });
await client.setStreamMetadata("grpc/replaced", { maxCount: 2 });
await client.setStreamMetadata("grpc/eventless", { owner: "bob" });
await client.setStreamMetadata("grpc/large", { text: "x".repeat(Number(process.argv[3])) });
await client.setStreamMetadata("grpc/tombstoned", { owner: "cy" });
await client.tombstoneStream("grpc/tombstoned");
await client.dispose();
