package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Makes each event from its number, so that whoever reads one can tell whether every byte is what was written. */
final class Payloads {
    private static final int LARGE_BYTES = 24_000;

    private final long salt = UUID.randomUUID().getMostSignificantBits();
    private final AtomicLong issued = new AtomicLong();

    /** The first of so many numbers that nothing else will get. */
    long reserve(int count) {
        return issued.getAndAdd(count);
    }

    List<Event> events(long first, int count) {
        return IntStream.range(0, count).mapToObj(index -> event(first + index)).toList();
    }

    Seen identify(long position, Event found) {
        long number = found.id().getLeastSignificantBits();
        Event written = event(number);
        boolean same = found.id().equals(written.id())
                && found.type().equals(written.type())
                && found.json() == written.json()
                && Arrays.equals(found.metadata(), written.metadata())
                && Arrays.equals(found.data(), written.data());
        return new Seen(position, same ? number : Entry.GARBLED);
    }

    List<Seen> identify(List<StoredEvent> events) {
        return events.stream()
                .map(stored -> switch (stored.kind()) {
                    case ORDINARY -> identify(stored.position(), stored.event());
                    case ERASED -> new Seen(stored.position(), Entry.ERASED);
                    case ERASURE -> new Seen(stored.position(), Entry.ERASURE);
                })
                .toList();
    }

    private Event event(long number) {
        SplittableRandom random = new SplittableRandom(number);
        byte[] data = new byte[1 + random.nextInt(random.nextInt(400) == 0 ? LARGE_BYTES : 160)];
        random.nextBytes(data);
        byte[] metadata =
                random.nextBoolean() ? new byte[0] : Long.toString(number).getBytes(StandardCharsets.UTF_8);
        return new Event(new UUID(salt, number), "type-" + random.nextInt(8), metadata, data, false);
    }
}
