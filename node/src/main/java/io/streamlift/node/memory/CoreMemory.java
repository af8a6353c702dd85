package io.streamlift.node.memory;

import io.streamlift.protocol.Limits;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the sum of all that a node's shards hold within the node's memory. Every holder also has a bound of its own, which it may reach
 * while the others are quiet. Any thread may use this. See journal/bugs/core-exceeds-its-third.md.
 */
public final class CoreMemory {
    /**
     * What one loop can take beyond the watermarks, since holders ask only whether there is any room: the largest append as a request,
     * in a log and in a journal batch, and one read of each kind.
     */
    private static final long SPARE_BYTES_A_LOOP = 6L * Limits.MAX_APPEND_BYTES;

    /** With less, the largest append would not fit between the watermarks. */
    private static final long MIN_CAPACITY_BYTES = 10L * Limits.MAX_APPEND_BYTES;

    /** Replicas that have tails grow a little without asking, and never leave. If all of that counted, idle tails could stop a node. */
    private static final int MOST_RESIDENT_SIXTEENTHS = 13;

    final AtomicLong residentBytes = new AtomicLong();
    final AtomicLong transientBytes = new AtomicLong();
    private final long sixteenthBytes;

    /** It cannot keep to less than 80 MiB for each loop. */
    public CoreMemory(long memoryBytes, int loops) {
        long spareBytes = Math.min(loops * SPARE_BYTES_A_LOOP, memoryBytes / 10 * 3);
        sixteenthBytes = Math.max(MIN_CAPACITY_BYTES, memoryBytes - spareBytes) / 16;
    }

    public boolean hasRoomFor(Claim claim) {
        long resident = Math.min(residentBytes.get(), MOST_RESIDENT_SIXTEENTHS * sixteenthBytes);
        return resident <= claim.residentSixteenths * sixteenthBytes
                && resident + transientBytes.get() <= claim.totalSixteenths * sixteenthBytes;
    }
}
