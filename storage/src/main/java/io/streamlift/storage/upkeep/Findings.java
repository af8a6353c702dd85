package io.streamlift.storage.upkeep;

import static java.util.Objects.requireNonNull;

import io.streamlift.storage.DamagedRange;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.task.Lane;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Damaged chunks that a scrub or a merge has come across. Each is reported until it is mended or deleted. */
final class Findings {
    private static final Logger LOG = LoggerFactory.getLogger(Findings.class);

    /** The scrub waits while so many are new. */
    private static final int MAX_NEW = 1024;

    /** So many that no peer has mended at once are reported again and again. Any more wait for the next scrub. */
    private static final int MAX_LASTING = 1024;

    private static final long SPACING_MILLIS = 10;
    private static final long FIRST_RETRY_MILLIS = 1_000;

    private final History history;
    private final Lane lane;
    private final long longestRetryMillis;
    private final Set<DamagedRange> open = new HashSet<>();
    private final Set<DamagedRange> lasting = new HashSet<>();
    private @Nullable Consumer<DamagedRange> listener;

    Findings(SealedStore store, Lane lane, long longestRetryMillis) {
        this.history = new History(store);
        this.lane = lane;
        this.longestRetryMillis = longestRetryMillis;
    }

    void reportTo(Consumer<DamagedRange> listener) {
        this.listener = listener;
    }

    boolean isFull() {
        return open.size() - lasting.size() >= MAX_NEW;
    }

    void add(Entry chunk) {
        DamagedRange range = new DamagedRange(chunk.stream(), chunk.first(), chunk.end());
        if (listener != null && open.add(range)) {
            LOG.warn(
                    "The history of {} is damaged from {} up to {}", range.stream(), range.from(), range.toExclusive());
            lane.after(SPACING_MILLIS * (open.size() - lasting.size()), () -> report(range, range, FIRST_RETRY_MILLIS));
        }
    }

    /** A peer may mend a range in several parts, so the pause grows only while nothing changes. */
    private void report(DamagedRange found, DamagedRange before, long pauseMillis) {
        DamagedRange left = history.stillDamaged(before);
        if (left == null) {
            open.remove(found);
            lasting.remove(found);
            return;
        }
        requireNonNull(listener).accept(left);
        long pause = left.equals(before) ? pauseMillis : FIRST_RETRY_MILLIS;
        if (pause > FIRST_RETRY_MILLIS && !lasting.contains(found)) {
            if (lasting.size() == MAX_LASTING) {
                open.remove(found);
                return;
            }
            lasting.add(found);
        }
        lane.after(pause, () -> report(found, left, Math.min(2 * pause, longestRetryMillis)));
    }
}
