package io.streamlift.backup.mirror;

import io.streamlift.backup.mirror.Link.Pace;
import io.streamlift.backup.mirror.StreamMirror.Goal;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.MirrorReport.Problem;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one {@link StreamMirror} of a stream at a time. It remembers the busy streams of the standby, and those that have a problem. */
final class Streams {
    /** Each takes about 400 bytes. One that is not remembered costs the standby two more calls. */
    private static final int MAX_REMEMBERED = 250_000;

    /** Of each kind. A report names far fewer, but each that is noted leaves room for a stream that can be copied. */
    private static final int MAX_NOTED = 100_000;

    private static final int MAX_RETRIES_AT_ONCE = 2 * MirrorReport.MAX_PROBLEMS;
    private static final int MAX_REASON_CHARS = 300;

    /**
     * How an attempt ended.
     *
     * @param isSettled whether the goal was reached, or the stream has diverged
     * @param isNoted whether it is among the problems, which are tried again
     */
    record Outcome(boolean isSettled, boolean isNoted, int pageBytes) {}

    private final MirrorContext context;
    private final Creations creations;
    private final Consumer<Throwable> fatal;
    private final Map<StreamName, CompletableFuture<Outcome>> underWay = new HashMap<>();
    private final LinkedHashMap<StreamName, StandbyStream> remembered = new LinkedHashMap<>();
    private final Map<StreamName, Problem> waiting = new TreeMap<>();
    private final Map<StreamName, Problem> diverged = new TreeMap<>();
    private final Map<StreamName, CommonErasures.Cursor> erasedThrough = new HashMap<>();
    private final PageBudget pages = new PageBudget();

    /** The problems that this round of retries has yet to begin. */
    private final ArrayDeque<StreamName> toRetry = new ArrayDeque<>();

    private int retrying;
    private boolean beginningRetries;

    Streams(MirrorContext context, List<Problem> earlier, Consumer<Throwable> fatal) {
        this.context = context;
        this.fatal = fatal;
        creations = new Creations(context.standby());
        earlier.forEach(each -> (each.diverged() ? diverged : waiting).put(each.stream(), each));
    }

    /** For news of the feed. */
    CompletableFuture<Outcome> follow(StreamName stream, Goal goal) {
        return inTurn(stream, goal, null);
    }

    /** Looks at the standby anew, and copies all that the source has. The standby's record is known to have reached that epoch. */
    CompletableFuture<Outcome> check(StreamName stream, int listedEpoch, boolean withMetadata, Pace pace) {
        return inTurn(stream, Goal.everything(withMetadata, pace), new StandbyStream(stream, listedEpoch));
    }

    /** Begins a round of retries, unless the last has yet to begin all of its own. */
    void checkProblems() {
        if (toRetry.isEmpty()) {
            toRetry.addAll(diverged.keySet());
            toRetry.addAll(waiting.keySet());
            beginRetries();
        }
    }

    /** Begins no more retries. */
    void stop() {
        toRetry.clear();
    }

    /** As many as a report names. */
    List<Problem> problems() {
        return Stream.of(diverged, waiting)
                .flatMap(kind -> kind.values().stream().limit(MirrorReport.MAX_PROBLEMS))
                .toList();
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** Whether more streams wait than a report names. */
    boolean hasUnnamedProblems() {
        return waiting.size() > MirrorReport.MAX_PROBLEMS;
    }

    /** Whether the last attempt ended well, with the standby's record in that epoch. */
    boolean hasSeen(StreamName stream, int epoch) {
        StandbyStream copy = remembered.get(stream);
        return copy != null && copy.record().epoch() == epoch;
    }

    private boolean isProblem(StreamName stream) {
        return waiting.containsKey(stream) || diverged.containsKey(stream);
    }

    private void beginRetries() {
        // A retry may end at once, and so come back here.
        if (beginningRetries) {
            return;
        }
        beginningRetries = true;
        while (retrying < MAX_RETRIES_AT_ONCE && !toRetry.isEmpty()) {
            StreamName stream = toRetry.remove();
            if (isProblem(stream) && !underWay.containsKey(stream)) {
                retrying++;
                var _ = check(stream, 0, true, Pace.NETWORK).thenRun(() -> {
                    retrying--;
                    beginRetries();
                });
            }
        }
        beginningRetries = false;
    }

    private CompletableFuture<Outcome> inTurn(StreamName stream, Goal goal, @Nullable StandbyStream afresh) {
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        CompletableFuture<Outcome> earlier = underWay.put(stream, outcome);
        if (earlier == null) {
            run(stream, goal, afresh, outcome);
        } else {
            var _ = earlier.thenRun(() -> run(stream, goal, afresh, outcome));
        }
        return outcome;
    }

    private void run(
            StreamName stream, Goal asked, @Nullable StandbyStream afresh, CompletableFuture<Outcome> outcome) {
        StandbyStream known = remembered.remove(stream);
        StandbyStream copy = afresh != null ? afresh : known != null ? known : new StandbyStream(stream, 0);
        // Its success ends the problem, so it must do all that the attempt which failed was to do.
        Goal goal = isProblem(stream) ? new Goal(Long.MAX_VALUE, asked.firstKept(), true, asked.pace()) : asked;
        var cursor = diverged.containsKey(stream)
                ? erasedThrough.computeIfAbsent(stream, _ -> new CommonErasures.Cursor())
                : new CommonErasures.Cursor();
        StreamMirror mirror = new StreamMirror(context, creations, pages, stream, copy, cursor, goal);
        var _ = mirror.run().whenComplete((_, failure) -> {
            underWay.remove(stream, outcome);
            if (failure == null) {
                remember(stream, copy);
            }
            outcome.complete(settle(stream, failure, mirror.largestPageBytes()));
        });
    }

    private void remember(StreamName stream, StandbyStream copy) {
        if (copy.record().exists()) {
            remembered.put(stream, copy);
        }
        if (remembered.size() > MAX_REMEMBERED) {
            remembered.pollFirstEntry();
        }
    }

    private Outcome settle(StreamName stream, @Nullable Throwable failure, int pageBytes) {
        if (failure == null) {
            waiting.remove(stream);
            diverged.remove(stream);
            erasedThrough.remove(stream);
            return new Outcome(true, false, pageBytes);
        }
        String message = String.valueOf(MirrorException.causeOf(failure).getMessage());
        String reason = message.substring(0, Math.min(message.length(), MAX_REASON_CHARS));
        return switch (MirrorException.kindOf(failure)) {
            case PASSING ->
                new Outcome(
                        false,
                        diverged.containsKey(stream) || note(waiting, new Problem(stream, false, reason)),
                        pageBytes);
            case DIVERGED -> {
                waiting.remove(stream);
                yield new Outcome(true, note(diverged, new Problem(stream, true, reason)), pageBytes);
            }
            case FATAL -> {
                fatal.accept(failure);
                yield new Outcome(false, false, pageBytes);
            }
        };
    }

    private static boolean note(Map<StreamName, Problem> problems, Problem problem) {
        boolean hasRoom = problems.size() < MAX_NOTED || problems.containsKey(problem.stream());
        if (hasRoom) {
            problems.put(problem.stream(), problem);
        }
        return hasRoom;
    }
}
