package io.streamlift.faults.check;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Call;
import io.streamlift.faults.history.Entry.Claim;
import io.streamlift.faults.history.Entry.Ending;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.Recovery;
import io.streamlift.faults.history.Entry.Span;
import io.streamlift.faults.history.Entry.Surveyed;
import io.streamlift.faults.history.Entry.TailOpened;
import io.streamlift.faults.history.Entry.Trim;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Every check of one stream. */
final class StreamCheck {
    private static final long PROMOTION_MICROS = 2_000_000;

    /** The documents say "about a second at worst" for the takeover; the client must also notice, and find it. */
    static final long FAILOVER_MICROS = 5_000_000;

    private static final Pattern CONFLICT_IN_DOUBT =
            Pattern.compile("the stream ends at (\\d+), but an earlier attempt");

    private final RunFacts run;
    private final History history;
    private final Findings findings;
    private final List<Integer> quorum;

    /** The most that changes of retention can have taken by a time, until the history forks. */
    private LongUnaryOperator mayBeGoneAt = _ -> 0;

    StreamCheck(String stream, History history, RunFacts run) {
        this.run = run;
        this.history = history.withoutErasuresBeyondAFork();
        this.findings = new Findings(stream, new LinkedHashSet<>());
        this.quorum = history.all(Ending.class).stream()
                .findFirst()
                .map(Ending::quorum)
                .orElse(List.of());
    }

    Set<Violation> violations() {
        Sequence sequence = isTrimmed() ? checkTrimmed() : checkKept();
        for (Call call : history.all(Call.class)) {
            checkOutcome(call);
            boolean inDoubt = call instanceof Append append && isConflictInDoubt(append, sequence);
            checkDelay(call, isRetryable(call.outcome()) && !inDoubt);
        }
        history.all(Surveyed.class).forEach(this::checkClaim);
        history.all(Recovery.class).forEach(recovery -> checkRecovery(recovery, sequence));
        checkFeedAndErasures();
        checkEnding();
        return findings.violations();
    }

    /** Whether the stream ended as lost, as the limits allow it to. */
    boolean isExcusablyLost() {
        return readBack().stream()
                .anyMatch(read -> read.outcome() == Outcome.LOST && run.excusesLoss(quorum, read.end()));
    }

    /** Whether a recovery gave up events that had been acknowledged. */
    boolean wasShortened() {
        return history.all(Recovery.class).stream()
                .filter(Recovery::succeeded)
                .anyMatch(recovery -> history.all(Append.class).stream()
                        .anyMatch(call -> call.outcome() == Outcome.OK
                                && call.end() <= recovery.start()
                                && call.next() > recovery.length()));
    }

    /** Whether the read-back could check every event that was acknowledged and not deleted. */
    boolean wasReadBackWhole() {
        return (wasReadBack() || isDeleted()) && !wasShortened();
    }

    private boolean isDeleted() {
        return readBack().stream().anyMatch(read -> read.outcome() == Outcome.DELETED);
    }

    /** The quorum that a "lost" spoke of: the one that the next recovery found, or else the last. */
    private List<Integer> quorumAt(long time) {
        return history.all(Recovery.class).stream()
                .filter(recovery -> recovery.end() >= time)
                .findFirst()
                .map(Recovery::quorum)
                .orElse(quorum);
    }

    private void checkClaim(Surveyed surveyed) {
        Outcome outcome = surveyed.outcome();
        Claim found = isRetryable(outcome) ? Claim.WAITS : outcome == Outcome.LOST ? Claim.LOST : Claim.SERVES;
        if (found != surveyed.claim()) {
            String what = "the status said " + surveyed.claim() + " of a stream that answered " + outcome;
            findings.add(surveyed.status(), what, surveyed);
        }
    }

    /** That a whole copy comes back whole needs no check here, since nothing that follows is excused. */
    private void checkRecovery(Recovery recovery, Sequence sequence) {
        if (!run.excusesLoss(recovery.quorum(), recovery.start())) {
            findings.add(Promise.LOSS, "a stream whose quorum is " + recovery.quorum() + " was lost", recovery);
        }
        if (recovery.whole() && !recovery.succeeded() && sequence.lengthBefore(recovery.start()) > 0) {
            findings.add(Promise.LOSS, "a stream could not be recovered from a sound copy", recovery);
        }
    }

    private boolean isTrimmed() {
        return findings.stream().contains(Entry.TRIMMED);
    }

    private Sequence checkKept() {
        History surviving = history.withErasuresAsAppends();
        for (Recovery fork : history.forks()) {
            checkAnswers(surviving.until(fork), false);
            surviving = surviving.after(fork);
        }
        Sequence sequence = checkAnswers(surviving, wasReadBack());
        new TailChecks(sequence, findings, run, _ -> 0).run(history);
        return sequence;
    }

    /** The documents leave open what is kept of a history that has forked, so it is checked only up to the fork. */
    private Sequence checkTrimmed() {
        List<Recovery> forks = history.forks();
        History branch = RetentionChecks.withoutEmptyConflicts(history.untilAnyFork());
        Sequence sequence = new Sequence(branch, false, findings);
        new AppendChecks(sequence, findings).run();
        RetentionChecks retention = new RetentionChecks(branch, sequence, run.unmeasuredOf(branch), findings);
        retention.run();
        mayBeGoneAt = retention.floor()::mayBeGoneAt;
        if (forks.isEmpty()) {
            new TailChecks(sequence, findings, run, mayBeGoneAt).run(history);
        }
        return sequence;
    }

    /** After the last fork a group is owed what a new group would be. */
    private void checkFeedAndErasures() {
        History first = history.untilAnyFork();
        List<Recovery> forks = history.forks();
        for (Entry.GroupBegan group : run.groupsOf(findings.stream())) {
            FeedChecks checks = new FeedChecks(first, group, mayBeGoneAt, findings);
            checks.checkItems();
            if (!forks.isEmpty()) {
                Recovery last = forks.getLast();
                long began = Math.max(group.end(), last.end());
                checks = new FeedChecks(
                        history.withoutEventsFedBefore(last),
                        new Entry.GroupBegan(began, group.group(), group.prefix()),
                        _ -> isTrimmed() ? Long.MAX_VALUE : 0,
                        findings);
                checks.checkItems();
            }
            if (run.awaitedGroups().contains(group.group()) && !isExcusablyLost()) {
                checks.checkNothingIsOwed();
                checks.checkToldOfRecoverySince(group.end());
            }
        }
        if (isErasing() || !first.all(Entry.Fed.class).isEmpty()) {
            ContentChecks contents = new ContentChecks(first, findings);
            contents.checkItems();
            if (isErasing()) {
                contents.checkReads();
            }
        }
    }

    private boolean isErasing() {
        return findings.stream().contains(Entry.ERASING);
    }

    private Sequence checkAnswers(History branch, boolean complete) {
        // No read says which of the erasures that ended "unknown" it shows, nor which event was erased.
        Sequence sequence = isErasing()
                ? new Sequence(branch.withOrdinaryEventsOnly(), false, findings)
                : new Sequence(branch, complete, findings);
        new AppendChecks(sequence, findings).run();
        branch.all(Read.class).forEach(new ReadChecks(sequence, findings)::check);
        branch.all(TailOpened.class).stream()
                .filter(opened -> opened.asked() == Entry.NOWHERE)
                .forEach(opened -> sequence.checkLength(opened.from(), opened.start(), opened, Promise.P7));
        return sequence;
    }

    private void checkOutcome(Call answer) {
        Outcome outcome = answer.outcome();
        if (outcome == Outcome.LOST && !run.excusesLoss(quorumAt(answer.start()), answer.end())) {
            String what = "a stream whose quorum is " + quorumAt(answer.start()) + " was said to be lost";
            findings.add(Promise.LOSS, what, answer);
        } else if (outcome == Outcome.DENIED) {
            findings.add(Promise.ACCESS, "a request was denied that its token allows", answer);
        } else if (outcome == Outcome.DELETED && !isTrimmed()) {
            findings.add(Promise.P8, "the stream is deleted for good, which nobody asked for", answer);
        } else if (outcome == Outcome.UNEXPECTED) {
            findings.add(Promise.REFUSAL, "a valid request got an answer that no document allows", answer);
        } else if (answer.via().startsWith(Entry.GRPC) && answer.detail().startsWith("INTERNAL")) {
            // The outcome is unknown, as with any broken connection, but no fault of a run can garble one.
            findings.add(Promise.REFUSAL, "a gRPC connection carried what is not HTTP/2", answer);
        }
    }

    private static boolean isRetryable(Outcome outcome) {
        return outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN;
    }

    /**
     * After a broken connection, the client rightly says "unknown" for a conflict with a stream that is too short. The
     * stream was served then, so the answer must name a fresh end. Only its sentence tells it from any other "unknown".
     */
    private boolean isConflictInDoubt(Append call, Sequence sequence) {
        Matcher conflict = CONFLICT_IN_DOUBT.matcher(call.detail());
        if (call.outcome() != Outcome.UNKNOWN || !conflict.find()) {
            return false;
        }
        long end = Long.parseLong(conflict.group(1));
        long known = sequence.lengthBefore(call.start());
        boolean calm = run.spanAt(call.start()).filter(Span::calm).isPresent();
        return !calm && known <= end && end < call.expected();
    }

    private void checkDelay(Call answer, boolean turnedAway) {
        long start = answer.start();
        Span span = run.timed() ? run.spanAt(start).orElse(null) : null;
        if (span == null) {
            return;
        }
        long waited = Math.min(answer.end(), span.end()) - start;
        boolean failed = turnedAway && answer.end() < span.end();
        if (span.calm() && answer instanceof Append && waited > PROMOTION_MICROS) {
            findings.add(Promise.P4, "with waves but no fault, an append took over 2 s", answer, span);
        }
        boolean steady = findings.stream().contains(Entry.STEADY) && (span.calm() || mustRideOut(answer, span));
        if (steady && (failed || waited > FAILOVER_MICROS)) {
            findings.add(Promise.AVAILABILITY, "a settled stream at factor 3 was not served in 5 s", answer, span);
        }
    }

    private boolean mustRideOut(Call call, Span fault) {
        boolean nodesAreUp = run.harmsOnlyTheRegistry(fault);
        if (call instanceof Trim trim && trim.kind() != Change.Kind.LOOK && nodesAreUp) {
            return false;
        }
        if (call instanceof Append append && nodesAreUp && new HeldAppends(history, run, fault).excuses(append)) {
            return false;
        }
        // An HTTP or gRPC request goes to one node, which may be the very one that is down.
        boolean toOneNode = call.via().startsWith("http") || call.via().startsWith(Entry.GRPC);
        return !toOneNode || (nodesAreUp && run.extended());
    }

    private void checkEnding() {
        List<Ending> endings = history.all(Ending.class);
        if (endings.isEmpty()) {
            findings.add(
                    Promise.RECORD,
                    "the stream was not read back",
                    history.entries().getLast());
            return;
        }
        Ending ending = endings.getFirst();
        if (isExcusablyLost() || isDeleted()) {
            return;
        }
        if (!wasReadBack()) {
            findings.add(Promise.RECOVERY, "the stream could not be read back whole", ending);
        }
        if (history.all(Append.class).stream()
                .noneMatch(call -> call.via().equals(Entry.READ_BACK) && call.outcome() == Outcome.OK)) {
            findings.add(Promise.RECOVERY, "the stream accepted no append after the faults", ending);
        }
        if (ending.moving() || !ending.behind().isEmpty()) {
            findings.add(Promise.RECOVERY, "the stream was left in mid-move, or with a copy behind", ending);
        }
    }

    /** Whether pages lead from position 0 to one that is short of its limit. */
    private boolean wasReadBack() {
        long next = 0;
        for (Read page : readBack()) {
            if (page.outcome() == Outcome.OK && !page.backward() && page.from() == next) {
                if (page.seen().size() < page.limit()) {
                    return true;
                }
                next = page.seen().getLast().at() + 1;
            }
        }
        return false;
    }

    private List<Read> readBack() {
        return history.all(Read.class).stream()
                .filter(read -> read.via().equals(Entry.READ_BACK))
                .toList();
    }
}
