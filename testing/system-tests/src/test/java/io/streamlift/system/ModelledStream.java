package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.Event;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** A stream with one writer, who appends, erases and truncates. Others judge what they read by the states that it may have had meanwhile. */
final class ModelledStream {
    /** {@code maxEnd} bounds its disk space. A stream that gets there is no longer written. */
    record Shape(String name, int eventBytes, int maxAppend, long maxCount, boolean isTruncated, long maxEnd) {}

    record State(long firstKept, long end) {}

    /** As a count: no limit. */
    static final long ALL = Long.MAX_VALUE;

    final Shape shape;

    private final StreamliftClient client;
    private final Set<Long> ends = ConcurrentHashMap.newKeySet();
    private final Set<Long> erasures = ConcurrentHashMap.newKeySet();

    /** The stream is at least this far. */
    volatile State acknowledged = new State(0, 0);

    /** The stream is at most this far. */
    volatile State sent = acknowledged;

    ModelledStream(StreamliftClient client, Shape shape, SplittableRandom random) {
        this.client = client;
        this.shape = shape;
        append(random);
        if (shape.maxCount != ALL) {
            client.retention(shape.name)
                    .limit(Retention.UNLIMITED, shape.maxCount)
                    .join();
        }
    }

    void change(SplittableRandom random) {
        long firstKept = sent.firstKept;
        long end = sent.end;
        int choice = random.nextInt(20);
        if (end >= shape.maxEnd) {
            return;
        }
        if (choice < 2 && shape.maxCount > 1) {
            long from = random.nextLong(firstKept, end);
            erasures.add(end);
            send(firstKept, end + 1);
            client.erase(
                            shape.name,
                            LongStream.range(from, Math.min(end, from + 12))
                                    .boxed()
                                    .toList())
                    .join();
        } else if (choice == 2 && shape.isTruncated) {
            send(random.nextLong(firstKept, end), end);
            client.retention(shape.name).truncateBefore(sent.firstKept).join();
        } else {
            append(random);
        }
        acknowledged = sent;
    }

    private void append(SplittableRandom random) {
        long first = sent.end;
        send(sent.firstKept, first + 1 + random.nextInt(shape.maxAppend));
        List<Event> events = LongStream.range(first, sent.end)
                .mapToObj(position -> new Event(idAt(position), "t", new byte[0], new byte[shape.eventBytes], false))
                .toList();
        assertThat(client.append(shape.name, first, events).join()).isInstanceOf(AppendResult.Appended.class);
        acknowledged = sent;
    }

    private void send(long firstKept, long end) {
        ends.add(end);
        sent = new State(Math.max(firstKept, end - Math.min(end, shape.maxCount)), end);
    }

    private static UUID idAt(long position) {
        return new UUID(1, position);
    }

    boolean hasEvent(long position, UUID id) {
        return position < sent.end && (erasures.contains(position) || id.equals(idAt(position)));
    }

    /** Whether it may have ended there at some time since it was in that state. */
    boolean mayHaveEndedAt(long end, State since) {
        return end >= since.end && ends.contains(end);
    }

    boolean mayHaveBegunAt(long firstKept, State since) {
        return firstKept >= since.firstKept && firstKept <= sent.firstKept;
    }
}
