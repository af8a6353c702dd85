package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Fills streams, and describes them so that two copies can be compared. */
final class StreamContents {
    private StreamContents() {}

    /** Appends events of random bytes, a few at a time. */
    static void fill(TestCluster cluster, String stream, int events, int bytes) {
        Random random = new Random();
        IntStream.range(0, events)
                .mapToObj(index -> {
                    byte[] data = new byte[bytes];
                    random.nextBytes(data);
                    return new Event(UUID.randomUUID(), "née", new byte[index % 3], data, false);
                })
                .gather(Gatherers.windowFixed(Math.clamp(1_000_000 / bytes, 1, Math.max(3, events / 10))))
                .forEach(batch ->
                        assertThat(cluster.blocking.append(stream, batch)).isInstanceOf(AppendResult.Appended.class));
    }

    /** Each stream with the prefix, by the rest of its name: its factor, its limits, its metadata, its ends and its events. */
    static Map<String, List<String>> under(TestCluster cluster, String prefix) {
        Map<String, List<String>> streams = new TreeMap<>();
        cluster.blocking.list(prefix).forEach(entry -> {
            Kept kept = cluster.client.retention(entry.name()).get().join();
            List<String> lines = new ArrayList<>(kept.isEmpty() ? List.of() : eventsOf(cluster, entry.name()));
            lines.add("factor " + entry.factor() + ", " + kept.retention().hidingBelow(kept.firstPosition()) + ", next "
                    + kept.nextPosition());
            storedMetadata(cluster, entry.name()).ifPresent(set -> lines.add("metadata " + describe(set)));
            streams.put(entry.name().substring(prefix.length()), lines);
        });
        return streams;
    }

    /** Unlike a get, it is empty for a stream that has only limits. */
    static Optional<StoredEvent> storedMetadata(TestCluster cluster, String stream) {
        return cluster.client.metadata(stream).read(StreamliftClient.END, 1, true).join().stream()
                .findFirst();
    }

    static List<String> eventsOf(TestCluster cluster, String stream) {
        return cluster.blocking.read(stream, 0, Integer.MAX_VALUE).stream()
                .map(StreamContents::describe)
                .toList();
    }

    private static String describe(StoredEvent stored) {
        Event event = stored.event();
        return List.of(
                        stored.position(),
                        stored.timeMillis(),
                        event.id(),
                        event.type(),
                        event.json(),
                        Arrays.hashCode(event.metadata()),
                        Arrays.hashCode(event.data()))
                .toString();
    }
}
