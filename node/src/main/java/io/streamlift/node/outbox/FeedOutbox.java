package io.streamlift.node.outbox;

import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** The streams of one loop that have news for the feed's collector. One that finds it full is left to the sweep. */
public final class FeedOutbox {
    /** A generous guess at what a name takes here. */
    private static final int BYTES_PER_STREAM = 256;

    private static final int MIN_STREAMS = 64;
    private static final int MAX_STREAMS = 100_000;

    private final Membership membership;
    private final long capacity;
    private final LinkedHashSet<StreamName> streams = new LinkedHashSet<>();

    public FeedOutbox(Membership membership, long limitBytes) {
        this.membership = membership;
        capacity = Math.clamp(limitBytes / BYTES_PER_STREAM, MIN_STREAMS, MAX_STREAMS);
    }

    public void offer(StreamName stream) {
        if (membership.feed().announces(stream) && streams.size() < capacity) {
            streams.add(stream);
        }
    }

    /** Removes up to so many, the oldest first. */
    public List<StreamName> take(int most) {
        List<StreamName> taken = new ArrayList<>();
        while (taken.size() < most && !streams.isEmpty()) {
            taken.add(streams.removeFirst());
        }
        return taken;
    }

    public void clear() {
        streams.clear();
    }
}
