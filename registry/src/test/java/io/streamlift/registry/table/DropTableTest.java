package io.streamlift.registry.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.kv.WriteBehindStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DropTableTest {
    private static final List<StreamName> STREAMS =
            IntStream.range(0, 40).mapToObj(i -> StreamName.of("s" + i)).toList();

    /** Each write lands as late as it may. */
    private final Tables tables = new Tables(new WriteBehindStore(new MemoryStore(), _ -> {}));

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aNoteThatWasReadAheadNeverHidesALaterChange() {
        int node = tables.nodes.add(new UUID(1, 1), "left").id();
        int other = tables.nodes.add(new UUID(2, 2), "other").id();
        StreamRecord record = new StreamRecord(3, NodeList.of(other), NodeList.EMPTY);
        Set<StreamName> noted = new HashSet<>();
        List<ReadAhead> readsAhead = new ArrayList<>();
        for (int command = 0; command < 20_000; command++) {
            ReadAhead ahead = tables.records.beginReadAhead();
            STREAMS.forEach(stream -> ahead.readNote(node, stream));
            readsAhead.add(ahead);
            tables.records.use(readsAhead.get(Math.max(0, command - random.nextInt(RecordTable.RECENT_COMMANDS + 5))));

            StreamName stream = STREAMS.get(random.nextInt(STREAMS.size()));
            if (!noted.contains(stream) && random.nextBoolean()) {
                tables.drops.add(node, stream, record, new DropTable.Note(3, 0, false, null));
                noted.add(stream);
            } else {
                tables.drops.remove(node, stream, 3, record);
                noted.remove(stream);
            }
            tables.commit();

            assertThat(tables.nodes.get(node).toDrop).isEqualTo(noted.size());
        }
    }
}
