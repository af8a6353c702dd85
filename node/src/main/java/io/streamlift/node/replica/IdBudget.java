package io.streamlift.node.replica;

import io.streamlift.node.host.NodeSettings;
import io.streamlift.node.memory.Claim;
import io.streamlift.node.memory.CoreMemory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that a node's streams may use for their recent event ids. All shards share it, from their own threads.
 *
 * <p>It is divided by a dynamic threshold, as a switch divides its buffer among ports: a stream may grow only while it
 * holds less than is still free. So one stream stops at half, and the largest streams are always the first to be refused.
 */
public final class IdBudget {
    /** Up to this much counts as part of the replica. It is never refused, and goes when the replica is evicted. */
    public static final int EXEMPT_BYTES = 1536;

    private static final long MIN_LIMIT_BYTES = 4 << 20;
    private static final long MAX_VERBATIM_BYTES = 256 << 10;

    private final CoreMemory memory;
    private final long limitBytes;
    private final long verbatimBytes;
    private final int printBits;
    private final int manyIds;
    private final AtomicLong usedBytes = new AtomicLong();

    /** The part of that which followers hold, in case they lead next. */
    private final AtomicLong earlyBytes = new AtomicLong();

    public IdBudget(CoreMemory memory, long nodeMemoryBytes) {
        this(memory, nodeMemoryBytes, Long.SIZE, NodeSettings.DEFAULT_MANY_IDS);
    }

    public IdBudget(CoreMemory memory, long nodeMemoryBytes, int printBits, int manyIds) {
        this.manyIds = manyIds;
        this.printBits = printBits;
        this.memory = memory;
        limitBytes = Math.max(MIN_LIMIT_BYTES, nodeMemoryBytes / 2);
        verbatimBytes = Math.min(MAX_VERBATIM_BYTES, nodeMemoryBytes / 256);
    }

    /** The most bits that the fingerprint of an id may have. */
    public int printBits() {
        return printBits;
    }

    /** From so many recent ids on, a stream's heir gathers them before it takes over, and its last leader keeps them. */
    public int manyIds() {
        return manyIds;
    }

    /**
     * Whether a stream whose ids take this much may have another append. Others cannot take the first half of the budget. What followers
     * hold does not count, since they soon give it up when the budget is tight, or else lead.
     */
    public boolean mayGrow(long sizeBytes) {
        return sizeBytes <= EXEMPT_BYTES
                || (sizeBytes < freeBytes() + earlyBytes.get() && (!isTight() || memory.hasRoomFor(Claim.IDS)));
    }

    /** Whether it may go on loading. That is allowed more, since a new leader must hold all that the last one did. */
    public boolean mayLoad(long sizeBytes) {
        return sizeBytes <= EXEMPT_BYTES || (sizeBytes < 4 * freeBytes() && memory.hasRoomFor(Claim.LOADS));
    }

    /**
     * The size up to which a stream remembers every id of a large append. No retry needs those, so they are kept out of
     * the second half of the budget, where they would have other streams refused.
     */
    public long verbatimBytes() {
        return Math.min(verbatimBytes, (freeBytes() - limitBytes / 2) / 16);
    }

    /**
     * The most that one more filter of bulk appends may take. Filters only save reading, so they stop well short of
     * the half at which their own stream would be refused.
     */
    public long filterBytes() {
        return (freeBytes() - limitBytes / 8 * 5) / 4;
    }

    /** The same for ids that are being loaded, by a stream that holds so much already. It stays clear of {@link #mayGrow}. */
    public long spareFilterBytes(long sizeBytes) {
        return (freeBytes() - sizeBytes - limitBytes / 8) / 4;
    }

    /** Whether streams that are not in use should give up their ids, and read them again when they need them. */
    public boolean isTight() {
        return freeBytes() < limitBytes / 2;
    }

    /** Whether ids may be kept that no append needs yet. They stop short of what would have a stream refused, or remembered less exactly. */
    public boolean hasRoomToSpare() {
        return usedBytes.get() < limitBytes / 4;
    }

    void charge(long bytes) {
        usedBytes.addAndGet(bytes);
    }

    /** Notes a change in how much of what is charged is a follower's. */
    void countAsEarly(long bytes) {
        earlyBytes.addAndGet(bytes);
    }

    private long freeBytes() {
        return limitBytes - usedBytes.get();
    }
}
