package io.streamlift.registry.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import io.streamlift.registry.kv.MemoryStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What reading ahead costs. {@link RecordTableTest} checks that it is never stale. */
class CopyCacheTest {
    private static final int STREAMS = 40_000;
    private static final int BATCH = 64;

    private final MemoryStore memory = new MemoryStore();
    private int gets;
    private int scannedRows;

    private final KeyValueStore store = new KeyValueStore() {
        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            gets++;
            return memory.get(family, key);
        }

        @Override
        public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
            Cursor rows = memory.forward(family, from, toExclusive);
            return new Cursor() {
                @Override
                public boolean next() {
                    scannedRows++;
                    return rows.next();
                }

                @Override
                public byte[] key() {
                    return rows.key();
                }

                @Override
                public byte[] value() {
                    return rows.value();
                }

                @Override
                public void close() {
                    rows.close();
                }
            };
        }

        @Override
        public void write(Batch batch) {
            memory.write(batch);
        }

        @Override
        public void close() {}
    };

    private final Writes writes = new Writes(store);
    private final RecordTable table = new RecordTable(store, writes, new Meta(store, writes), 10);
    private final Row row = new Row(new StreamRecord(1, NodeList.of(1), NodeList.EMPTY), 0, 0);
    private final List<StreamName> streams = IntStream.range(0, STREAMS)
            .mapToObj(number -> StreamName.of("s" + (100_000 + number)))
            .toList();

    CopyCacheTest() {
        streams.forEach(stream -> table.replace(stream, Row.NONE, row));
        table.save();
        writes.commit();
        table.committed();
    }

    @Test
    void aPassThatPlansTargetByTargetScansEachRowOnceAndReadsFewAtRandom() {
        Random random = new Random(1);
        Map<StreamName, Integer> turns = new HashMap<>();
        IntStream.range(0, STREAMS).forEach(i -> turns.put(streams.get(i), i / 2_048 * 40 + random.nextInt(40)));

        readAhead(streams.stream().sorted(Comparator.comparing(turns::get)).toList());

        assertThat(gets).isLessThan(STREAMS / 50);
        assertThat(scannedRows).isLessThan(STREAMS * 21 / 20);
    }

    @Test
    void streamsInNoOrderCostFewScannedRows() {
        List<StreamName> shuffled = new ArrayList<>(streams);
        Collections.shuffle(shuffled, new Random(1));

        readAhead(shuffled.subList(0, 1_000));

        assertThat(scannedRows).isLessThan(4_000);
    }

    private void readAhead(List<StreamName> planned) {
        for (int from = 0; from < planned.size(); from += BATCH) {
            List<StreamName> batch = planned.subList(from, Math.min(planned.size(), from + BATCH));
            ReadAhead ahead = table.beginReadAhead();
            ahead.readOfNode(1, batch);
            assertThat(batch).allMatch(stream -> row.equals(ahead.get(stream)));
        }
    }
}
