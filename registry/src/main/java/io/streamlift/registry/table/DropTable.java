package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** For each node, the streams whose records have left it out and whose copies it may still hold. */
public final class DropTable {
    static final Family DROPS = new Family("drops", Family.Tuning.LOOKUPS);

    /**
     * Why a copy is listed.
     *
     * @param epoch the first that left the node out
     * @param sinceMillis when that was, by {@link Globals#nowMillis}
     * @param learnt whether the node has said that it knows
     */
    public record Note(int epoch, long sinceMillis, boolean learnt) {
        private static final Note NONE = new Note(0, 0, false);

        /** Notes from before copies were kept have only the epoch. */
        private static Note decode(byte[] value) {
            WireReader in = new WireReader(Arrays.copyOfRange(value, Integer.BYTES, value.length));
            int epoch = Bytes.getInt(value, 0);
            return in.hasMore() ? new Note(epoch, in.varlong(), in.bool()) : new Note(epoch, 0, false);
        }

        private byte[] encode() {
            WireWriter out = new WireWriter();
            out.fixed32(0);
            out.varint(sinceMillis);
            out.bool(learnt);
            byte[] value = out.toByteArray();
            Bytes.putInt(value, 0, epoch);
            return value;
        }
    }

    private record Copy(int node, StreamName stream) {
        byte[] key() {
            return Keys.ofNode(node, stream.utf8());
        }
    }

    /** How many of a node's notes are of streams with one of these quorums. */
    private record Count(Set<NodeList> quorums, long notes) {}

    private final KeyValueStore store;
    private final Writes writes;
    private final NodeTable nodes;
    private final Map<Copy, Note> unwritten = new HashMap<>();
    private final RecordTable records;

    /** The last for each node. It is not stored, so it must be forgotten whenever a new count could differ. Queries fill it in too. */
    private final Map<Integer, Count> counts = new ConcurrentHashMap<>();

    DropTable(KeyValueStore store, Writes writes, NodeTable nodes, RecordTable records) {
        this.records = records;
        this.store = store;
        this.writes = writes;
        this.nodes = nodes;
    }

    /** Notes that this epoch left the node out. The epoch before listed it, so there is no such note yet. */
    public void add(int node, StreamName stream, int epoch, long nowMillis) {
        put(new Copy(node, stream), new Note(epoch, nowMillis, false));
        nodes.edit(node).toDrop++;
    }

    /** Notes that the node knows of this epoch, and so need not be told again until its copy may be freed. */
    public void markLearnt(int node, StreamName stream, int asOfEpoch) {
        Copy copy = new Copy(node, stream);
        Note note = noteOf(copy, asOfEpoch);
        if (!note.equals(Note.NONE) && !note.learnt()) {
            put(copy, new Note(note.epoch(), note.sinceMillis(), true));
        }
    }

    /** Removes the note unless it is from after this epoch: the node may have been given a new copy meanwhile. */
    public void remove(int node, StreamName stream, int asOfEpoch) {
        Copy copy = new Copy(node, stream);
        if (!noteOf(copy, asOfEpoch).equals(Note.NONE)) {
            writes.batch().delete(DROPS, copy.key());
            unwritten.put(copy, Note.NONE);
            nodes.edit(node).toDrop--;
            counts.computeIfPresent(node, (_, count) -> count.quorums().contains(quorumOf(stream)) ? null : count);
        }
    }

    public void removeAll(int node) {
        writes.batch().deleteRange(DROPS, Keys.ofNode(node, Keys.LOWEST), Keys.ofNode(node, Keys.HIGHEST));
        nodes.edit(node).toDrop = 0;
        counts.remove(node);
    }

    /** Must be told of every change to a record that exists. */
    public void recordChanged(NodeList oldQuorum, NodeList newQuorum) {
        if (!counts.isEmpty()) {
            counts.values()
                    .removeIf(count -> count.quorums().contains(oldQuorum)
                            || count.quorums().contains(newQuorum));
        }
    }

    /**
     * Visits the node's next notes in name order, until the visitor returns false or a scan's rows are used up. Returns the
     * last name visited, or null if the list ended.
     */
    public @Nullable StreamName scan(int node, @Nullable StreamName after, BiPredicate<StreamName, Note> visitor) {
        try (Cursor cursor =
                store.forward(DROPS, Keys.ofNode(node, Keys.after(after)), Keys.ofNode(node, Keys.HIGHEST))) {
            for (int rows = 1; cursor.next(); rows++) {
                StreamName stream = StreamName.decode(Keys.withoutNode(cursor.key()));
                if (!visitor.test(stream, Note.decode(cursor.value())) || rows == RecordTable.SCAN_ROWS) {
                    return stream;
                }
            }
            return null;
        }
    }

    /**
     * Counts the node's notes of streams with one of these quorums, with those of the command being applied. That takes seconds for
     * a million notes, longer than a caller waits before it asks again, so the result is remembered.
     */
    public long count(int node, Set<NodeList> quorums) {
        Count count = counts.get(node);
        if (count == null || !count.quorums().equals(quorums)) {
            count = new Count(quorums, readAndCount(node, stream -> quorums.contains(quorumOf(stream))));
            counts.put(node, count);
        }
        return count.notes();
    }

    private NodeList quorumOf(StreamName stream) {
        return records.current(stream).record().quorum();
    }

    private long readAndCount(int node, Predicate<StreamName> test) {
        long count = unwritten.entrySet().stream()
                .filter(each -> each.getKey().node() == node && !each.getValue().equals(Note.NONE))
                .filter(each -> test.test(each.getKey().stream()))
                .count();
        try (Cursor cursor = store.forward(DROPS, Keys.ofNode(node, Keys.LOWEST), Keys.ofNode(node, Keys.HIGHEST))) {
            while (cursor.next()) {
                StreamName stream = StreamName.decode(Keys.withoutNode(cursor.key()));
                count += !unwritten.containsKey(new Copy(node, stream)) && test.test(stream) ? 1 : 0;
            }
        }
        return count;
    }

    private void put(Copy copy, Note note) {
        writes.batch().put(DROPS, copy.key(), note.encode());
        unwritten.put(copy, note);
    }

    /** The note, unless it is from after that epoch. */
    private Note noteOf(Copy copy, int asOfEpoch) {
        Note note = nodes.get(copy.node()).toDrop == 0 ? Note.NONE : unwritten.get(copy);
        if (note == null) {
            byte[] value = store.get(DROPS, copy.key());
            note = value == null ? Note.NONE : Note.decode(value);
        }
        return note.epoch() <= asOfEpoch ? note : Note.NONE;
    }

    void committed() {
        unwritten.clear();
    }
}
