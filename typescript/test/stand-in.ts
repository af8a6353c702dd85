// A stand-in for a node that serves appends, reads and sets of tails, and can be made to fail as a real one does.
import type { ServerResponse } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { fakeNode } from "./helpers.js";

/** How long a node tries a stream that it cannot reach. */
const REFUSAL_MILLIS = 1_800;

const STORED = { first_position: 0, next_position: 1 };
const REFUSED = { error: "refused", message: "the stream is out of reach" };

interface Add {
  stream: string;
  key: string;
  after?: string;
}

export class StandIn {
  address = "";
  isFrozen = false;
  isReady = true;

  /** The status with which a balancer answers in its place, if one does. */
  proxyStatus: number | undefined;

  reaches: (stream: string) => boolean = () => true;

  /** Is awaited between a request's arrival and its answer. */
  onRequest: ((body: string) => Promise<void>) | undefined;

  /** Every tail that it has been asked for. */
  readonly added: Add[] = [];

  readonly sets = new Map<string, ServerResponse>();
  readonly #tails = new Map<string, { stream: string; set: ServerResponse }>();

  static async start(): Promise<StandIn> {
    const node = new StandIn();
    node.address = await fakeNode(
      (response, body, { url = "" }) => node.#answer(response, url, body),
      (response) => node.isFrozen || response.writeHead(node.isReady ? 200 : 503).end(),
    );
    return node;
  }

  isFollowed(stream: string): boolean {
    return [...this.#tails.values()].some((tail) => tail.stream === stream);
  }

  /** Sends the events at these positions to each tail of the stream, in one write. */
  deliver(stream: string, positions: readonly number[], data: string): void {
    const events = positions.map((position) => `id: ${position}\ndata: ${JSON.stringify({ position, data })}\n\n`);
    for (const [key, tail] of this.#tails) {
      if (tail.stream === stream) tail.set.write(notice("events", { key }) + events.join(""));
    }
  }

  async #answer(response: ServerResponse, url: string, body: string): Promise<void> {
    if (this.isFrozen) return;
    await this.onRequest?.(body);
    if (this.proxyStatus) response.writeHead(this.proxyStatus).end("<html>");
    else if (url === "/v1/batch") await this.#answerBatch(response, body);
    else if (url.startsWith("/v1/tails?")) this.#openSet(response);
    else if (url.startsWith("/v1/tails/")) this.#steer(response, url.slice("/v1/tails/".length), body);
    else if (await this.#tries(url.split("/")[3] ?? "")) response.end(JSON.stringify({ ...STORED, events: [] }));
    else response.writeHead(503).end(JSON.stringify(REFUSED));
  }

  async #tries(stream: string): Promise<boolean> {
    return this.reaches(stream) || (await sleep(REFUSAL_MILLIS, false, { ref: false }));
  }

  async #answerBatch(response: ServerResponse, body: string): Promise<void> {
    response.writeHead(200, { "content-type": "application/x-ndjson" });
    await Promise.all(
      (JSON.parse(body) as { appends: { stream: string }[] }).appends.map(async ({ stream }, index) => {
        response.write(`${JSON.stringify({ index, ...((await this.#tries(stream)) ? STORED : REFUSED) })}\n`);
      }),
    );
    response.end();
  }

  #openSet(response: ServerResponse): void {
    const id = crypto.randomUUID();
    this.sets.set(id, response);
    response.on("close", () => this.sets.delete(id));
    response.writeHead(200, { "content-type": "text/event-stream" }).write(notice("tails", { id }));
  }

  #steer(response: ServerResponse, id: string, body: string): void {
    const set = this.sets.get(id);
    const { add = [], drop = [] } = JSON.parse(body) as { add?: Add[]; drop?: string[] };
    for (const key of drop) this.#tails.delete(key);
    this.added.push(...add);
    for (const { stream, key, after = "-1" } of add) {
      void this.#tries(stream).then((isServed) => {
        if (isServed && set) this.#tails.set(key, { stream, set });
        set?.write(isServed ? `id: ${after}\n${notice("open", { key })}` : notice("failed", { key, ...REFUSED }));
      });
    }
    response.end('{"tails":0}');
  }
}

const notice = (event: string, data: object) => `event: ${event}\ndata: ${JSON.stringify(data)}\n\n`;
