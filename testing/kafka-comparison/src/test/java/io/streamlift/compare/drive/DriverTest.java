package io.streamlift.compare.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.format.WorkloadFile;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DriverTest {
    private static final Workload SMALL = WorkloadFile.parse("""
            {"name": "small", "seed": 5, "nodes": 3, "factor": 3, "streams": 10, "stream_name": "small/{i}",
             "history": 2, "giants": [], "event_bytes": 40, "actions": [], "faults": [],
             "phases": [{"name": "only", "seconds": 0.2, "append_rate": 5000, "zipf": 0, "active_share": 1,
               "rank_shift": 0, "conditional_share": 0, "racers": 1, "create_share": 0, "read_rate": 0,
               "read_pages": 1, "cold_read_share": 0, "subscriptions": 0, "hot": []}]}
            """);

    @Test
    void theLanesTogetherSendTheRateOnce() {
        Driver.Outcome outcome = run(_ -> {});
        long appends = outcome.stretches().getFirst().appends();
        assertThat(outcome.problems()).isEmpty();
        assertThat(appends).isBetween(900L, 1100L);
        assertThat(outcome.eventsReadBack()).isEqualTo(20 + appends);
    }

    @Test
    void aStoreThatLosesRepeatsOrReordersIsCaught() {
        assertThat(run(List::removeLast).problems()).anyMatch(problem -> problem.contains("lacks the event"));
        assertThat(run(log -> log.add(log.getLast())).problems())
                .anyMatch(problem -> problem.contains("a second time"));
        assertThat(run(log -> Collections.swap(log, 3, 4)).problems())
                .anyMatch(problem -> problem.contains("is stored at"));
    }

    private static Driver.Outcome run(Consumer<List<Event>> damage) {
        try (InMemory store = new InMemory()) {
            Driver driver = new Driver(store, SMALL, Display.on(new PrintWriter(new StringWriter())));
            driver.load();
            driver.play(SMALL.phases().getFirst());
            damage.accept(store.logs.getFirst());
            return driver.check();
        }
    }

    private static final class InMemory implements Store {
        final List<List<Event>> logs = Stream.<List<Event>>generate(ArrayList::new)
                .limit(SMALL.streams())
                .toList();

        @Override
        public synchronized CompletableFuture<Long> load(int stream, List<Event> events) {
            logs.get(stream).addAll(events);
            return CompletableFuture.completedFuture((long) logs.get(stream).size() - events.size());
        }

        @Override
        public CompletableFuture<Long> append(int lane, int stream, Event event) {
            return load(stream, List.of(event));
        }

        @Override
        public void grow(int factor) {}

        @Override
        public synchronized void readBack(Reader reader) {
            for (int stream = 0; stream < logs.size(); stream++) {
                for (int position = 0; position < logs.get(stream).size(); position++) {
                    reader.event(
                            stream,
                            new StoredEvent(position, 0, logs.get(stream).get(position)));
                }
            }
        }

        @Override
        public double cpuSeconds() {
            return 0;
        }

        @Override
        public void close() {}
    }
}
