package io.streamlift.node.log;

import io.streamlift.protocol.cluster.StreamRecord;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Lets equal values be one object. Nearly all replicas have one of a few records and ballots; shared, these take no
 * memory for each replica and are always in the processor's cache.
 *
 * <p>Any thread may call. The values are immutable, so a race costs only a missed chance to share.
 */
final class Interner<T> {
    static final Interner<Ballot> BALLOTS = new Interner<>();
    static final Interner<StreamRecord> RECORDS = new Interner<>();

    private static final int BITS = 12;

    private final AtomicReferenceArray<T> recent = new AtomicReferenceArray<>(1 << BITS);

    T of(T value) {
        int slot = (value.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - BITS);
        T known = recent.getAcquire(slot);
        if (value.equals(known)) {
            return known;
        }
        recent.setRelease(slot, value);
        return value;
    }
}
