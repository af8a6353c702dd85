package io.streamlift.node.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Tells {@link CoreMemory} what one shard holds. Holders are asked for their sizes, so there is no release that one could forget. */
public final class ShardMemory {
    /** Smaller changes are not reported, so that loops seldom write to the counters that they share. */
    private static final int GRAIN_BYTES = 32 << 10;

    private final CoreMemory node;
    private final List<Meter> meters = new ArrayList<>();

    public ShardMemory(CoreMemory node) {
        this.node = node;
    }

    /** For what may stay for as long as callers like: replicas, ids and subscriptions. */
    public Meter meterResident(LongSupplier bytes) {
        return add(new Meter(node.residentBytes, bytes));
    }

    /** For what goes by itself once the disk or a peer has answered, or a deadline has passed. */
    public Meter meterTransient(LongSupplier bytes) {
        return add(new Meter(node.transientBytes, bytes));
    }

    /** Must be called regularly, since a holder reports by itself only when it wants more. */
    public void report() {
        for (Meter meter : meters) {
            meter.report();
        }
    }

    public long heldBytes() {
        return meters.stream().mapToLong(meter -> meter.bytes.getAsLong()).sum();
    }

    private Meter add(Meter meter) {
        meters.add(meter);
        return meter;
    }

    /** One holder's part. */
    public final class Meter {
        private final AtomicLong sum;
        private final LongSupplier bytes;
        private long reportedBytes;

        private Meter(AtomicLong sum, LongSupplier bytes) {
            this.sum = sum;
            this.bytes = bytes;
        }

        /** Counts all that this holder has taken so far. */
        public boolean hasRoomFor(Claim claim) {
            report();
            return node.hasRoomFor(claim);
        }

        private void report() {
            long change = bytes.getAsLong() - reportedBytes;
            if (Math.abs(change) >= GRAIN_BYTES) {
                sum.addAndGet(change);
                reportedBytes += change;
            }
        }
    }
}
