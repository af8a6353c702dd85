package io.streamlift.faults.load;

import io.streamlift.client.StreamliftClient;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** What a backup that begins now owes: each steady stream, as far as its clients have seen it. */
public final class OwedEvents {
    private final Map<String, Long> lengths;

    public OwedEvents(Population population) {
        lengths = population.all().stream()
                .filter(stream -> stream.name().startsWith(population.steadyPrefix()))
                .collect(Collectors.toMap(Stream::name, Stream::length));
    }

    /** Compares them with the original streams, which the checker compares with the clients' record. */
    public void expectIn(StreamliftClient restored, Operator operator, Recorder recorder) throws InterruptedException {
        for (Map.Entry<String, Long> owed : lengths.entrySet()) {
            recorder.expect(
                    Promise.BACKUP,
                    isRestored(StreamName.of(owed.getKey()), owed.getValue(), restored, operator),
                    "the first " + owed.getValue() + " events of " + owed.getKey() + " are restored");
        }
    }

    private static boolean isRestored(StreamName stream, long length, StreamliftClient restored, Operator operator)
            throws InterruptedException {
        for (long next = 0; next < length; ) {
            long from = next;
            EventBlock original = operator.insist(
                            () -> operator.client().transfer(stream).read(from, length))
                    .events();
            EventBlock copy = operator.insist(() -> restored.transfer(stream).read(from, length))
                    .events();
            int count = Math.min(original.count(), copy.count());
            if (count == 0 || !Arrays.equals(comparable(original, count), comparable(copy, count))) {
                return false;
            }
            next += count;
        }
        return true;
    }

    /** A restore may flag an old event as undated, to save a mark of its age. No reader is shown that bit, and all others must be equal. */
    private static byte[] comparable(EventBlock page, int count) {
        EventBlock events = page.slice(0, count);
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            events.flagUndated(offset);
        }
        return events.bytes();
    }
}
