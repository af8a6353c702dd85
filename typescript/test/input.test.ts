// Bad input is named, and reaches no node. The casts stand for callers in plain JavaScript.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Streamlift } from "@streamlift/client";
import { fakeNode } from "./helpers.js";

const nodes = [await fakeNode((response) => response.writeHead(410).end('{"error": "lost"}'))];
const client = new Streamlift({ nodes });
const one = [{ data: 1 }];
const circular: object[] = [];
circular.push(circular);

class Price {
  readonly #cents = 1;
  get cents() {
    return this.#cents;
  }
}

const CASES: [RegExp, () => unknown][] = [
  [/looks like "http:/, () => new Streamlift({ nodes: ["10.0.0.11:7401"] })],
  [/looks like "http:/, () => new Streamlift({ nodes: ["localhost:7401"] })],
  [/looks like "http:/, () => new Streamlift({ nodes: ["http://a:7401/v1"] })],
  [/nodes must be an array/, () => new Streamlift({ nodes: "http://a" as never })],
  [/at least one address/, () => new Streamlift({ nodes: [] })],
  [/^(?!.*secret).*use the option token/, () => new Streamlift({ nodes: ["https://u:secret@a"] })],
  [/not its path/, () => new Streamlift({ nodes, ca: "certs/ca.pem" })],
  [/token must be the one word/, () => new Streamlift({ nodes, token: "" })],
  [/from 1 to 90000/, () => new Streamlift({ nodes, deadlineMillis: 300_000 })],
  [/cannot have "url"/, () => new Streamlift({ url: "http://a" } as never)],
  [/must be an object/, () => new Streamlift(undefined as never)],
  [/not empty/, () => client.append("", one)],
  [/255 bytes/, () => client.append("é".repeat(128), one)],
  [/control character/, () => client.follow("chat/1\n")],
  [/UTF-8/, () => client.heads(["a", "\ud800"])],
  [/events must be an array/, () => client.append("s", { data: 1 } as never)],
  [/at least one event/, () => client.append("s", [])],
  [/cannot have "text"/, () => client.append("s", [{ text: "hi" } as never])],
  [/must be a UUID, not '17'/, () => client.append("s", [{ id: "17", data: 1 }])],
  [/fit for JSON, unlike undefined/, () => client.append("s", [{ data: undefined }])],
  [/fit for JSON, unlike Map/, () => client.append("s", [{ data: new Map() }])],
  [/unlike Map.* at data.a\[1\]/, () => client.append("s", [{ data: { a: [0, new Map([[1, 2]])] } }])],
  [/unlike Set.* at metadata.a/, () => client.append("s", [{ data: 1, metadata: { a: new Set([1]) } }])],
  [/at data.file/, () => client.append("s", [{ data: { file: Buffer.from("a") } }])],
  [/at data.price/, () => client.append("s", [{ data: { price: new Price() } }])],
  [/unlike NaN/, () => client.append("s", [{ data: { price: NaN } }])],
  [/unlike Invalid Date/, () => client.append("s", [{ data: [new Date("soon")] }])],
  [/unlike undefined at data\[0\]/, () => client.append("s", [{ data: [undefined] }])],
  [/unlike \/a\//, () => client.append("s", [{ data: { toJSON: () => ({ pattern: /a/ }) } }])],
  [/unlike \[Function/, () => client.append("s", [{ data: { call: String } }])],
  [/BigInt/, () => client.append("s", [{ data: { n: 1n } }])],
  [/circular/, () => client.append("s", [{ data: circular }])],
  [/cannot have "expected_position"/, () => client.append("s", one, { expected_position: 0 } as never)],
  [/options must be an object, not 0/, () => client.append("s", one, 0 as never)],
  [/expectedPosition must be a whole number .* not NaN/, () => client.append("s", one, { expectedPosition: NaN })],
  [/expectedPosition .* not null/, () => client.append("s", one, { expectedPosition: null as never })],
  [/from must be a whole number .* not '5'/, () => client.read("s", { from: "5" as never })],
  [/valid Date/, () => client.read("s", { fromTime: new Date("yesterday") })],
  [/not both/, () => client.read("s", { from: 0, fromTime: new Date() })],
  [/cannot have "direction"/, () => client.scan("s", { direction: "backward" } as never).next()],
  [/not both/, () => client.follow("s", { from: 0, after: "3" })],
  [/checkpoint as it was given/, () => client.follow("s", { after: "3@0" })],
  [/checkpoint as it was given/, () => client.follow("s", { after: `-1~${"a".repeat(32)}` })],
  [/checkpoint as it was given/, () => client.follow("s", { after: null as never })],
  [/from 1 to 10000, not 0/, () => client.erase("s", [])],
  [/a position must be/, () => client.erase("s", [-1])],
  [/group's name/, () => client.joinGroup("a/b", {}, String)],
  [/options must be an object/, () => client.joinGroup("g", String as never, undefined as never)],
];

for (const [message, call] of CASES) {
  test(String(call), () => assert.rejects(Promise.resolve().then(call), { code: "malformed", message }));
}

test("an append far beyond the limit is refused unsent", () =>
  assert.rejects(client.append("s", [{ data: new Uint8Array(100 << 20) }]), { code: "too_large" }));
