package io.streamlift.storage.upkeep;

import io.streamlift.storage.DamagedRange;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The tables with a chunk that has stopped a merge. Each stays as it is, and merges go round its run, until that chunk
 * can be read again, or has been mended or deleted. Nothing is stored: after a restart a merge finds it again.
 */
final class Obstacles {
    private static final long FIRST_LOOK_MILLIS = 1_000;

    /** A disk that is only away is back by then. A mend or a deletion comes with a spill, which causes another look. */
    private static final long LONGEST_PAUSE_MILLIS = 600_000;

    private final SealedStore store;
    private final Lane lane;
    private final Consumer<Table> cleared;
    private final Map<Table, DamagedRange> chunks = new LinkedHashMap<>();
    private volatile int count;
    private boolean looksSoon;

    /** {@code cleared} is told, on the lane, of each table that can be rewritten again. */
    Obstacles(SealedStore store, Lane lane, Consumer<Table> cleared) {
        this.store = store;
        this.lane = lane;
        this.cleared = cleared;
    }

    void add(Entry chunk) {
        if (chunks.putIfAbsent(chunk.table(), new DamagedRange(chunk.stream(), chunk.first(), chunk.end())) == null) {
            count = chunks.size();
            watch(chunk.table(), FIRST_LOOK_MILLIS);
        }
    }

    void lookSoon() {
        if (count > 0 && !looksSoon) {
            looksSoon = true;
            lane.after(FIRST_LOOK_MILLIS, () -> {
                looksSoon = false;
                List.copyOf(chunks.keySet()).forEach(this::look);
            });
        }
    }

    /** Callable from any thread. */
    int count() {
        return count;
    }

    boolean includes(Table table) {
        return chunks.containsKey(table);
    }

    boolean isAnyIn(SortedRun run) {
        return count > 0 && run.tables().stream().anyMatch(this::includes);
    }

    private void watch(Table table, long pauseMillis) {
        lane.after(pauseMillis, () -> {
            look(table);
            if (includes(table) && pauseMillis < LONGEST_PAUSE_MILLIS) {
                watch(table, 2 * pauseMillis);
            }
        });
    }

    private void look(Table table) {
        DamagedRange range = chunks.get(table);
        if (range != null && new History(store).stillDamaged(range) == null) {
            chunks.remove(table);
            count = chunks.size();
            cleared.accept(table);
        }
    }
}
