package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.EventCursor;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Appends to, reads and tails some new streams, and checks every answer. Closing it fails if any request has. */
final class SteadyLoad implements AutoCloseable {
    private static final long PAUSE_MILLIS = 100;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final TestCluster cluster;
    private final List<Future<Integer>> writers;
    private volatile boolean closed;

    SteadyLoad(TestCluster cluster, List<String> streams) {
        this.cluster = cluster;
        writers = streams.stream()
                .map(stream -> threads.submit(() -> use(stream)))
                .toList();
    }

    void requireNoFailure() throws ExecutionException {
        for (Future<Integer> writer : writers) {
            if (writer.state() == Future.State.FAILED) {
                throw new ExecutionException(writer.exceptionNow());
            }
        }
    }

    @Override
    public void close() throws ExecutionException {
        closed = true;
        threads.close();
        requireNoFailure();
        assertThat(writers).extracting(Future::resultNow).allMatch(appends -> appends > 0);
    }

    private int use(String stream) throws InterruptedException {
        List<UUID> ids = new ArrayList<>();
        try (EventCursor tail = cluster.blocking.subscribe(stream, 0)) {
            while (!closed) {
                List<Event> event = TestCluster.oneEvent();
                UUID id = event.getFirst().id();
                int position = ids.size();
                assertThat(cluster.blocking.append(stream, event))
                        .isEqualTo(new AppendResult.Appended(position, position + 1L));
                ids.add(id);
                assertThat(idsOf(cluster.blocking.read(stream, position, 2))).containsExactly(id);
                assertThat(idsOf(tail.poll(TestCluster.PATIENCE))).containsExactly(id);
                Thread.sleep(PAUSE_MILLIS);
            }
        }
        assertThat(idsOf(cluster.readAll(stream))).isEqualTo(ids);
        return ids.size();
    }

    private static List<UUID> idsOf(List<StoredEvent> events) {
        return events.stream().map(stored -> stored.event().id()).toList();
    }
}
