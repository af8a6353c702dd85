package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Delivery;
import io.streamlift.faults.history.Entry.Expectation;
import io.streamlift.faults.history.Entry.Finished;
import io.streamlift.faults.history.Entry.Note;
import io.streamlift.faults.history.Entry.OfStream;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.TailEnded;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.RecordFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks a saved record, a part at a time. */
public final class Checker {
    private static final String CLUSTER = "the cluster";

    /** In a shorter run, one unlucky disk can decide the share of streams that are lost. A part of a run has no such allowance. */
    private static final long LONG_RUN_MICROS = 600_000_000;

    private static final int MOST_PERCENT_UNREAD = 10;

    private Checker() {}

    public static Verdict check(Path record) {
        History run = new History(RecordFiles.read(record, RecordFiles.RUN));
        Verdict verdict = new Verdict(run);
        checkRun(run, verdict);
        RunFacts facts = RunFacts.of(run);
        for (int part = 0; part < RecordFiles.PARTS; part++) {
            Map<String, List<Entry>> streams = new TreeMap<>();
            for (Entry entry : RecordFiles.read(record, part)) {
                streams.computeIfAbsent(((OfStream) entry).stream(), _ -> new ArrayList<>())
                        .add(entry);
            }
            streams.forEach((stream, entries) -> checkStream(stream, new History(entries), facts, verdict));
        }
        for (Finished finished : run.all(Finished.class)) {
            boolean isLong = finished.end() >= LONG_RUN_MICROS
                    || !run.all(Entry.PartOfRun.class).isEmpty();
            if (isLong && verdict.percentUnread() >= MOST_PERCENT_UNREAD) {
                String what = "too many streams were not read back whole, so too little was checked";
                verdict.add(new Violation(Promise.RECORD, CLUSTER, finished.end(), what, List.of()));
            }
        }
        return verdict;
    }

    private static void checkRun(History run, Verdict verdict) {
        for (Expectation expectation : run.all(Expectation.class)) {
            verdict.count("expectations: " + expectation.promise(), 1);
            if (!expectation.met()) {
                String what = "expected that " + expectation.text();
                verdict.add(new Violation(expectation.promise(), CLUSTER, expectation.end(), what, List.of()));
            }
        }
        for (Entry.WaitingCount count : run.all(Entry.WaitingCount.class)) {
            if (count.counted() < count.found()) {
                String what = "more streams waited than were counted";
                verdict.add(new Violation(Promise.WAITING, CLUSTER, count.end(), what, List.of(count)));
            }
        }
        verdict.count(
                "disks of nodes harmed",
                run.all(Entry.Harm.class).stream()
                        .map(Entry.Harm::node)
                        .distinct()
                        .count());
        run.all(Entry.GroupBegan.class).forEach(_ -> verdict.count("groups of the feed made", 1));
        run.all(Entry.Probe.class).forEach(probe -> checkProbe(probe, verdict));
        if (run.all(Finished.class).isEmpty()) {
            verdict.add(new Violation(Promise.RECORD, CLUSTER, 0, "the run broke off", List.of()));
        }
        run.all(Note.class).stream()
                .filter(note -> note.topic().equals("episode") || note.topic().equals("skipped"))
                .forEach(note -> verdict.count(note.topic() + ": " + note.text(), 1));
    }

    /** A node that cannot tell may say to retry. Any other answer to an intruder gives something away. */
    private static void checkProbe(Entry.Probe probe, Verdict verdict) {
        Outcome outcome = probe.outcome();
        verdict.count((probe.rightful() ? "requests with a new token: " : Verdict.INTRUDERS) + outcome, 1);
        Outcome right = probe.rightful() ? Outcome.OK : Outcome.DENIED;
        if (outcome != right && outcome != Outcome.REFUSED && outcome != Outcome.UNKNOWN) {
            String what = "a request with " + probe.who() + " was answered " + outcome;
            verdict.add(new Violation(Promise.ACCESS, CLUSTER, probe.end(), what, List.of(probe)));
        }
    }

    private static void checkStream(String stream, History history, RunFacts facts, Verdict verdict) {
        StreamCheck check = new StreamCheck(stream, history, facts);
        check.violations().forEach(verdict::add);
        verdict.count(Verdict.STREAMS, 1);
        verdict.count(Verdict.UNREAD, check.wasReadBackWhole() ? 0 : 1);
        verdict.count("streams that ended as lost with a disk at factor 1 or 2", check.isExcusablyLost() ? 1 : 0);
        verdict.count("streams that a recovery shortened", check.wasShortened() ? 1 : 0);
        Set<Long> sent = new HashSet<>();
        for (Entry entry : history.entries()) {
            if (entry instanceof Entry.Call call && call.via().startsWith(Entry.GRPC)) {
                verdict.count("over gRPC, " + call.getClass().getSimpleName() + ": " + call.outcome(), 1);
            }
            switch (entry) {
                case Entry.Trim trim ->
                    verdict.count(
                            Verdict.RETENTION
                                    + trim.kind()
                                    + (trim.change().hasCondition() ? " with a condition: " : ": ")
                                    + trim.outcome(),
                            1);
                case Entry.Fed item -> verdict.count(Verdict.FED + item.news(), 1);
                case Entry.Erase call -> verdict.count(Verdict.ERASURES + call.outcome(), 1);
                case Entry.TailOpened opened
                when opened.via().startsWith(Entry.GRPC) -> verdict.count("over gRPC, tails opened", 1);
                case Append call ->
                    verdict.count((sent.add(call.event()) ? "appends: " : "retries: ") + call.outcome(), 1);
                case Read read -> {
                    verdict.count("reads: " + read.outcome(), 1);
                    verdict.count(
                            read.via().equals(Entry.READ_BACK) ? "events read back" : "events read",
                            read.seen().size());
                }
                case Delivery delivery ->
                    verdict.count("events delivered", delivery.seen().size());
                case TailEnded ended ->
                    verdict.count(ended.error().isEmpty() ? "tails closed" : "tails ended by an error", 1);
                case Entry.Surveyed surveyed ->
                    verdict.count(Verdict.SURVEYED + surveyed.status() + ": " + surveyed.claim(), 1);
                case Entry.Recovery recovery
                when recovery.succeeded() ->
                    verdict.count(
                            recovery.whole() ? "recoveries from a sound copy" : "recoveries that may lose events", 1);
                default -> {}
            }
        }
    }
}
