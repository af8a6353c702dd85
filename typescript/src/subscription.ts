import { haveOneHistory } from "./checkpoints.js";
import type { Follower } from "./follower.js";
import type { TailConnection } from "./tail-connection.js";

export type Start = { from: number | "end" } | { after: string };

/** One tail at a node, and the followers that it serves, which are all at the same position. */
export class Subscription {
  followers: Set<Follower>;

  connection: TailConnection | undefined;

  /** Its name in the node's set, or 0 until it is first added. Each addition takes a new one, which is higher than all before. */
  key = 0;

  isOpen = false;

  /** The position of its next event, once it has opened. */
  next = -1;

  firstKept = 0;

  /** Runs while no node serves it. */
  patience: NodeJS.Timeout | undefined;

  /** Why a node last refused it. */
  problem: string | undefined;

  constructor(
    follower: Follower,
    readonly stream: string,
    /** Where it would begin if it were added now. */
    public start: Start,
  ) {
    this.followers = new Set([follower]);
  }

  /** Whether both will deliver the same events from now on. */
  meets(other: Subscription): boolean {
    return (
      other.next === this.next &&
      other !== this &&
      other.isOpen &&
      "after" in this.start &&
      "after" in other.start &&
      haveOneHistory(this.start.after, other.start.after)
    );
  }

  /** Takes over the followers of one that it meets. */
  absorb(other: Subscription): void {
    // Only one of the two may have heard of the last truncation yet.
    other.truncate(this.firstKept);
    if (other.followers.size > this.followers.size)
      [this.followers, other.followers] = [other.followers, this.followers];
    for (const follower of other.followers) this.followers.add(follower);
    other.followers.clear();
    if ("after" in other.start && other.start.after.includes("~")) this.start = other.start;
  }

  truncate(firstKept: number): void {
    if (firstKept <= this.firstKept) return;
    this.firstKept = firstKept;
    for (const follower of this.followers) follower.onTruncated(firstKept);
  }
}
