package io.streamlift.node.memory;

/**
 * What memory may be wanted for, and up to which watermarks it is granted, in sixteenths of {@link CoreMemory}'s capacity. The order in
 * which claims are refused keeps each from starving those that are needed more. What stays resident stops below the watermark of reads,
 * so it alone never holds up a read, an append or replication.
 */
public enum Claim {
    /** Keeping replicas that nobody uses. Beyond this they are evicted. */
    IDLE_REPLICAS(9, 14),
    SUBSCRIPTIONS(10, 16),
    IDS(12, 16),
    /** Loading a replica, or its ids. It is evicted again once it is idle. */
    LOADS(16, 16),
    /** Putting off a seal until it takes in more changes, or keeping a piece of history for a second reader. */
    SAVING_WORK(16, 13),
    /** Each kind of read goes on beyond this, one at a time. */
    READS(16, 14),
    REQUESTS(16, 15),
    /** Events that peers have sent. */
    REPLICATION(16, 16);

    final int residentSixteenths;
    final int totalSixteenths;

    Claim(int residentSixteenths, int totalSixteenths) {
        this.residentSixteenths = residentSixteenths;
        this.totalSixteenths = totalSixteenths;
    }
}
