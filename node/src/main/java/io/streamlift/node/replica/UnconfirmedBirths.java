package io.streamlift.node.replica;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.protocol.stream.StreamName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The streams that got events while the age clock held time that no other machine had confirmed. If the clock gives that
 * time up, their births lie in its future, and they would expire late by an outage from before they were stored.
 */
final class UnconfirmedBirths {
    /** An append needs another machine, so the clock is confirmed within a heartbeat of the first. Any beyond these expire late. */
    private static final int MAX_STREAMS = 20_000;

    private final AgeClock clock;
    private final Set<StreamName> streams = new LinkedHashSet<>();
    private long givenUpMillis;

    UnconfirmedBirths(AgeClock clock) {
        this.clock = clock;
    }

    void stored(StreamName stream, long nowMillis) {
        if (!clock.isConfirmed(nowMillis) && streams.size() < MAX_STREAMS) {
            streams.add(stream);
        }
    }

    /** The streams whose events must be dated again now. */
    List<StreamName> takeDue() {
        boolean confirmed = clock.isConfirmed(clock.now());
        long givenUp = clock.givenUpMillis();
        List<StreamName> due = givenUp == givenUpMillis ? List.of() : List.copyOf(streams);
        givenUpMillis = givenUp;
        if (confirmed) {
            streams.clear();
        }
        return due;
    }
}
