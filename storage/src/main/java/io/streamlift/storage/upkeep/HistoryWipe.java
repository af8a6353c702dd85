package io.streamlift.storage.upkeep;

import io.streamlift.storage.Chunk;
import io.streamlift.storage.sealed.ChunkFormat;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One pass that takes all that is deleted or erased out of the files of history. It reads the index of every table, and only those chunks
 * that may have {@link Remnants}, and has each table rewritten that needs it. A restart loses only the reading.
 */
final class HistoryWipe {
    private static final long REST_MILLIS = 4;

    /** What looking at an entry counts for, since a new stream costs a look at its state. */
    private static final int ENTRY_BYTES = 256;

    private final SealedStore store;
    private final Compactor merger;
    private final Lane lane;
    private final long retryMillis;
    private final Supplier<Remnants> finder;
    private final Consumer<Boolean> done;
    private final Queue<Table> unchecked = new ArrayDeque<>();
    private final List<Table> rewriting = new ArrayList<>();
    private boolean needsRewrite;

    /** {@code done} is told whether it has succeeded. It has not if damage keeps a table from being rewritten. */
    HistoryWipe(
            SealedStore store,
            Compactor merger,
            Lane lane,
            long retryMillis,
            Supplier<Remnants> finder,
            Consumer<Boolean> done) {
        this.store = store;
        this.merger = merger;
        this.lane = lane;
        this.retryMillis = retryMillis;
        this.finder = finder;
        this.done = done;
    }

    /** A merge that replaces one of these tables leaves nothing in its output, and one that adopts a table leaves it among them. */
    void start() {
        merger.beginWiping(finder);
        store.runs(Tree.HISTORY).forEach(run -> unchecked.addAll(run.tables()));
        checkNext();
    }

    private void checkNext() {
        Table table = unchecked.poll();
        if (table == null) {
            awaitRewrites(0);
        } else if (table.isRetired()) {
            lane.execute(this::checkNext);
        } else {
            needsRewrite = store.runOf(Tree.HISTORY, table).hasGivenUpPartOf(table);
            walk(table, new TableWalk(store, Tree.HISTORY, table), finder.get());
        }
    }

    private void walk(Table table, TableWalk walk, Remnants remnants) {
        boolean finished = needsRewrite || walk.step((entry, needed, _) -> check(entry, needed, remnants));
        if (needsRewrite) {
            rewriting.add(table);
            merger.rewrite(table);
        }
        lane.after(REST_MILLIS, finished || needsRewrite ? this::checkNext : () -> walk(table, walk, remnants));
    }

    private int check(Entry entry, boolean needed, Remnants remnants) {
        needsRewrite = needsRewrite || (entry.length() > 0 && (!needed || entry.first() < remnants.floorAt(entry)));
        Set<Long> erased = needsRewrite ? Set.of() : remnants.erasedIn(entry);
        if (erased.isEmpty()) {
            return ENTRY_BYTES;
        }
        Chunk chunk = ChunkFormat.read(entry);
        needsRewrite = chunk == null || chunk.erase(erased::contains).events() != chunk.events();
        return ENTRY_BYTES + entry.storedBytes();
    }

    private void awaitRewrites(long sinceAskedMillis) {
        rewriting.removeIf(Table::isRetired);
        if (rewriting.stream().allMatch(merger::isObstacle)) {
            merger.endWiping();
            merger.consider();
            lane.until(store.files(Tree.HISTORY).watchDeletions(), () -> done.accept(rewriting.isEmpty()));
        } else if (sinceAskedMillis < retryMillis) {
            lane.after(Lane.POLL_MILLIS, () -> awaitRewrites(sinceAskedMillis + Lane.POLL_MILLIS));
        } else {
            // A rewrite that runs out of room is given up.
            rewriting.forEach(merger::rewrite);
            awaitRewrites(0);
        }
    }
}
