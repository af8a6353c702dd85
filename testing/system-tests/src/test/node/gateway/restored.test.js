// The example gateway on a cluster whose channel "a" has been restored with one message.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { http, nodes } from "../kurrent/cluster.js";
import { startGateway } from "./start.js";

const gateway = await startGateway(nodes.map((node) => node.http));
after(gateway.stop);

/** Gives the id at which the watcher starts, or else the status. */
async function resume(channel, lastId) {
  const answer = await fetch(`${gateway.http}/channels/${channel}/live`, { headers: { "last-event-id": lastId } });
  for await (const text of answer.body.pipeThrough(new TextDecoderStream())) {
    return answer.ok ? text.match(/^id: (.*)/)[1] : answer.status;
  }
}

test("a watcher who had more than the backup is told so, also once the channel has grown again", async () => {
  assert.equal(await resume("a", "2"), 410);
  assert.equal(await resume("unsaved", "0"), 410);
  assert.deepEqual(await http(gateway, "/unread", { a: 3 }), { a: null });
  for (const text of ["one", "two", "three"]) await http(gateway, "/channels/a/messages", { user: "ada", text });
  assert.equal(await resume("a", "2"), 410);

  const [, epoch] = (await resume("a", "0")).match(/^0(@\d+)~.+$/);
  assert.match(await resume("a", `2${epoch}`), new RegExp(`^2${epoch}~.+$`));
});

test("a watcher is given ids that name their messages, and one that names another message is refused", async () => {
  const answer = await fetch(`${gateway.http}/channels/a/live`, { headers: { "last-event-id": "0" } });
  let heard = "";
  for await (const text of answer.body.pipeThrough(new TextDecoderStream())) {
    if ((heard += text).includes("two")) break;
  }
  const [first, second] = heard.match(/(?<=^id: )\d+@\d+~.*/gm);

  assert.equal(await resume("a", second), second);
  assert.equal(await resume("a", second.replace(/~.*/, first.match(/~.*/)[0])), 410);
});
