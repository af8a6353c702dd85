// Posts to a channel and reads it back, with the stock KurrentDB client. Takes the HTTP address of any node.
import { KurrentDBClient, jsonEvent } from "@kurrent/kurrentdb-client";

const client = KurrentDBClient.connectionString(`kurrentdb://${process.argv[2]}?tls=false`);
await client.appendToStream("chat/1", jsonEvent({ type: "posted", data: { text: "from Node" } }));
for await (const { event } of client.readStream("chat/1")) console.log(`${event.revision} ${event.data.text}`);
await client.dispose();
