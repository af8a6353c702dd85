package io.streamlift.registry.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.KeyValueStore;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.kv.WriteBehindStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordTableTest {
    private static final int STREAMS = 60;
    private static final int NODES = 3;

    /** So few that plans are moved to the tables all the time. */
    private static final int MOVING_LIMIT = 12;

    /** Each write lands as late as it may. */
    private final KeyValueStore store = new WriteBehindStore(new MemoryStore(), _ -> {});

    private final Writes writes = new Writes(store);
    private final Map<StreamName, Row> expected = new TreeMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    private RecordTable open() {
        RecordTable table = new RecordTable(store, writes, new Meta(store, writes), MOVING_LIMIT);
        expected.values().forEach(row -> table.noteQuorum(row.record().quorum()));
        return table;
    }

    @ParameterizedTest
    @ValueSource(ints = {10, RecordTable.RECENT_COMMANDS})
    void everyWayOfReadingSeesTheLatestRowWhereverItIsKeptAndAfterAnyRestart(int commandsPerRestart) {
        RecordTable table = open();
        List<ReadAhead> readsAhead = new ArrayList<>();
        for (int command = 0; command < 6_000; command++) {
            ReadAhead ahead = table.beginReadAhead();
            ahead.readOfNode(
                    anyNode(),
                    IntStream.range(0, STREAMS)
                            .mapToObj(number -> StreamName.of("s" + number))
                            .toList());
            readsAhead.add(ahead);
            if (random.nextBoolean()) {
                table.use(readsAhead.get(Math.max(0, command - random.nextInt(2 * RecordTable.RECENT_COMMANDS))));
            }
            for (int request = random.nextInt(3); request >= 0; request--) {
                List<StreamName> streams = random.ints(random.nextInt(12), 0, STREAMS)
                        .mapToObj(number -> StreamName.of("s" + number))
                        .toList();

                for (StreamName stream : streams) {
                    Row before = table.current(stream);
                    assertThat(before).isEqualTo(expected.getOrDefault(stream, Row.NONE));
                    Row after = new Row(successorOf(before.record()), 0, 0);
                    table.replace(stream, before, after);
                    expected.put(stream, after);
                }
            }
            commit(table);
            table = random.nextInt(commandsPerRestart) == 0 ? open() : table;
            RecordTable present = table;
            present.readCopies(present.firstsBeside(anyNode(), _ -> true), NameRange.ALL, STREAMS)
                    .forEach(row -> assertThat(row.getValue()).isEqualTo(expected.get(row.getKey())));
            expected.forEach((stream, row) -> assertThat(present.stored(stream)).isEqualTo(row));
            // The other scans wait for the write, which the next command should mostly find undone.
            if (random.nextInt(3) == 0) {
                assertHoldsExpected(table);
            }
        }
    }

    @Test
    void rowsThatWereReadBeforeAWriteLandedAreUsedOnlyWhileThatWriteIsInMemory() {
        RecordTable table = open();
        StreamName stream = StreamName.of("s");
        Row created = new Row(successorOf(StreamRecord.NONE), 0, 0);
        table.replace(stream, Row.NONE, created);
        commit(table);
        ReadAhead ahead = table.beginReadAhead();
        ahead.read(stream);
        assertThat(ahead.get(stream)).isEqualTo(Row.NONE);

        for (int later = 0; later < 2 * RecordTable.RECENT_COMMANDS; later++) {
            assertThat(table.use(ahead)).isEqualTo(later < RecordTable.RECENT_COMMANDS);
            assertThat(table.current(stream)).isEqualTo(created);
            commit(table);
        }
    }

    private void commit(RecordTable table) {
        table.save();
        writes.commit();
        table.committed();
    }

    private StreamRecord successorOf(StreamRecord record) {
        if (!record.exists()) {
            return new StreamRecord(1, NodeList.of(anyNode()), NodeList.EMPTY);
        }
        return record.isMoving()
                ? new StreamRecord(
                        record.epoch() + 1, random.nextBoolean() ? record.next() : record.quorum(), NodeList.EMPTY)
                : new StreamRecord(
                        record.epoch() + 1,
                        record.quorum(),
                        NodeList.of(anyNode()).union(NodeList.of(anyNode())));
    }

    private int anyNode() {
        return 1 + random.nextInt(NODES);
    }

    private void assertHoldsExpected(RecordTable table) {
        Map<StreamName, Row> scanned = new TreeMap<>();
        table.scan(NameRange.ALL, (stream, row) -> scanned.put(stream, row) == null);
        assertThat(scanned).isEqualTo(expected);
        for (int node = 1; node <= NODES; node++) {
            int member = node;
            Map<StreamName, Row> held = new TreeMap<>(expected);
            held.values().removeIf(row -> !row.record().quorum().contains(member));
            scanned.clear();
            table.scanNode(node, _ -> true, NameRange.ALL, (stream, row) -> scanned.put(stream, row) == null);
            assertThat(scanned).isEqualTo(held);
        }
    }
}
