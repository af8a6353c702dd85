// Single attempts over HTTP, and what each failure says about its effect.
import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import type { TLSSocket } from "node:tls";
import { closed, errorOf, malformed, StreamliftError, type WireError } from "./errors.js";
import { allow } from "./input.js";
import { type Health, Nodes, type Prober } from "./nodes.js";
import type { ClientOptions } from "./types.js";

/** A node closes a connection that has been idle for a minute. */
const IDLE_MILLIS = 30_000;

/** A body gets time as if it went at this rate, so that a slow link is not taken for a dead node. */
const SLOW_LINK_BYTES_PER_MILLI = 250;

/** A request also gets time for the other bodies that share its link, up to this many bytes. */
const MOST_BYTES_AHEAD = 4 << 20;

/** An answer that has begun shares the link with others, and TCP can take this long to repair its losses. */
const STALLED_ANSWER_MILLIS = 10_000;

/** A node waits this long for a worker's item. */
const MOST_EXCUSED_MILLIS = 60_000;

const PROBE_PATH = "/readyz";
const PROBE_PATIENCE_MILLIS = 3_000;

export interface Request {
  method: string;
  path: string;
  body?: string | undefined;
  headers?: Record<string, string>;
  /** The stream that it is about, if that is only one. */
  stream?: string | undefined;
  /** A field that a node's answer always has, and a stranger's would lack. */
  answerHas: string;
  /** For how long a node may be silent. */
  patienceMillis: number;
  /** An append's JSON as an item of a batch, if it is small enough to travel in one. */
  inBatch?: string | undefined;
  /** May take part of an answer, change the body to ask for the rest, and give the refusal that makes another attempt necessary. */
  review?: (answer: object) => Failure | undefined;
  /** Whether its patience stands still while this thread is busy, as it is while a handler blocks it. */
  excusesOwnWork?: boolean;
}

export class Failure {
  constructor(
    readonly error: StreamliftError,
    /** Whether the attempt may have taken effect. */
    readonly inDoubt = false,
    /** Whether no node has answered, so that other calls would fare no better at that address. */
    readonly unanswered = false,
  ) {}
}

/** An attempt that its caller's deadline has ended. That says little about the node. */
export const overdue = (inDoubt: boolean) =>
  new Failure(new StreamliftError("refused", "the deadline passed before a node answered"), inDoubt);

/** A question that was taken back, to make room for other calls. */
export const WITHDRAWN = new Failure(new StreamliftError("refused", "no node answered while other calls were waiting"));

/** Ends a request. A reason means that the node has failed it. Otherwise the function is told whether the request had left. */
export type Abort = (why: string | ((sent: boolean) => Failure)) => void;

export class Transport implements Prober {
  readonly nodes: Nodes;
  isClosed = false;

  /** By `performance.now`, when a node's last `Retry-After` ends. A limit holds for all of a token's requests. */
  limitedUntil = 0;

  readonly #headers: Record<string, string> = { "content-type": "application/json" };
  readonly #credentials: Pick<ClientOptions, "token" | "ca">;
  readonly #plain: http.Agent;
  readonly #secured: https.Agent;
  readonly #open = new Map<Abort, URL>();
  #bodyBytes = 0;

  constructor({ nodes, inOrder, token, ca }: ClientOptions) {
    allow("boolean", inOrder, "inOrder");
    this.nodes = new Nodes(nodes, inOrder ?? false, this);
    if (token !== undefined) {
      if (typeof token !== "string" || !/^\s*[!-~]+\s*$/.test(token)) {
        throw malformed("token must be the one word that `streamlift token create` printed");
      }
      this.#headers.authorization = `Bearer ${token.trim()}`;
    }
    const pem = ca instanceof Uint8Array ? new TextDecoder().decode(ca) : ca;
    if (pem !== undefined && (typeof pem !== "string" || !pem.includes("-----BEGIN CERTIFICATE-----"))) {
      throw malformed("ca must be the content of ca.pem, and not its path");
    }
    if (pem !== undefined && this.nodes.all.some((node) => node.protocol !== "https:")) {
      throw malformed("with ca, each node's address must begin with https://");
    }
    this.#credentials = { token, ca: pem };
    const pool = { keepAlive: true, timeout: IDLE_MILLIS, maxFreeSockets: Infinity };
    this.#plain = new http.Agent(pool);
    this.#secured = new https.Agent({ ...pool, ca: pem });
  }

  /**
   * Gives the answer's JSON if its status is 200. `due` is a time of `performance.now`. Until the answer begins, the request is in
   * `unanswered`, with the time at which it was made.
   */
  send(node: URL, request: Request, due = Infinity, unanswered?: Map<Abort, number>): Promise<object | Failure> {
    return new Promise((resolve) => {
      const now = performance.now();
      let patienceMillis = this.patienceFor(request);
      let silentSince = now;
      let timer: NodeJS.Timeout | undefined;
      const finish = (outcome: object | Failure) => {
        clearTimeout(timer);
        unanswered?.delete(abort);
        resolve(outcome);
      };
      const abort = this.begin(node, request, finish, (response) => {
        const parts: Buffer[] = [];
        unanswered?.delete(abort);
        response.on("data", (part: Buffer) => {
          parts.push(part);
          silentSince = performance.now();
          if (parts.length > 1) patienceMillis = Math.max(patienceMillis, STALLED_ANSWER_MILLIS);
        });
        response.on("end", () => {
          const json = response.statusCode === 200 ? parseObject(parts) : {};
          finish(request.answerHas in json ? json : this.#failureOf(node, response, parts));
        });
      });
      const atStart = request.excusesOwnWork ? performance.eventLoopUtilization() : undefined;
      const expire = (time = performance.now()) => {
        const busyMillis = atStart ? performance.eventLoopUtilization(atStart).active : 0;
        const silentUntil = silentSince + patienceMillis + Math.min(busyMillis, MOST_EXCUSED_MILLIS);
        if (time >= due) abort(overdue);
        else if (time >= silentUntil) abort(`no answer within ${patienceMillis} ms`);
        else timer = setTimeout(expire, Math.ceil(Math.min(due - time, silentUntil - time)));
      };
      unanswered?.set(abort, now);
      expire(now);
    });
  }

  /** For how long a node may be silent, if the request were sent now. The system takes a body at once, and does not show it leave. */
  patienceFor({ body = "", patienceMillis }: Pick<Request, "body" | "patienceMillis">): number {
    const bytes = 2 * body.length + Math.min(this.#bodyBytes, MOST_BYTES_AHEAD);
    return patienceMillis + 100 * Math.floor(bytes / SLOW_LINK_BYTES_PER_MILLI / 100);
  }

  /** The options of another transport, for that node alone. */
  accessTo(node: URL): ClientOptions {
    return { nodes: [node.href], ...this.#credentials };
  }

  probe(node: URL): Promise<Health> {
    if (this.isClosed) return Promise.resolve("unreachable");
    return new Promise<Health>((resolve) => {
      const finish = (health: Health) => {
        clearTimeout(timer);
        resolve(health);
      };
      const abort = this.begin(
        node,
        { method: "GET", path: PROBE_PATH },
        () => finish("unreachable"),
        // A proxy need not pass this path on.
        (response) => response.resume().on("end", () => finish((response.statusCode ?? 0) < 500 ? "ready" : "unready")),
      );
      const timer = setTimeout(abort, PROBE_PATIENCE_MILLIS, "no answer in time");
    });
  }

  breakOff(node: URL, reason: string): void {
    for (const [abort, at] of this.#open) if (at === node) abort(reason);
  }

  /** Sends a request. `failed` may be called more than once. */
  begin(
    node: URL,
    { method, path, body, headers }: Pick<Request, "method" | "path" | "body" | "headers">,
    failed: (failure: Failure) => void,
    answered: (response: http.IncomingMessage) => void,
  ): Abort {
    const secured = node.protocol === "https:";
    const request = (secured ? https : http).request({
      host: node.hostname.replace(/^\[|]$/g, ""),
      port: node.port,
      method,
      path: node.pathname.replace(/\/$/, "") + path,
      headers: headers ? { ...this.#headers, ...headers } : this.#headers,
      agent: secured ? this.#secured : this.#plain,
    });
    // Not a byte leaves before the connection stands.
    let sent = false;
    const fail = (error: NodeJS.ErrnoException) => {
      failed(new Failure(this.isClosed ? closed() : brokenAt(node, error, request.socket), sent, true));
    };
    request.on("socket", (socket) => {
      sent = request.reusedSocket || !socket.connecting;
      if (!sent) socket.once(secured ? "secureConnect" : "connect", () => (sent = true));
    });
    const abort: Abort = (why) => {
      if (typeof why === "string") fail(new Error(why));
      else failed(why(sent));
      request.destroy();
    };
    const heard = () => this.nodes.heard(node);
    request.on("error", fail);
    request.on("response", (response) => {
      heard();
      answered(response.on("error", fail).on("data", heard));
    });
    request.on("close", () => {
      this.#open.delete(abort);
      this.#bodyBytes -= body?.length ?? 0;
    });
    this.#open.set(abort, node);
    this.#bodyBytes += body?.length ?? 0;
    if (path !== PROBE_PATH) this.nodes.asked(node);
    request.end(body);
    return abort;
  }

  /** Reads an answer that is not the one that was wanted. */
  readFailure(node: URL, response: http.IncomingMessage, failed: (failure: Failure) => void): void {
    const parts: Buffer[] = [];
    response.on("data", (part: Buffer) => parts.push(part));
    response.on("end", () => failed(this.#failureOf(node, response, parts)));
  }

  /** Of an error that a node has written. */
  failureFrom(wire: WireError, retryAfterMillis: number): Failure {
    const error = errorOf(wire, retryAfterMillis);
    if (error.code === "rate_limited")
      this.limitedUntil = Math.max(this.limitedUntil, performance.now() + retryAfterMillis);
    return new Failure(error, error.code === "unknown");
  }

  #failureOf(node: URL, response: http.IncomingMessage, parts: Buffer[]): Failure {
    const status = response.statusCode ?? 0;
    const json = parseObject(parts);
    const retryAfterMillis = retryAfterOf(response.headers["retry-after"]);
    if (status === 429) {
      const message = "message" in json ? String(json.message) : `${node.origin} answered 429`;
      return this.failureFrom({ error: "rate_limited", message }, retryAfterMillis);
    }
    if (status !== 200 && "error" in json && typeof json.error === "string") {
      const failure = this.failureFrom(json as WireError, retryAfterMillis);
      if (status < 500 || failure.inDoubt || failure.error.code === "refused") return failure;
    }
    // A proxy may have passed the request on before it failed.
    const code = status >= 500 || status === 408 ? "refused" : status === 413 ? "too_large" : "misconfigured";
    const error = new StreamliftError(code, `${node.origin} answered ${status}, and not as a Streamlift node does`);
    return new Failure(error, status >= 500 || status < 300, true);
  }

  close(): void {
    this.isClosed = true;
    this.#plain.destroy();
    this.#secured.destroy();
  }
}

function brokenAt(node: URL, cause: NodeJS.ErrnoException, socket: Socket | null): StreamliftError {
  const misconfigured = (problem: string) =>
    new StreamliftError("misconfigured", `${node.origin} ${problem}`, { cause });
  if ((socket as Partial<TLSSocket> | null)?.authorizationError) {
    return misconfigured(
      `is not trusted: ${cause.message}. Give the cluster's ca.pem as ca, and a name in its certificate`,
    );
  }
  if (cause.code === "EPROTO") return misconfigured("does not speak TLS; try http://");
  if (cause.code?.startsWith("HPE_"))
    return misconfigured("does not speak HTTP; give a node's HTTP port, and https:// if it is secured");
  const hungUpInTheClear = node.protocol === "http:" && cause.code === "ECONNRESET" && socket?.bytesRead === 0;
  const hint = hungUpInTheClear ? "; if the cluster is secured, use https://" : "";
  return new StreamliftError("refused", `${node.origin}: ${cause.message || String(cause.code)}${hint}`, { cause });
}

function parseObject(parts: Buffer[]): object {
  try {
    return Object(JSON.parse(Buffer.concat(parts).toString())) as object;
  } catch {
    return {};
  }
}

/** The header has seconds or a date. */
function retryAfterOf(header = ""): number {
  const millis = /^\d+$/.test(header) ? 1_000 * Number(header) : Date.parse(header) - Date.now();
  return millis >= 0 ? millis : 1_000;
}
