package io.streamlift.storage.upkeep;

import io.streamlift.storage.DamagedRange;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.MergedCursor;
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
 *
 * <p>Damage seldom ends with one chunk, and each mend takes a spill. So the rest of the table is checked at once.
 */
final class Obstacles {
    private static final long FIRST_LOOK_MILLIS = 1_000;

    /** A disk that is only away is back by then. A mend or a deletion comes with a spill, which causes another look. */
    private static final long LONGEST_PAUSE_MILLIS = 600_000;

    private static final long REST_MILLIS = 8;

    /** A table that stops another merge gets another, so that the timers of the first end. */
    private static final class Obstacle {
        final DamagedRange range;

        Obstacle(DamagedRange range) {
            this.range = range;
        }
    }

    private final SealedStore store;
    private final Findings findings;
    private final Lane lane;
    private final Consumer<Table> cleared;
    private final Map<Table, Obstacle> chunks = new LinkedHashMap<>();
    private volatile int count;
    private boolean looksSoon;

    /** {@code cleared} is told, on the lane, of each table that can be rewritten again. */
    Obstacles(SealedStore store, Lane lane, Findings findings, Consumer<Table> cleared) {
        this.findings = findings;
        this.store = store;
        this.lane = lane;
        this.cleared = cleared;
    }

    void add(Entry chunk) {
        Table table = chunk.table();
        var obstacle = new Obstacle(new DamagedRange(chunk.stream(), chunk.first(), chunk.end()));
        if (chunks.putIfAbsent(table, obstacle) == null) {
            count = chunks.size();
            watch(table, obstacle, FIRST_LOOK_MILLIS);
            reportRest(table, obstacle, new TableWalk(store, Tree.HISTORY, table));
        }
    }

    private void reportRest(Table table, Obstacle obstacle, TableWalk walk) {
        lane.after(REST_MILLIS, () -> {
            if (obstacle.equals(chunks.get(table)) && (findings.isFull() || !walk.step(this::check))) {
                reportRest(table, obstacle, walk);
            }
        });
    }

    private int check(Entry entry, boolean needed, MergedCursor cursor) {
        var _ = cursor.fetch();
        if (needed
                && entry.kind() == Kind.CHUNK
                && !cursor.isIntact()
                && !new History(store).isDurablyMended(entry, List.of())) {
            findings.add(entry);
        }
        return entry.storedBytes();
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

    private void watch(Table table, Obstacle obstacle, long pauseMillis) {
        lane.after(pauseMillis, () -> {
            look(table);
            if (obstacle.equals(chunks.get(table)) && pauseMillis < LONGEST_PAUSE_MILLIS) {
                watch(table, obstacle, 2 * pauseMillis);
            }
        });
    }

    private void look(Table table) {
        Obstacle obstacle = chunks.get(table);
        if (obstacle != null && !new History(store).isDurablyDamaged(obstacle.range)) {
            chunks.remove(table);
            count = chunks.size();
            cleared.accept(table);
        }
    }
}
