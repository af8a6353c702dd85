package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Began;
import io.streamlift.faults.history.Entry.Note;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.RecordFiles;
import io.streamlift.faults.history.Recorder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** What a record holds, and which promises it breaks. Only the earliest few violations of each are kept. */
public final class Verdict {
    static final String RETENTION = "retention, ";
    static final String FED = "items of the feed, ";
    static final String ERASURES = "erasures: ";
    static final String INTRUDERS = "requests by intruders: ";
    static final String SURVEYED = "claims tested, ";
    static final String STREAMS = "streams";
    static final String UNREAD = "streams not read back whole";

    private static final int EXAMPLES = 8;
    private static final int FAULTS_SHOWN = 6;
    private static final int LINE_LENGTH = 420;

    private final History run;
    private final Map<String, Long> counts = new TreeMap<>();
    private final Map<Promise, Long> broken = new EnumMap<>(Promise.class);
    private final Map<Promise, List<Violation>> examples = new EnumMap<>(Promise.class);

    Verdict(History run) {
        this.run = run;
    }

    public boolean passed() {
        return broken.isEmpty();
    }

    public List<Violation> examples() {
        return examples.values().stream().flatMap(List::stream).toList();
    }

    /** How often something happened, by its name in the report. */
    public long countOf(String name) {
        return counts.getOrDefault(name, 0L);
    }

    /** The share of the streams that ended as lost, were shortened by a recovery, or could not be read. */
    public double percentUnread() {
        return 100.0 * countOf(UNREAD) / Math.max(1, countOf(STREAMS));
    }

    public String report() {
        List<String> lines = new ArrayList<>();
        run.all(Began.class).forEach(began -> lines.add(began.description() + "\nbegan " + began.clock() + "\n"));
        counts.forEach((name, count) -> lines.add(String.format(Locale.ROOT, "%,13d  %s", count, name)));
        lines.add(String.format(
                Locale.ROOT, "%12.1f%%  of the streams were lost or not read back whole%n", percentUnread()));
        for (Promise promise : Promise.values()) {
            String result = broken.containsKey(promise) ? "BROKEN x" + broken.get(promise) : unbroken(promise);
            lines.add(String.format("%-13s %-13s %s", promise, result, promise.summary()));
        }
        examples().forEach(violation -> describe(violation, lines));
        lines.add(passed() ? "\nPASSED" : "\nFAILED");
        return String.join("\n", lines) + "\n";
    }

    void count(String name, long more) {
        counts.merge(name, more, Long::sum);
    }

    void add(Violation violation) {
        broken.merge(violation.promise(), 1L, Long::sum);
        List<Violation> kept = examples.computeIfAbsent(violation.promise(), _ -> new ArrayList<>());
        kept.add(violation);
        kept.sort(Comparator.comparingLong(Violation::time));
        // One cause often breaks a promise thousands of times, and must not crowd out the next.
        for (int index = kept.size() - 1; index > 0; index--) {
            if (isEcho(kept.get(index - 1), kept.get(index))) {
                kept.remove(index);
            }
        }
        if (kept.size() > EXAMPLES) {
            kept.removeLast();
        }
    }

    private String unbroken(Promise promise) {
        return switch (promise) {
            case P4, AVAILABILITY -> RunFacts.of(run).timed() ? "held" : "not timed";
            case P8 -> heldIfTried(RETENTION);
            case P10 -> heldIfTried(FED);
            case P11 -> heldIfTried(ERASURES);
            case ACCESS -> heldIfTried(INTRUDERS);
            case SAFE, PROVEN, HEALTHY, WAITING, LOST -> heldIfTried(SURVEYED + promise);
            default -> "held";
        };
    }

    private String heldIfTried(String counted) {
        return counts.keySet().stream().anyMatch(name -> name.startsWith(counted)) ? "held" : "not tried";
    }

    private static boolean isEcho(Violation earlier, Violation later) {
        return later.time() - earlier.time() < 10_000_000
                && earlier.what().replaceAll("\\d+", "").equals(later.what().replaceAll("\\d+", ""));
    }

    private void describe(Violation violation, List<String> lines) {
        lines.add(String.format(
                "%n%s at %s in %s: %s",
                violation.promise(), Recorder.seconds(violation.time()), violation.where(), violation.what()));
        for (Entry entry : violation.evidence()) {
            String line = RecordFiles.format(entry);
            lines.add("    " + (line.length() > LINE_LENGTH ? line.substring(0, LINE_LENGTH) + "..." : line));
        }
        List<Note> before = run.all(Note.class).stream()
                .filter(note -> note.topic().equals(Recorder.FAULT) && note.end() <= violation.time())
                .toList();
        before.subList(Math.max(0, before.size() - FAULTS_SHOWN), before.size())
                .forEach(note -> lines.add("    after " + Recorder.seconds(note.end()) + ": " + note.text()));
    }
}
