// Reads for ReadModelTest, with the TypeScript client and with the stock KurrentDB client. Each line of input is a question, and gets a line.
import { createInterface } from "node:readline";
import { BACKWARDS, END, FORWARDS, KurrentDBClient, START } from "@kurrent/kurrentdb-client";

const [library, http, grpc] = process.argv.slice(2);
const { Streamlift } = await import(library);
const client = new Streamlift({ nodes: [http], deadlineMillis: 90_000 });
const kurrent = KurrentDBClient.connectionString(`kurrentdb://${grpc}?tls=false&defaultDeadline=90000`);

const brief = ({ position, id }) => ({ position, id });

const WAYS = {
  async read({ stream, ...options }) {
    return { events: (await client.read(stream, options)).map(brief) };
  },
  async scan({ stream, from, backward, limit }) {
    const events = [];
    try {
      for await (const event of client.scan(stream, { from, backward, pageSize: limit })) events.push(brief(event));
    } catch (error) {
      if (error.code !== "overtaken") throw error;
      return { events, overtaken: true };
    }
    return { events };
  },
  async grpc({ stream, from, backward, limit }) {
    const fromRevision = from === undefined ? (backward ? END : START) : BigInt(from);
    const options = { fromRevision, direction: backward ? BACKWARDS : FORWARDS, maxCount: limit };
    const events = [];
    for await (const { event } of kurrent.readStream(stream, options)) {
      events.push({ position: Number(event.revision), id: event.id });
    }
    return { events };
  },
  async head({ stream }) {
    const [{ firstPosition, nextPosition, last, error }] = await client.heads([stream], { last: true });
    if (error) throw error;
    return { first_position: firstPosition, next_position: nextPosition, last: last && brief(last) };
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const { way, ...question } = JSON.parse(line);
  console.log(JSON.stringify(await WAYS[way](question)));
}
process.exit(0);
