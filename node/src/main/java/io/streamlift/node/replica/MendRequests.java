package io.streamlift.node.replica;

import io.streamlift.protocol.stream.StreamName;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The damaged positions that a shard has asked its peers for. Every reader of a damaged chunk would otherwise have each peer
 * send all of it, and every answer would be stored.
 */
final class MendRequests {
    private static final long REPEAT_MILLIS = 250;
    private static final int MAX_OPEN = 4096;

    /** A request keeps its place for this long, so that a flood of others cannot make every answer come too late. */
    private static final long KEEP_MILLIS = 5_000;

    private record Damage(StreamName stream, long position) {}

    private final LongSupplier clock;

    /** When each was last asked for, oldest first. */
    private final LinkedHashMap<Damage, Long> askedMillis = new LinkedHashMap<>();

    /** An answered request keeps its time, since reads go on failing until the answer has been stored. */
    private final Set<Damage> unanswered = new HashSet<>();

    MendRequests(LongSupplier clock) {
        this.clock = clock;
    }

    /** Opens or repeats a request, unless it is too soon for that. Says whether to send it. */
    boolean open(StreamName stream, long position) {
        long now = clock.getAsLong();
        var damage = new Damage(stream, position);
        Long last = askedMillis.get(damage);
        if (last != null && now - last < REPEAT_MILLIS) {
            return false;
        }
        if (last == null && askedMillis.size() == MAX_OPEN) {
            if (now - askedMillis.firstEntry().getValue() < KEEP_MILLIS) {
                return false;
            }
            unanswered.remove(askedMillis.pollFirstEntry().getKey());
        }
        askedMillis.putLast(damage, now);
        unanswered.add(damage);
        return true;
    }

    /** Closes the requests that a range answers, and says whether there were any. */
    boolean close(StreamName stream, long from, long toExclusive) {
        return unanswered.removeIf(damage -> damage.position() >= from
                && damage.position() < toExclusive
                && damage.stream().equals(stream));
    }
}
