// Times single appends to one stream from the stock client, and checks that each got a position of its own. See bin/time-clients.
import assert from "node:assert/strict";
import { connect, nodes, numbered, range } from "./cluster.js";

const AT_A_TIME = 192;
const client = connect(nodes);
const positions = [];

async function appendsPerSecond(seconds) {
  const [before, began] = [positions.length, performance.now()];
  await Promise.all(
    range(0, AT_A_TIME).map(async () => {
      while (performance.now() - began < seconds * 1000) {
        positions.push(Number((await client.appendToStream("hot", numbered(0, 1))).nextExpectedRevision));
      }
    }),
  );
  return Math.round(((positions.length - before) * 1000) / (performance.now() - began));
}

await appendsPerSecond(6);
const rate = await appendsPerSecond(6);
await client.dispose();
assert.ok(positions.sort((a, b) => a - b).every((position, index) => position === index));
console.log(`Appends a second to one stream from Node.js, ${AT_A_TIME} at a time: ${rate}`);
