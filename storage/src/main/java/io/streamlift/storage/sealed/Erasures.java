package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.NameFilter;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.RunCursor;
import io.streamlift.storage.table.SortedRun;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The tombstones of erased events (P11). The store finds the erasures among the chunks that it is given, and masks what it reads and what it
 * spills by the tombstones of <b>all</b> layers. So a mend from a peer that had yet to learn of an erasure brings nothing back.
 *
 * <p>In a run, a tombstone is a chunk of one position with no value, under a name of its own that sorts after every stream's. So the end of a
 * run shows whether it has any, its filter shows which streams do, and a merge treats them as it does chunks. A stream's cuts are repeated
 * under that name, so a tombstone lasts as long as its event.
 */
public final class Erasures {
    /** No UTF-8 has this byte. */
    private static final byte PREFIX = (byte) 0xff;

    private Erasures() {}

    /** The name of a stream's tombstones. It is a hash, since the stream's own name may already be as long as any can be. */
    public static byte[] nameOf(byte[] stream) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(stream);
            return ByteBuffer.allocate(1 + hash.length).put(PREFIX).put(hash).array();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    public static boolean isName(byte[] name) {
        return name[0] == PREFIX;
    }

    /** Those of the runs that may have tombstones of the stream, or cuts of them. */
    public static List<SortedRun> runsOf(List<SortedRun> runs, byte[] stream) {
        List<SortedRun> holding = new ArrayList<>(0);
        byte[] name = null;
        for (SortedRun run : runs) {
            if (isAnyIn(run)) {
                name = name == null ? nameOf(stream) : name;
                if (run.mayHold(name, NameFilter.hash(name))) {
                    holding.add(run);
                }
            }
        }
        return holding;
    }

    /** Adds the erased positions of a range. It takes the runs that {@link #runsOf} gave, and what newer layers have cut. */
    public static void collect(
            List<SortedRun> runs, byte[] stream, RangeTombstone newer, long from, long toExclusive, Set<Long> erased) {
        byte[] name = runs.isEmpty() ? stream : nameOf(stream);
        RangeTombstone cut = newer;
        for (SortedRun run : runs) {
            RunCursor cursor = RunCursor.lookingUp(run, name, Kind.CHUNK, from + 1);
            for (Entry entry = cursor.entry();
                    entry != null && entry.is(name, Kind.CHUNK) && entry.end() <= toExclusive;
                    entry = cursor.next()) {
                if (!cut.deletes(entry.end())) {
                    erased.add(entry.first());
                }
            }
            cut = cut.and(run.cutOf(name));
        }
    }

    /** Takes consecutive chunks of the stream, and gives them without the content of erased events. */
    static List<Chunk> mask(Layers layers, StreamName stream, List<Chunk> chunks) {
        if (chunks.isEmpty()) {
            return chunks;
        }
        Set<Long> erased = within(
                layers,
                stream,
                chunks.getFirst().firstPosition(),
                chunks.getLast().endPosition());
        return erased.isEmpty()
                ? chunks
                : chunks.stream().map(chunk -> chunk.erase(erased::contains)).toList();
    }

    /** The same for the chunks that a buffer is about to write, which are in the order of a run and may overlap. */
    static List<Place.Buffered> maskBuffered(Layers layers, StreamName stream, List<Place.Buffered> chunks) {
        long from = chunks.stream().mapToLong(Place::first).min().orElseThrow();
        NavigableSet<Long> erased =
                new TreeSet<>(within(layers, stream, from, chunks.getLast().end()));
        return chunks.stream()
                .map(place -> erased.subSet(place.first(), place.end()).isEmpty()
                        ? place
                        : new Place.Whole(place.chunk().erase(erased::contains)))
                .toList();
    }

    /** Whether the run has tombstones of any stream, or cuts of them. */
    static boolean isAnyIn(SortedRun run) {
        return isName(run.tables().getLast().info().lastName());
    }

    private static Set<Long> within(Layers layers, StreamName stream, long from, long toExclusive) {
        List<SortedRun> runs = runsOf(layers.history(), stream.utf8());
        if (runs.isEmpty() && layers.buffers().stream().noneMatch(buffer -> buffer.erases(stream))) {
            return Set.of();
        }
        Set<Long> erased = new HashSet<>();
        RangeTombstone cut = RangeTombstone.NONE;
        for (Memtable buffer : layers.buffers()) {
            for (long position : buffer.erased(stream, from, toExclusive)) {
                if (!cut.deletes(position + 1)) {
                    erased.add(position);
                }
            }
            Memtable.Added added = buffer.added(stream);
            cut = added == null ? cut : cut.and(added.cut());
        }
        collect(runs, stream.utf8(), cut, from, toExclusive, erased);
        return erased;
    }
}
