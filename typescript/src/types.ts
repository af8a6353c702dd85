import type { StreamliftError } from "./errors.js";

export interface ClientOptions {
  /** The HTTP addresses of some nodes, or of a load balancer, such as `http://10.0.0.11:7401`. */
  nodes: readonly string[];
  /** Prefers the nodes in the order given. By default the order is random, so that many clients spread out. */
  inOrder?: boolean | undefined;
  /** For a secured cluster. */
  token?: string | undefined;
  /** The text of a secured cluster's `ca.pem`. */
  ca?: string | Uint8Array | undefined;
  /** For how long a call retries. It is 30,000 by default, and at most 90,000. */
  deadlineMillis?: number | undefined;
  /** For how long an open tail may be without a node before it ends as `refused`. It is the deadline by default, and may be `Infinity`. */
  tailPatienceMillis?: number | undefined;
  /** How many requests may be on their way at once. Others wait. It is 128 by default. */
  maxRequests?: number | undefined;
  /** Hears that the tails or a worker have lost their node. The client mends that itself, so this is only for a log. */
  onWarning?: ((message: string) => void) | undefined;
}

export interface CallOptions {
  /** Replaces the client's deadline. */
  deadlineMillis?: number | undefined;
}

export interface NewEvent {
  /** A UUID. The client makes one if there is none. */
  id?: string | undefined;
  type?: string | undefined;
  /** A `Uint8Array` is stored as it is, and anything else as `JSON.stringify` writes it, unless that would lose a part. */
  data: unknown;
  /** Like `data`, but `null` is the same as none. */
  metadata?: unknown;
}

/** The client does not check that the data is a `Data`. */
export interface StoredEvent<Data = unknown> {
  readonly position: number;
  readonly id: string;
  readonly type: string;
  readonly time: Date;
  /** Parsed JSON, or a `Uint8Array` if it is not JSON. It is undefined if the event has been erased, or is an erasure. */
  readonly data: Data | undefined;
  readonly metadata: unknown;
  /** Whether its data and metadata have been erased. */
  readonly erased: boolean;
  /** If this event records an erasure, the positions that it erased. */
  readonly erases: readonly number[] | undefined;
}

export interface AppendOptions extends CallOptions {
  /** The position that the first event must get, so 0 expects a stream that never had one. */
  expectedPosition?: number | undefined;
}

export interface Appended {
  firstPosition: number;
  nextPosition: number;
}

interface StartOptions extends CallOptions {
  /** The first position to give. By default that is the oldest, or going backward the newest. */
  from?: number | undefined;
  /** In place of `from`: the first event with this time or a later one, or going backward an earlier one. */
  fromTime?: Date | undefined;
  /** Gives the newest first. */
  backward?: boolean | undefined;
}

export interface ScanOptions extends StartOptions {
  /** How many events it reads at a time. It is 1,000 by default. */
  pageSize?: number | undefined;
}

export interface ReadOptions extends StartOptions {
  /** It is 1,000 by default. */
  limit?: number | undefined;
}

export interface HeadsOptions extends CallOptions {
  /** Also reads each stream's last event. */
  last?: boolean | undefined;
}

/** Where one stream ends, or why that is not known. A stream that does not exist has 0 for both positions. */
export type Head<Data = unknown> =
  | { stream: string; firstPosition: number; nextPosition: number; last?: StoredEvent<Data>; error?: undefined }
  | { stream: string; error: StreamliftError };

export interface ListOptions extends CallOptions {
  prefix?: string | undefined;
  /** The `after` of the previous page. */
  after?: string | undefined;
  /** It is 100 by default, and at most 1,000. */
  limit?: number | undefined;
}

export interface StreamPage {
  streams: string[];
  /** Undefined on the last page. Any page may be short or empty. */
  after: string | undefined;
}

export interface FollowOptions extends CallOptions {
  /** The first position to give, or `"end"` for only new events. It is 0 by default. */
  from?: number | "end" | undefined;
  /** In place of `from`: a checkpoint, or an event from a read, to go on after. */
  after?: string | StoredEvent | undefined;
  /** Closes the tail. Before that is open, the call fails as `closed`. */
  signal?: AbortSignal | undefined;
}

export type TailItem<Data = unknown> =
  | { readonly kind: "event"; readonly event: StoredEvent<Data>; readonly checkpoint: string }
  /** The events before `firstKept` have been deleted, and none of them follows. */
  | { readonly kind: "truncated"; readonly firstKept: number };

/** One stream's events, each once and in order. Leaving a `for await` loop closes it. */
export interface Tail<Data = unknown> extends AsyncIterableIterator<TailItem<Data>> {
  /** That of the last event which it has given, or before the first, of its start. */
  readonly checkpoint: string;
  /** Ends the loop over it. */
  close(): void;
}

export interface GroupOptions extends CallOptions {
  /** All workers of a group must give the same. By default it follows every stream. */
  prefix?: string | undefined;
  /** Where a new group begins: with the next append, which is the default, or with the oldest news that the feed keeps. */
  from?: "end" | "start" | undefined;
}

/** Any item may come more than once. */
export type FeedItem<Data = unknown> =
  | { readonly kind: "events"; readonly stream: string; readonly events: readonly StoredEvent<Data>[] }
  | { readonly kind: "truncated"; readonly stream: string; readonly firstKept: number }
  | { readonly kind: "deleted"; readonly stream: string }
  | { readonly kind: "skipped"; readonly stream: string; readonly from: number; readonly toExclusive: number }
  | { readonly kind: "recovered"; readonly stream: string; readonly epoch: number; readonly cut: number }
  | { readonly kind: "fell_behind"; readonly partition: number }
  | { readonly kind: "vouched"; readonly count: number };

/** An item counts as handled once the result has resolved. Items of different streams are handled side by side. */
export type FeedHandler<Data = unknown> = (item: FeedItem<Data>) => unknown;

export interface FeedWorker {
  /** Resolves once the worker has closed. Rejects with what the handler threw, or with an error that no retry can mend. */
  readonly ended: Promise<void>;
  /** Takes no more items. The worker ends once those that it has are handled and acknowledged. */
  close(): void;
}
