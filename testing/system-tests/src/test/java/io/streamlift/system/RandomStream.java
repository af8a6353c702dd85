package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;

/** Changes one stream at random, and keeps its own record of what the stream must then hold. */
final class RandomStream {
    private static final long DAY_MILLIS = 86_400_000;

    /** A stream at one moment. Only the events that are kept are listed. */
    record State(
            List<String> events, long next, int factor, long maxAgeMillis, long maxCount, Optional<String> metadata) {
        static final State DELETED = new State(List.of(), -1, 0, 0, 0, Optional.empty());

        State withoutMetadata() {
            return new State(events, next, factor, maxAgeMillis, maxCount, Optional.empty());
        }

        @Override
        public String toString() {
            return "%d events with hash %d before %d, factor %d, age %d, count %d, metadata %s"
                    .formatted(events.size(), events.hashCode(), next, factor, maxAgeMillis, maxCount, metadata);
        }

        static State of(TestCluster cluster, String name) {
            if (cluster.blocking.list(name).findAny().isEmpty()) {
                assertThat(cluster.blocking.append(name, TestCluster.oneEvent()))
                        .as(name)
                        .isInstanceOf(AppendResult.Deleted.class);
                return DELETED;
            }
            var kept = cluster.client.retention(name).get().join();
            return new State(
                    eventsIn(cluster, name),
                    kept.nextPosition(),
                    cluster.blocking.describe(name).factor(),
                    kept.retention().maxAgeMillis(),
                    kept.retention().maxCount(),
                    StreamContents.storedMetadata(cluster, name).map(RandomStream::describeMetadata));
        }
    }

    final String name;
    private final TestCluster cluster;
    private final SplittableRandom random;
    private final List<String> events = new ArrayList<>();
    private int first;
    private int factor = 1;
    private long maxAgeMillis;
    private int maxCount;
    private Optional<StreamMetadata> metadata = Optional.empty();
    private boolean deleted;

    RandomStream(TestCluster cluster, String name, SplittableRandom random) {
        this.cluster = cluster;
        this.name = name;
        this.random = random;
        append();
    }

    static List<String> eventsIn(TestCluster cluster, String name) {
        return cluster.blocking.read(name, 0, Integer.MAX_VALUE).stream()
                .map(stored -> describe(stored.position(), stored.event()))
                .toList();
    }

    State state() {
        return deleted
                ? State.DELETED
                : new State(
                        List.copyOf(events.subList(first, events.size())),
                        events.size(),
                        factor,
                        maxAgeMillis,
                        maxCount,
                        metadata.map(latest -> describeMetadata(latest.asEvent())));
    }

    void change() throws InterruptedException {
        if (deleted) {
            return;
        }
        switch (random.nextInt(30)) {
            case 0 -> {
                cluster.client.retention(name).deleteForGood().join();
                deleted = true;
            }
            case 1, 2 -> {
                cluster.client.retention(name).delete().join();
                first = events.size();
            }
            case 3, 4, 5 -> {
                first = random.nextInt(first, events.size() + 1);
                cluster.client.retention(name).truncateBefore(first).join();
            }
            case 6, 7, 8, 9, 10 -> setLimits();
            case 11, 12 -> {
                factor = random.nextInt(1, 4);
                cluster.wave(name, factor);
            }
            default -> append();
        }
    }

    /** From one empty event up to the most events, the largest event and the largest append. */
    void append() {
        if (deleted) {
            return;
        }
        int count = List.of(1, 1, 3, 7, 60, 5_000).get(random.nextInt(6));
        int mostBytes = Math.min(Limits.MAX_EVENT_BYTES, Limits.MAX_APPEND_BYTES / count) - EventBlock.HEADER_BYTES - 3;
        int bytes = List.of(0, 20, 150, mostBytes).get(random.nextInt(4));
        List<Event> append = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] data = new byte[bytes];
            random.nextBytes(data);
            append.add(new Event(new UUID(random.nextLong(), random.nextLong()), "e", new byte[i % 3], data, false));
            events.add(describe(events.size(), append.getLast()));
        }
        assertThat(cluster.blocking.append(name, append))
                .isEqualTo(new AppendResult.Appended(events.size() - count, events.size()));
        applyCount();
    }

    private void setLimits() {
        var before = new StreamMetadata.NewLimits(maxAgeMillis, maxCount);
        maxAgeMillis = random.nextInt(2) * DAY_MILLIS;
        maxCount = List.of(0, 0, 2, 100).get(random.nextInt(4));
        if (random.nextBoolean()) {
            cluster.client.retention(name).limit(maxAgeMillis, maxCount).join();
            var after = new StreamMetadata.NewLimits(maxAgeMillis, maxCount);
            metadata = metadata.map(latest -> after.equals(before) ? latest : latest.afterNewLimits(after));
        } else {
            Event set = Events.json("$metadata", "{}");
            cluster.client
                    .metadata(name)
                    .set(StreamliftClient.ANY_POSITION, set, 0, maxAgeMillis, maxCount)
                    .join();
            metadata = Optional.of(new StreamMetadata(
                    metadata.map(latest -> latest.revision() + 1).orElse(0L), 0, set));
        }
        applyCount();
    }

    private void applyCount() {
        first = maxCount == 0 ? first : Math.max(first, events.size() - maxCount);
    }

    private static String describeMetadata(StoredEvent set) {
        return describe(set.position(), set.event()) + " "
                + Arrays.hashCode(set.event().metadata());
    }

    private static String describe(long position, Event event) {
        return position + " " + event.id() + " " + event.metadata().length + " " + Arrays.hashCode(event.data());
    }
}
