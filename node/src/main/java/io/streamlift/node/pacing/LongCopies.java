package io.streamlift.node.pacing;

import io.streamlift.protocol.stream.StreamName;
import java.util.LinkedHashMap;
import java.util.Map;

/** The long copies that one shard has under way, other than repairs, and what is left of them. */
final class LongCopies {
    /** A copy that has not asked for more so long after its last grant has ended, or is held up by something other than the pace. */
    private static final long GRANT_NANOS = 1_000_000_000;

    /** The bytes that are left: of all the copies, of the {@linkplain Pacer.Copy#isBusyGiant busy giants}, and of those with a deadline. */
    record Left(double bytes, double busyBytes, double dueBytes) {}

    private record Key(StreamName stream, int node) {}

    private record Open(Pacer.Copy copy, long leftBytes, boolean waits, long grantedNanos) {}

    private final Map<Key, Open> copies = new LinkedHashMap<>();

    void waits(Pacer.Copy copy) {
        copies.put(keyOf(copy), new Open(copy, copy.leftBytes(), true, 0));
    }

    void granted(Pacer.Copy copy, long bytes, long nowNanos) {
        copies.replace(keyOf(copy), new Open(copy, copy.leftBytes() - bytes, false, nowNanos));
    }

    void remove(Pacer.Copy copy) {
        copies.remove(keyOf(copy));
    }

    Left left(long nowNanos) {
        copies.values().removeIf(open -> !open.waits() && nowNanos - open.grantedNanos() > GRANT_NANOS);
        long bytes = 0;
        long busyBytes = 0;
        long dueBytes = 0;
        for (Open open : copies.values()) {
            bytes += open.leftBytes();
            busyBytes += open.copy().isBusyGiant() ? open.leftBytes() : 0;
            dueBytes += open.copy().due() ? open.leftBytes() : 0;
        }
        return new Left((double) bytes, (double) busyBytes, (double) dueBytes);
    }

    private static Key keyOf(Pacer.Copy copy) {
        return new Key(copy.stream(), copy.node());
    }
}
