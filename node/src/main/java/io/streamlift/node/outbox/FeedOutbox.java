package io.streamlift.node.outbox;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one loop that have news for the feed's collector, until it confirms that news. One that finds the outbox full, or is not
 * confirmed in time, is left to the sweep.
 */
public final class FeedOutbox {
    /** A generous guess at what a name takes here. */
    private static final int BYTES_PER_STREAM = 256;

    private static final int MIN_STREAMS = 64;
    private static final int MAX_STREAMS = 100_000;

    /** The next collection confirms a notice, unless that has been lost. */
    private static final long CONFIRMATION_MILLIS = 2_000;

    /** As in {@link Response.FeedLag}. */
    public record Ages(long offeredMillis, long droppedMillis) {}

    private static final class Taken {
        final long sinceMillis;
        final long takenMillis;

        @Nullable
        Notice notice;

        Taken(long sinceMillis, long takenMillis) {
            this.sinceMillis = sinceMillis;
            this.takenMillis = takenMillis;
        }
    }

    private final Membership membership;
    private final long capacity;

    /** For each, a moment before its news came. Both maps have the oldest first. */
    private final LinkedHashMap<StreamName, Long> streams = new LinkedHashMap<>();

    private final LinkedHashMap<StreamName, Taken> unconfirmed = new LinkedHashMap<>();

    /** That of the last collection. It is boxed once, so that a commit reads no clock and allocates no number. */
    private Long collectedMillis;

    private long droppedMillis;
    private boolean hasOverflowed;

    public FeedOutbox(Membership membership, long limitBytes, long nowMillis) {
        this.membership = membership;
        capacity = Math.clamp(limitBytes / BYTES_PER_STREAM, MIN_STREAMS, MAX_STREAMS);
        collectedMillis = nowMillis;
        droppedMillis = nowMillis;
    }

    public void offer(StreamName stream) {
        if (!membership.feed().announces(stream)) {
            return;
        }
        if (streams.size() < capacity) {
            streams.putIfAbsent(stream, collectedMillis);
        } else {
            hasOverflowed |= !streams.containsKey(stream);
        }
    }

    /** Takes up to so many, the oldest first. */
    public List<StreamName> take(int most, long nowMillis) {
        noteDrops(nowMillis);
        collectedMillis = nowMillis;
        List<StreamName> taken = new ArrayList<>();
        while (taken.size() < most && !streams.isEmpty()) {
            Map.Entry<StreamName, Long> first = streams.pollFirstEntry();
            // The new notice will cover an earlier one, which keeps its place and its age.
            unconfirmed.computeIfAbsent(first.getKey(), _ -> new Taken(first.getValue(), nowMillis)).notice = null;
            taken.add(first.getKey());
        }
        return taken;
    }

    /** Notes the notice that has been made for a stream that was taken. */
    public void offered(Notice notice) {
        Taken taken = unconfirmed.get(notice.stream());
        if (taken != null) {
            taken.notice = notice;
        }
    }

    /** Notes a notice that its partition has stored. It may be another node's. */
    public void confirmed(Notice stored) {
        Taken taken = unconfirmed.get(stored.stream());
        Notice own = taken == null ? null : taken.notice;
        if (own != null
                && stored.recoveryEpoch() == own.recoveryEpoch()
                && stored.toExclusive() >= own.toExclusive()
                && stored.firstKept() >= own.firstKept()) {
            unconfirmed.remove(stored.stream());
        }
    }

    public Ages ages(long nowMillis) {
        noteDrops(nowMillis);
        long oldestMillis = Math.min(
                streams.isEmpty() ? nowMillis : streams.firstEntry().getValue(),
                unconfirmed.isEmpty() ? nowMillis : unconfirmed.firstEntry().getValue().sinceMillis);
        return new Ages(nowMillis - oldestMillis, nowMillis - droppedMillis);
    }

    public void clear() {
        streams.clear();
        unconfirmed.clear();
    }

    private void noteDrops(long nowMillis) {
        while (!unconfirmed.isEmpty()
                && nowMillis - unconfirmed.firstEntry().getValue().takenMillis > CONFIRMATION_MILLIS) {
            unconfirmed.pollFirstEntry();
            droppedMillis = nowMillis;
        }
        if (hasOverflowed) {
            hasOverflowed = false;
            droppedMillis = nowMillis;
        }
    }
}
