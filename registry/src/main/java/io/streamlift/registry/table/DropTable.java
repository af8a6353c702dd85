package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * For each node, the streams whose records have left it out and whose copies it may still hold. A note outlasts a plan that lists the
 * node again, since a sync node too keeps its old copy until the quorum has read its own back.
 */
public final class DropTable {
    static final Family DROPS = new Family("drops", Family.Tuning.LOOKUPS);

    /** Stands in a tally's shape where a wave's choice would, for the notes that have an exclusion. */
    private static final long EXCLUDED = 1;

    /**
     * Why a copy is listed.
     *
     * @param epoch the first that left the node out
     * @param sinceMillis when that was, by {@link Globals#nowMillis}
     * @param learnt whether the node has said that it knows
     * @param exclusion the first that the stream has had since the copy was in use, if any
     */
    public record Note(
            int epoch,
            long sinceMillis,
            boolean learnt,
            @Nullable Exclusion exclusion) {
        static final Note NONE = new Note(0, 0, false, null);

        private static Note decode(byte[] value) {
            WireReader in = new WireReader(Arrays.copyOfRange(value, Integer.BYTES, value.length));
            int epoch = Bytes.getInt(value, 0);
            return new Note(epoch, in.varlong(), in.bool(), in.hasMore() ? Exclusion.read(in) : null);
        }

        private byte[] encode() {
            WireWriter out = new WireWriter();
            out.fixed32(0);
            out.varint(sinceMillis);
            out.bool(learnt);
            if (exclusion != null) {
                exclusion.write(out);
            }
            byte[] value = out.toByteArray();
            Bytes.putInt(value, 0, epoch);
            return value;
        }
    }

    /** It is comparable so that names with one hash cannot slow a map down. */
    record Copy(int node, StreamName stream) implements Comparable<Copy> {
        @Override
        public int compareTo(Copy other) {
            return node != other.node ? Integer.compare(node, other.node) : stream.compareTo(other.stream);
        }

        byte[] key() {
            return Keys.ofNode(node, stream.utf8());
        }
    }

    private record Change(Copy copy, Note note, long command) {}

    private final KeyValueStore store;
    private final Writes writes;
    private final Meta meta;
    private final NodeTable nodes;
    private final RecordTable records;

    /** The notes of this command and of the last few. They stand in front of the table, and of what has been read ahead. */
    private final Map<Copy, Change> recent = new HashMap<>();

    /** The same, oldest first. */
    private final Deque<Change> changes = new ArrayDeque<>();

    private long commands;

    /** For each node, its notes by the present quorum of their streams, and by the next if that lists it. Reading a million notes would stop the registry for seconds. */
    private final Map<Integer, RecordCounts> tallies = new TreeMap<>();

    DropTable(KeyValueStore store, Writes writes, Meta meta, NodeTable nodes, RecordTable records) {
        this.records = records;
        this.store = store;
        this.writes = writes;
        this.meta = meta;
        this.nodes = nodes;
        nodes.all().stream().filter(node -> node.toDrop > 0).forEach(node -> tallies.put(node.id(), load(node.id())));
    }

    /** Must be told of every change to a record that exists. Returns the new {@link Row#leftOn}. */
    public NodeList recordChanged(StreamName stream, Row before, StreamRecord record, long nowMillis) {
        StreamRecord old = before.record();
        NodeList leftOn = NodeList.EMPTY;
        Map<Integer, @Nullable Exclusion> exclusions =
                before.leftOn().isEmpty() ? Collections.emptyMap() : new HashMap<>();
        for (int i = 0; i < before.leftOn().size(); i++) {
            int node = before.leftOn().get(i);
            // A sync node that is left out again gets a new note below.
            if (record.quorum().contains(node) || (old.lists(node) && !record.lists(node))) {
                exclusions.put(node, exclusionOf(node, stream));
                remove(node, stream, record.epoch(), old);
            } else if (!noteOf(new Copy(node, stream), record.epoch()).equals(Note.NONE)) {
                boolean excluded = exclusionOf(node, stream) != null;
                tally(node, old, excluded, -1);
                tally(node, record, excluded, 1);
                leftOn = leftOn.union(NodeList.of(node));
            }
        }
        NodeList listed = old.nodes();
        for (int i = 0; i < listed.size(); i++) {
            int node = listed.get(i);
            if (!record.lists(node) && !nodes.get(node).isRetired()) {
                add(node, stream, record, new Note(record.epoch(), nowMillis, false, exclusions.get(node)));
                leftOn = leftOn.union(NodeList.of(node));
            }
        }
        return leftOn;
    }

    /** Adds the note of a copy that has none. The stream's row must have the node in {@link Row#leftOn}. */
    public void add(int node, StreamName stream, StreamRecord record, Note note) {
        put(new Copy(node, stream), note);
        nodes.edit(node).toDrop++;
        tally(node, record, note.exclusion() != null, 1);
    }

    /** Notes that the node knows of this epoch, and so need not be told again until its copy may be freed. */
    public void markLearnt(int node, StreamName stream, int asOfEpoch) {
        Copy copy = new Copy(node, stream);
        Note note = noteOf(copy, asOfEpoch);
        if (!note.equals(Note.NONE) && !note.learnt()) {
            put(copy, new Note(note.epoch(), note.sinceMillis(), true, note.exclusion()));
        }
    }

    /** Adds the exclusion to the note of each of those nodes that has none. A copy that left earlier may outrank the stream's log too. */
    public void markExcluded(NodeList leftOn, StreamName stream, StreamRecord record, Exclusion exclusion) {
        leftOn.stream().mapToObj(node -> new Copy(node, stream)).forEach(copy -> {
            Note note = noteOf(copy, exclusion.epoch());
            if (!note.equals(Note.NONE) && note.exclusion() == null) {
                put(copy, new Note(note.epoch(), note.sinceMillis(), note.learnt(), exclusion));
                tally(copy.node(), record, false, -1);
                tally(copy.node(), record, true, 1);
            }
        });
    }

    /** Notes that the stream goes on with that log, for those of the nodes whose notes have an exclusion with a better one. */
    public void lowerExclusions(NodeList leftOn, StreamName stream, Rank last, Rank committed) {
        leftOn.stream().mapToObj(node -> new Copy(node, stream)).forEach(copy -> {
            Note note = noteOf(copy, Integer.MAX_VALUE);
            Exclusion exclusion = note.exclusion();
            if (exclusion != null && exclusion.last().isAbove(last)) {
                put(
                        copy,
                        new Note(
                                note.epoch(), note.sinceMillis(), note.learnt(), exclusion.loweredTo(last, committed)));
            }
        });
    }

    public @Nullable Exclusion exclusionOf(int node, StreamName stream) {
        return noteOf(new Copy(node, stream), Integer.MAX_VALUE).exclusion();
    }

    /** Removes the note unless it is from after this epoch: the node may have been given a new copy meanwhile. */
    public void remove(int node, StreamName stream, int asOfEpoch, StreamRecord record) {
        Copy copy = new Copy(node, stream);
        Note note = noteOf(copy, asOfEpoch);
        if (!note.equals(Note.NONE)) {
            writes.batch().delete(DROPS, copy.key());
            remember(copy, Note.NONE);
            nodes.edit(node).toDrop--;
            tally(node, record, note.exclusion() != null, -1);
        }
    }

    /** For a node that is retired. It gets no more notes, so none is read again. */
    public void removeAll(int node) {
        writes.batch().deleteRange(DROPS, Keys.ofNode(node, Keys.LOWEST), Keys.ofNode(node, Keys.HIGHEST));
        nodes.edit(node).toDrop = 0;
        RecordCounts tally = tallies.remove(node);
        if (tally != null) {
            tally.clear();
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

    /** Counts the node's notes of streams with such a quorum. */
    public long count(int node, Predicate<NodeList> quorum) {
        return countShapes(node, shape -> quorum.test(shape.quorum()));
    }

    /** Counts the node's notes that have an exclusion. */
    public long countExcluded(int node) {
        return countExcluded(node, _ -> true);
    }

    /** The same, of the streams with such a quorum. */
    public long countExcluded(int node, Predicate<NodeList> quorum) {
        return countShapes(node, shape -> shape.chosen() == EXCLUDED && quorum.test(shape.quorum()));
    }

    /** As {@link #count}. A shape has its next quorum only if that lists the node. */
    public long countShapes(int node, Predicate<Shape> test) {
        RecordCounts tally = tallies.get(node);
        return tally == null ? 0 : tally.sum(test);
    }

    private void tally(int node, StreamRecord record, boolean excluded, int delta) {
        NodeList next = record.lists(node) ? record.next() : NodeList.EMPTY;
        tallies.computeIfAbsent(node, this::load)
                .add(new Shape(record.quorum(), next, excluded ? EXCLUDED : 0, 0, 0, 0, false), delta);
    }

    private RecordCounts load(int node) {
        return new RecordCounts(meta, Meta.key(Meta.Kind.DROP_TALLY, node));
    }

    void save() {
        tallies.values().forEach(RecordCounts::save);
    }

    private void put(Copy copy, Note note) {
        writes.batch().put(DROPS, copy.key(), note.encode());
        remember(copy, note);
    }

    private void remember(Copy copy, Note note) {
        Change change = new Change(copy, note, commands);
        recent.put(copy, change);
        changes.add(change);
    }

    /** The note, unless it is from after that epoch. */
    private Note noteOf(Copy copy, int asOfEpoch) {
        if (nodes.get(copy.node()).toDrop == 0) {
            return Note.NONE;
        }
        Change change = recent.get(copy);
        ReadAhead ahead = records.ahead();
        Note note = change != null ? change.note() : ahead != null ? ahead.get(copy) : null;
        note = note != null ? note : noteIn(store.withoutWaiting(), copy);
        return note.epoch() <= asOfEpoch ? note : Note.NONE;
    }

    static Note noteIn(KeyValueStore store, Copy copy) {
        byte[] value = store.get(DROPS, copy.key());
        return value == null ? Note.NONE : Note.decode(value);
    }

    void committed() {
        commands++;
        while (!changes.isEmpty() && commands - changes.element().command() > RecordTable.RECENT_COMMANDS) {
            Change oldest = changes.remove();
            recent.remove(oldest.copy(), oldest);
        }
    }
}
