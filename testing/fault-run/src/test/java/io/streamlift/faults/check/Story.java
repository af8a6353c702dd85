package io.streamlift.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A record of one stream, written by hand. Requests follow each other without overlap. It starts soundly, with event 0
 * at position 0 and the batch of events 1 and 2 behind it, and each test doctors what comes next.
 */
final class Story {
    static final long ANY = Entry.NOWHERE;
    static final String STREAM = "run" + Entry.STEADY + "1";
    static final long SECOND = 1_000_000;

    private static final long LAST_EVENT = 99;

    final List<Entry> entries = new ArrayList<>();
    final String stream;
    private final Path dir;
    private long clock;

    Story(Path dir) {
        this(dir, STREAM);
    }

    Story(Path dir, String stream) {
        this.stream = stream;
        this.dir = dir;
        add(new Entry.Began(tick(), "", "a story", true));
        acknowledged(0, 1, 0, 0).acknowledged(1, 2, ANY, 1);
    }

    static List<Seen> run(long from, int step, long... events) {
        return IntStream.range(0, events.length)
                .mapToObj(i -> new Seen(from + (long) step * i, events[i]))
                .toList();
    }

    long tick() {
        return ++clock;
    }

    Story pass(long micros) {
        clock += micros;
        return this;
    }

    Story add(Entry entry) {
        entries.add(entry);
        return this;
    }

    Story acknowledged(long event, int count, long expected, long position) {
        return call("java", event, count, expected, Outcome.OK, position, position + count);
    }

    Story conflict(long event, long expected, long next) {
        return call("java", event, 1, expected, Outcome.CONFLICT, ANY, next);
    }

    Story conflictInDoubt(long event, long expected, long end) {
        String detail = "the stream ends at " + end + ", but an earlier attempt may yet be stored at " + expected;
        return add(new Append(stream, "java", tick(), tick(), event, 1, expected, Outcome.UNKNOWN, ANY, ANY, detail));
    }

    Story failed(long event, int count, long expected, Outcome outcome) {
        return call("java", event, count, expected, outcome, ANY, ANY);
    }

    Story call(String via, long event, int count, long expected, Outcome outcome, long position, long next) {
        return add(new Append(stream, via, tick(), tick(), event, count, expected, outcome, position, next, ""));
    }

    /** A forward read with a limit of 10. */
    Story read(long from, long... events) {
        return read(from, false, Outcome.OK, run(from, 1, events));
    }

    Story read(long from, boolean backward, Outcome outcome, List<Seen> seen) {
        return add(new Read(stream, "java", tick(), tick(), from, 10, backward, outcome, seen, ""));
    }

    Story change(Change change, Outcome outcome) {
        return change(change, outcome, ANY, ANY);
    }

    Story change(Change change, Outcome outcome, long first, long next) {
        return add(new Entry.Trim(stream, "java", tick(), tick(), change, outcome, first, next, ""));
    }

    Story tail(long asked, long from) {
        return add(new Entry.TailOpened(stream, 1, "java-1", tick(), tick(), asked, from));
    }

    Story delivery(long from, long... events) {
        return add(new Entry.Delivery(stream, 1, tick(), run(from, 1, events)));
    }

    Story tailEnd(long target, String error) {
        return add(new Entry.TailEnded(stream, 1, tick(), target, error));
    }

    /** Ends as a run does: one more append, and a read-back that finds these events and then that one. */
    Story endsWith(long... events) {
        long[] all = Arrays.copyOf(events, events.length + 1);
        all[events.length] = LAST_EVENT;
        call(Entry.READ_BACK, LAST_EVENT, 1, ANY, Outcome.OK, events.length, all.length);
        return ending(Outcome.OK, run(0, 1, all), List.of(1, 2, 3));
    }

    Story ending(Outcome outcome, List<Seen> seen, List<Integer> quorum) {
        add(new Read(stream, Entry.READ_BACK, tick(), tick(), 0, 100, false, outcome, seen, ""));
        return add(new Entry.Ending(stream, tick(), quorum, false, List.of())).add(new Entry.Finished(tick()));
    }

    /** Saves the record and checks the files. Each violation is given as its promise and its sentence. */
    List<String> violations() {
        try {
            Path record = Files.createTempDirectory(dir, "record");
            try (Recorder recorder = new Recorder(record, _ -> {})) {
                entries.forEach(recorder::add);
            }
            Verdict verdict = Checker.check(record);
            assertThat(verdict.report()).endsWith(verdict.examples().isEmpty() ? "PASSED\n" : "FAILED\n");
            return verdict.examples().stream()
                    .map(found -> found.promise() + " " + found.what())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
