package io.streamlift.storage.upkeep;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.RunWriter;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.table.TableInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges neighbouring runs into one, or rewrites one table, a piece at a time.
 *
 * <p>A merge commits whenever it finishes a table: the output so far becomes a run just above the inputs, which give up
 * the names that it covers. So it needs little spare room, and a restart loses little of its work.
 *
 * <p>Inside a long stream the inputs give up only the tables that have been copied whole, so some chunks are stored twice
 * for a while, which is always allowed. The inputs keep their cuts until the stream ends. The output's own cut would hide
 * the part that is still in the inputs, so it gets a table to itself, which the manifest lists only then.
 *
 * <p>A large table of one stream's chunks is <i>adopted</i>, if it overlaps nothing and none of it is deleted: the output takes it as it is.
 */
final class Compaction {
    /** How many inputs can each read ahead by a whole piece. More share as much. */
    private static final int READ_AHEAD_PIECES = 16;

    /** Looking at an entry takes about as long as copying this much. */
    static final int SKIPPED_ENTRY_BYTES = 32;

    /** Smaller tables than this share of the output are copied after all, so that a long run does not have too many files. */
    private static final int MAX_ADOPTED_TABLES = 512;

    /** A stream's own table may be this much smaller than its events, for compression. */
    private static final int COMPRESSION = 4;

    private final SealedStore store;
    private final long leastAdoptedBytes;
    private final Tree tree;
    private final List<SortedRun> inputs;
    private final @Nullable Table onlyTable;
    private final SortedRun output = new SortedRun(List.of());
    private final MergedCursor cursor;
    private final RunWriter writer;
    private final CompactionFilter sieve;

    /** For each stream, the size of the inputs' tables that hold nothing else. */
    private final Map<byte[], Long> ownTableBytes = new TreeMap<>(Arrays::compareUnsigned);

    private boolean inLongStream;
    private List<Table> withheldCut = List.of();
    private @Nullable NewerTombstones newerCuts;
    private byte[] name = {};
    private long passedBytes;
    private long passedStoredBytes;
    private @Nullable Entry obstacle;

    /** If {@code onlyTable} is given, it is the one table of the one input that is to be rewritten. */
    Compaction(
            SealedStore store,
            Tree tree,
            List<SortedRun> inputs,
            @Nullable Table onlyTable,
            long nowMillis,
            Findings findings,
            LeftOut leftOut,
            @Nullable Remnants remnants) {
        this.store = store;
        this.tree = tree;
        this.inputs = onlyTable == null
                ? List.copyOf(inputs)
                : List.of(inputs.getFirst().with(List.of(onlyTable)));
        this.onlyTable = onlyTable;
        StoreSizes sizes = store.sizes();
        int readAhead = sizes.pieceBytes() * READ_AHEAD_PIECES / Math.max(READ_AHEAD_PIECES, inputs.size());
        cursor = new MergedCursor(this.inputs, name, false, readAhead);
        writer = store.newRun(tree, CompactionPolicy.bytesOf(inputs));
        long total = CompactionPolicy.bytesOf(inputs);
        leastAdoptedBytes = Math.max(
                sizes.ownTableBytes() / COMPRESSION,
                Math.min(total / MAX_ADOPTED_TABLES, RunWriter.tableBytes(sizes, total) / 2));
        sieve = tree == Tree.STATES
                ? new StateFilter(store)
                : new HistoryFilter(store, inputs, this::newerCuts, nowMillis, findings, leftOut, remnants);
        if (tree == Tree.HISTORY && onlyTable == null) {
            inputs.stream()
                    .flatMap(run -> run.tables().stream())
                    .map(Table::info)
                    .filter(TableInfo::holdsOneStream)
                    .forEach(info -> ownTableBytes.merge(info.firstName(), info.storedBytes(), Long::sum));
        }
    }

    /** The most by which a merge of these runs may add to the disk before it frees any. */
    static long roomFor(List<SortedRun> inputs, StoreSizes sizes) {
        long total = CompactionPolicy.bytesOf(inputs);
        return Math.min(total, Overlap.mostBytes(inputs) + 2 * RunWriter.tableBytes(sizes, total));
    }

    /** The output that has taken the place of no input yet. */
    long uncommittedBytes() {
        return writer.unfinishedBytes();
    }

    /** What the next step may add to the disk, if it ends a table. The second piece is for its last entry and the manifest. */
    long unwrittenBytes() {
        return 2L * store.sizes().pieceBytes() + writer.unwrittenBytes();
    }

    /** Ends the merge as a restart would: what it has committed stays. */
    void abandon() {
        writer.abandon();
        if (!withheldCut.isEmpty()) {
            store.files(tree).retire(withheldCut);
        }
    }

    /** Whether the run is an input or the output, and so not for any other merge to touch. */
    boolean uses(SortedRun run) {
        return run.isVersionOf(output) || inputs.stream().anyMatch(run::isVersionOf);
    }

    boolean isRewrite() {
        return onlyTable != null;
    }

    /** How much of the inputs it has been through, before compression. */
    long passedBytes() {
        return passedBytes;
    }

    long remainingBytes() {
        return Math.max(0, CompactionPolicy.bytesOf(inputs) - passedStoredBytes);
    }

    long writtenBytes() {
        return writer.storedBytes();
    }

    /** The chunk that could not be read, if the last step ended at one. The merge cannot go on. */
    @Nullable
    Entry obstacle() {
        return obstacle;
    }

    /** Does about a piece's worth of work, and returns true if that was the last. */
    boolean step(double urgency) {
        writer.setUrgency(() -> urgency);
        newerCuts = null;
        long work = 0;
        for (Entry entry; (entry = cursor.entry()) != null; ) {
            if (work >= store.sizes().pieceBytes()) {
                return false;
            }
            if (entry.compareName(name) != 0) {
                name = entry.name();
                inLongStream =
                        ownTableBytes.getOrDefault(name, 0L) >= store.sizes().tableBytes();
                if ((onlyTable == null && writer.isTableFull())
                        || !withheldCut.isEmpty()
                        || (inLongStream && entry.isCutOf(name))) {
                    commitStreamsBefore(name);
                    work = store.sizes().pieceBytes();
                }
                sieve.beginStream(name);
            } else if (inLongStream && writer.isTableFull()) {
                commitChunksBefore(entry);
                work = store.sizes().pieceBytes();
            }
            if (mayAdopt(entry)) {
                passedBytes += entry.table().info().storedBytes();
                passedStoredBytes += entry.table().info().storedBytes();
                cursor.passTableTo(writer);
                return false;
            }
            long before = writer.storedBytes();
            if (!sift(entry)) {
                obstacle = entry;
                return false;
            }
            passedBytes += entry.length() + entry.indexBytes();
            passedStoredBytes += entry.storedBytes();
            // What is left out costs only the reading of its entry.
            work += Math.max(writer.storedBytes() - before, entry.indexBytes() + SKIPPED_ENTRY_BYTES);
        }
        if (onlyTable == null) {
            commitStreamsBefore(null);
        } else {
            commitRewrite();
        }
        return true;
    }

    private boolean mayAdopt(Entry entry) {
        TableInfo table = entry.table().info();
        return onlyTable == null
                && entry.offset() == 0
                && table.storedBytes() >= leastAdoptedBytes
                && table.flagged() == 0
                && table.lastKind() == Kind.CHUNK
                && table.holdsOneStream()
                && cursor.isBeforeWholeTable()
                && sieve.keepsAll(entry, cursor.run());
    }

    private boolean sift(Entry entry) {
        if (!inLongStream || !entry.isCutOf(name)) {
            return sieve.sift(name, entry, cursor, writer);
        }
        int earlier = writer.finish().size();
        boolean sifted = sieve.sift(name, entry, cursor, writer);
        List<Table> tables = writer.finish();
        withheldCut = tables.subList(earlier, tables.size());
        return sifted;
    }

    /** Takes the first name that the output lacks, or null if it is complete. */
    private void commitStreamsBefore(byte @Nullable [] rest) {
        withheldCut = List.of();
        commit(input -> rest == null ? input.with(List.of()) : input.startingAt(rest));
    }

    private void commitChunksBefore(Entry next) {
        commit(input -> input.startingAt(name).withoutChunksBefore(next));
    }

    private void commit(UnaryOperator<SortedRun> restOf) {
        SortedRun merged = output.with(writer.finish().stream()
                .filter(table -> !withheldCut.contains(table))
                .toList());
        store.changeRuns(tree, runs -> {
            List<SortedRun> changed = new ArrayList<>();
            boolean placed = false;
            for (SortedRun run : runs) {
                if (!uses(run)) {
                    changed.add(run);
                    continue;
                }
                if (!placed) {
                    changed.add(merged);
                    placed = true;
                }
                if (!run.isVersionOf(output)) {
                    SortedRun rest = restOf.apply(run);
                    changed.add(rest.with(rest.tables().stream()
                            .filter(table -> !writer.hasAdopted(table))
                            .toList()));
                }
            }
            return changed;
        });
    }

    private void commitRewrite() {
        List<Table> written = writer.finish();
        store.changeRuns(
                tree,
                runs -> runs.stream()
                        .map(run -> uses(run)
                                ? run.with(run.tables().stream()
                                        .flatMap(table -> table.equals(onlyTable) ? written.stream() : Stream.of(table))
                                        .toList())
                                : run)
                        .toList());
    }

    private NewerTombstones newerCuts() {
        if (newerCuts == null) {
            newerCuts = new NewerTombstones(store.runs(tree), this::uses);
        }
        return newerCuts;
    }
}
