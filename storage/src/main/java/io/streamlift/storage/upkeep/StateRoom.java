package io.streamlift.storage.upkeep;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.RunWriter;
import io.streamlift.storage.table.SortedRun;
import java.util.List;

/**
 * The room that is kept free for states. Elections, moves and deletions write a stream's whole state again, and are never
 * refused. The replaced states go only by a merge of all the runs, so there must always be room for one.
 *
 * <p>On an almost full disk that merge comes before the next spill once it {@link #isMergeDue is due}. So the states grow
 * by at most what makes it due, and one spill. Any thread may call.
 */
public final class StateRoom {
    private record Measured(List<SortedRun> runs, long bytes) {}

    private final SealedStore store;

    /** Every append asks, and the answer changes only with the runs. */
    private volatile Measured last = new Measured(List.of(), 0);

    public StateRoom(SealedStore store) {
        this.store = store;
    }

    public long bytes() {
        List<SortedRun> runs = store.runs(Tree.STATES);
        Measured measured = last;
        if (!measured.runs().equals(runs)) {
            measured = new Measured(runs, bytesFor(runs));
            last = measured;
        }
        return measured.bytes();
    }

    boolean isMergeDue() {
        List<SortedRun> runs = store.runs(Tree.STATES);
        return runs.size() > 1 && (bytesUntilDue(runs) == 0 || StateTidier.isMuchReplaced(runs));
    }

    boolean isMergeSureToFit(long roomBytes) {
        return mergeBytes(store.runs(Tree.STATES)) <= roomBytes;
    }

    /** With one table of output, since a stream has one state and so cannot make a table twice as long. */
    private long mergeBytes(List<SortedRun> runs) {
        long total = CompactionPolicy.bytesOf(runs);
        return Math.min(total, Overlap.mostBytes(runs) + RunWriter.tableBytes(store.sizes(), total));
    }

    private long bytesFor(List<SortedRun> runs) {
        if (runs.isEmpty()) {
            return 0;
        }
        long total = CompactionPolicy.bytesOf(runs);
        long spill = Math.min(total, store.sizes().bufferBytes());
        return bytesUntilDue(runs) + spill + mergeBytes(runs);
    }

    private static long bytesUntilDue(List<SortedRun> runs) {
        long oldest = runs.getLast().storedBytes();
        return Math.max(0, oldest / StateTidier.REPLACED_SHARE - (CompactionPolicy.bytesOf(runs) - oldest));
    }
}
