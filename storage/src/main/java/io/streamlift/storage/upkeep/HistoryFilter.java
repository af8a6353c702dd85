package io.streamlift.storage.upkeep;

import io.streamlift.storage.Chunk;
import io.streamlift.storage.sealed.ChunkFormat;
import io.streamlift.storage.sealed.ChunkIds;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.RunWriter;
import io.streamlift.storage.table.SortedRun;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out what was cut, also at the start of a chunk, second copies, ids that nobody will ask for, and damaged chunks that have been mended. During a wipe it also takes out {@link Remnants}.
 *
 * <p>A chunk that cannot be read, and has not been mended, is reported and stops the merge. The fault may be the read's
 * and not the file's, and then the input holds the only true bytes of it.
 */
final class HistoryFilter implements CompactionFilter {
    private final SealedStore store;
    private final Supplier<NewerTombstones> newerCuts;
    private final boolean reachesOldest;
    private final long nowMillis;
    private final Findings findings;
    /** For each input, what is deleted of the present stream. */
    private final RangeTombstone[] cuts;

    private final LeftOut leftOut;

    /** Null unless the store is being wiped. */
    private final @Nullable Remnants remnants;

    private @Nullable Entry lastIntact;

    /** Where the part of it begins that was written. */
    private long lastFirst;

    HistoryFilter(
            SealedStore store,
            List<SortedRun> inputs,
            Supplier<NewerTombstones> newerCuts,
            long nowMillis,
            Findings findings,
            LeftOut leftOut,
            @Nullable Remnants remnants) {
        this.remnants = remnants;
        this.leftOut = leftOut;
        this.store = store;
        this.nowMillis = nowMillis;
        this.findings = findings;
        this.newerCuts = newerCuts;
        reachesOldest = store.runs(Tree.HISTORY).getLast().isVersionOf(inputs.getLast());
        cuts = new RangeTombstone[inputs.size()];
    }

    @Override
    public void beginStream(byte[] name) {
        Arrays.fill(cuts, newerCuts.get().of(name));
        lastIntact = null;
    }

    @Override
    public boolean keepsAll(Entry first, int run) {
        return !cuts[run].deletes(first.end())
                && !cuts[run].deletes(first.table().info().lastEnd())
                && !repeatsLast(first, first.first());
    }

    @Override
    public boolean sift(byte[] name, Entry entry, MergedCursor cursor, RunWriter out) {
        if (entry.isCutOf(name)) {
            siftCuts(name, cursor, out);
            return true;
        }
        RangeTombstone cut = cuts[cursor.run()];
        long first = cut.deletes(entry.end()) ? entry.end() : firstKept(entry, cut);
        // Stored ids are only a short cut, so those of a chunk that loses its start are not worth rewriting.
        boolean wanted = first < entry.end() && (entry.kind() == Kind.CHUNK || first == entry.first());
        if (wanted && !repeatsLast(entry, first)) {
            int at = cursor.fetch();
            byte[] buffer = cursor.buffer();
            if (cursor.isIntact()
                    && (entry.kind() != Kind.IDS || ChunkIds.isWorthKeeping(entry, buffer, at, nowMillis))
                    && copy(name, entry, first, cursor, out, at)) {
                lastIntact = entry;
                lastFirst = first;
            } else if (entry.kind() == Kind.CHUNK && !leavesOutAsMended(entry)) {
                findings.add(entry);
                return false;
            }
        }
        cursor.next();
        return true;
    }

    private long firstKept(Entry entry, RangeTombstone cut) {
        return Math.max(entry.first(), remnants == null ? cut.upTo() : Math.max(cut.upTo(), remnants.floorAt(entry)));
    }

    private boolean copy(byte[] name, Entry entry, long first, MergedCursor cursor, RunWriter out, int at) {
        Set<Long> erased = remnants == null ? Set.of() : remnants.erasedIn(entry);
        if (first == entry.first() && erased.isEmpty()) {
            return cursor.copyTo(out, name, at);
        }
        Chunk chunk = ChunkFormat.read(entry);
        if (chunk != null) {
            Chunk kept = chunk.from(first).erase(erased::contains);
            out.add(name, Kind.CHUNK, false, entry.end(), kept.events().count(), ChunkFormat.parts(kept));
        }
        return chunk != null;
    }

    private boolean leavesOutAsMended(Entry damaged) {
        boolean mended = new History(store).isDurablyMended(damaged, leftOut.ofAllMerges());
        if (mended) {
            leftOut.add(damaged);
        }
        return mended;
    }

    /** A stream's cuts come first. They are passed on as one, unless nothing older is left to cut. */
    private void siftCuts(byte[] name, MergedCursor cursor, RunWriter out) {
        RangeTombstone all = RangeTombstone.NONE;
        for (Entry cut = cursor.entry(); cut != null && cut.isCutOf(name); cut = cursor.next()) {
            all = all.and(cut);
            for (int older = cursor.run() + 1; older < cuts.length; older++) {
                cuts[older] = cuts[older].and(cut);
            }
        }
        if (!reachesOldest) {
            all.writeTo(out, name);
        }
    }

    /** Whether the last entry that was written has all of this one from that position on. So the output stays in order, whatever is cut off. */
    private boolean repeatsLast(Entry entry, long first) {
        return lastIntact != null
                && lastIntact.end() == entry.end()
                && lastIntact.kind() == entry.kind()
                && lastFirst <= first;
    }
}
