package io.streamlift.system;

import static io.streamlift.system.TestCluster.names;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.stream.Event;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One client imports so many small events that their ids alone would not fit in a node's heap. */
class BulkImportTest {
    private static final int HEAP_MIB = 128;
    private static final int APPENDS = 800;
    private static final int EVENTS = 5_000;

    @Test
    void neitherTheLeaderNorItsSuccessorRunsOutOfMemoryAndRetriesAreRecognised() throws Exception {
        try (TestCluster cluster = new TestCluster("bulk-import", 3, false, HEAP_MIB)) {
            cluster.appendToEach(List.of("import"));
            cluster.wave("import", 3);
            for (int number = 0; number < APPENDS; number++) {
                requireStoredInPlace(cluster, number);
            }
            cluster.appendToEach(names("other/", 30));

            LocalProcess leader = cluster.homeOf("import");
            leader.kill();
            requireStoredInPlace(cluster, APPENDS - 100);
            requireStoredInPlace(cluster, APPENDS);
        }
    }

    private static void requireStoredInPlace(TestCluster cluster, int number) {
        long first = 1 + (long) number * EVENTS;
        List<Event> events = LongStream.range(first, first + EVENTS)
                .mapToObj(position -> new Event(new UUID(0, position), "", new byte[0], new byte[0], false))
                .toList();
        assertThat(cluster.client.append("import", events).join())
                .isEqualTo(new AppendResult.Appended(first, first + EVENTS));
    }
}
