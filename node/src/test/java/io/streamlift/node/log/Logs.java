package io.streamlift.node.log;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Builds small logs for tests. An event's id is its ballot's term and its position, so a fork shows in the ids. */
public final class Logs {
    public static final StreamName STREAM = StreamName.of("chat/1");

    private Logs() {}

    public static Ballot term(int term) {
        return new Ballot(1, false, term, 1, 1);
    }

    public static EventBlock events(int term, long first, int count, int bytesEach) {
        return EventBlock.of(IntStream.range(0, count)
                .mapToObj(i -> new Event(new UUID(term, first + i), "", new byte[0], new byte[bytesEach], false))
                .toList());
    }

    /** Adds a mark if the term is new, and then events. */
    static void lead(StreamLog log, int term, int count, int bytesEach) {
        long end = log.last().position();
        if (!log.last().ballot().equals(term(term))) {
            log.write(new LogSlice(log.last(), List.of(Run.mark(term(term), end)), log.committed()));
        }
        if (count > 0) {
            log.write(new LogSlice(
                    log.last(),
                    List.of(new Run(term(term), end, events(term, end, count, bytesEach))),
                    log.committed()));
        }
    }

    static void accept(StreamLog log, LogSlice slice) {
        LogSlice lacking = log.lacking(slice);
        if (lacking == null) {
            log.commit(slice.committed().min(slice.end()));
        } else {
            log.write(lacking);
        }
    }

    /** The term that wrote each event in memory. */
    static List<Long> authors(StreamLog log) {
        long end = log.last().position();
        return log.events(0, end, false, Integer.MAX_VALUE).toEvents(0).stream()
                .map(stored -> stored.event().id().getMostSignificantBits())
                .toList();
    }
}
