package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.StreamLog;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Which events have won a stream's sealed positions, for the few that conditional appends have lately lost. All the racers that waited out
 * an outage expect the same position. If each read it from the disk, they would have every other stream's reads refused.
 */
final class RaceWinners {
    private static final int MOST_POSITIONS = 16;

    private record Waiter(Call call, Runnable then) {}

    /** One position. Its id never changes, since it is committed. */
    static final class Winner {
        private final List<Waiter> waiting = new ArrayList<>(0);
        private @Nullable Call reader;
        private boolean wasRead;

        /** False also if only a stand-in for an expired event is stored there. */
        private boolean known;

        private long idHigh;
        private long idLow;

        /** Whether it is known not to be the first of these events. */
        boolean hasBeaten(EventBlock events) {
            return known && (idHigh != events.idHigh(0) || idLow != events.idLow(0));
        }

        /**
         * If another call is reading the position, has this one wait for that, and returns true. Otherwise this one must read it.
         * A reader may end without its event, so one that waits keeps its own deadline.
         */
        boolean joinsReader(Call call, Runnable then) {
            if (wasRead) {
                return false;
            }
            if (reader == null || reader.isAnswered()) {
                reader = call;
                waiting.removeIf(waiter -> waiter.call.isAnswered());
                return false;
            }
            call.keepDeadline(Call.DEADLINE_MILLIS);
            waiting.add(new Waiter(call, then));
            return true;
        }

        void read(EventBlock stored) {
            reader = null;
            wasRead = true;
            known = !stored.isExpiredStandIn(0);
            idHigh = stored.idHigh(0);
            idLow = stored.idLow(0);
            List<Waiter> woken = List.copyOf(waiting);
            waiting.clear();
            woken.stream().filter(waiter -> !waiter.call.isAnswered()).forEach(waiter -> waiter.then.run());
        }
    }

    final StreamLog log;
    private final SequencedMap<Long, Winner> byPosition = new LinkedHashMap<>();

    RaceWinners(StreamLog log) {
        this.log = log;
    }

    Winner at(long position) {
        if (byPosition.size() == MOST_POSITIONS && !byPosition.containsKey(position)) {
            byPosition.pollFirstEntry();
        }
        return byPosition.computeIfAbsent(position, _ -> new Winner());
    }
}
