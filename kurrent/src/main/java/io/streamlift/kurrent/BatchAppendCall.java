package io.streamlift.kurrent;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.streamlift.kurrent.AppendGroup.Member;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.Receiver;
import io.streamlift.kurrent.grpc.Status;
import io.streamlift.kurrent.schema.BatchAnswer;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.Name;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.kurrent.schema.Time;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * All of one client's appends, for as long as it stays connected. KurrentDB stores those to one stream in the order they were sent,
 * and a retry across a promotion could overtake. So each stream has one {@link AppendGroup} under way, and the next gathers behind it.
 *
 * <p>Flow control can hold back only the whole call. So it reads on past the appends of a stream that has stalled, for as long as the
 * node has memory to spare. It never drops one to make room, since the next to that stream would then be stored in its place.
 */
final class BatchAppendCall implements Receiver {
    /** The caller is held back while appends of this size together are whole and unanswered. */
    private static final long MAX_OWED_BYTES = 4 << 20;

    /** A stream has stalled once it has served nothing for this long. A promotion or a failover is over sooner. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** While one stream has stalled, others count as stalled this soon, since they may be on the same node. */
    private static final long FURTHER_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How often stalled streams are looked for, while the caller is owed too much. */
    private static final long STALL_CHECK_MILLIS = 50;

    /** The appends that wait behind a stream's group. */
    private static final class Line {
        final Name stream;
        final Deque<Member> waiting = new ArrayDeque<>(1);

        /** So many of the first were turned down as a group, and go one at a time to find out which was at fault. */
        int alone;

        /** The group that is under way. If there is none, the first that waits still lacks a part. */
        @Nullable
        AppendGroup group;

        /** Since when its groups have waited for the stream in vain. */
        long unservedSinceNanos = System.nanoTime();

        /** Of those that wait and are whole. */
        long waitingBytes;

        Line(Name stream) {
            this.stream = stream;
        }

        long stalledBytes(long sinceNanos) {
            return group != null && sinceNanos - unservedSinceNanos >= 0 ? group.bytes() + waitingBytes : 0;
        }
    }

    private final Call call;
    private final Streams streams;
    private final Map<UUID, Member> arriving = new HashMap<>();

    /** For each stream that has an append under way or waiting. */
    private final Map<Name, Line> lines = byStream();

    /** For each append that waits behind another, the timer that answers it at its deadline. */
    private final Map<Draft, Future<?>> timers = new HashMap<>();

    /** When the whole call's own timeout ends, if it has one. */
    private final Optional<Long> callDeadlineNanos;

    private long owedBytes;

    /** What is owed and waits for another append's parts. Holding the caller back for it would hold those back too. */
    private long blockedBytes;

    /** What was owed for stalled streams when they were last looked for, or 0 if the node had no memory to spare. */
    private long stalledBytes;

    private boolean stallCheckIsDue;
    private boolean sentAll;

    BatchAppendCall(Call call, Streams streams) {
        this.call = call;
        this.streams = streams;
        callDeadlineNanos = call.timeout().map(timeout -> call.begunNanos() + TimeUnit.NANOSECONDS.convert(timeout));
        call.whenGone(() -> timers.values().forEach(timer -> timer.cancel(false)));
    }

    /** Not by hash: a caller can choose names with one hash code, and the JDK's fallback needs keys that have an order. */
    static <V> Map<Name, V> byStream() {
        return new TreeMap<>(Comparator.comparing(Name::getUtf8, ByteString.unsignedLexicographicalComparator()));
    }

    @Override
    public void message(byte[] encoded) throws InvalidProtocolBufferException {
        EventsMessage message = new EventsMessage(encoded, BatchPart.EVENTS_FIELD_NUMBER);
        BatchPart part = message.restThatFits(BatchPart.parser());
        UUID id = Wire.id(part.getAppend());
        Member begun = arriving.remove(id);
        Member append = begun == null ? begin(part) : begun;
        message.addEventsTo(append.draft());
        if (part.getLast()) {
            append.draft().markWhole(streams.caller().quota());
        } else {
            arriving.put(id, append);
        }
        owedBytes += append.wholeBytes();
        if (begun == null) {
            enqueue(append);
        } else if (part.getLast()) {
            completed(append);
        }
        owe(0);
    }

    @Override
    public void sentAll() {
        sentAll = true;
        for (Member unfinished : arriving.values()) {
            Line line = lineOf(unfinished);
            if (line != null) {
                expire(line, unfinished);
            }
        }
        owe(0);
    }

    private Member begin(BatchPart first) {
        Draft draft = new Draft(call, first.getTarget());
        long arrived = draft.begunNanos();
        long patienceNanos = Math.min(
                TimeUnit.MILLISECONDS.toNanos(patienceMillis(draft.target(), arrived)),
                callDeadlineNanos.map(deadline -> deadline - arrived).orElse(Long.MAX_VALUE));
        return new Member(Wire.valuesOf(first.getAppend()), draft, arrived + patienceNanos);
    }

    /** An append takes its place with its first part, since clients send the parts of later ones in between. */
    private void enqueue(Member append) {
        Line line = lines.computeIfAbsent(append.draft().target().getStream(), Line::new);
        if (line.group == null && line.waiting.isEmpty() && append.draft().isWhole()) {
            submit(line, AppendGroup.ofOne(append));
        } else {
            line.waiting.add(append);
            countWaiting(line, append.wholeBytes());
            startTimer(line, append);
        }
    }

    /** The last of its several parts has come. */
    private void completed(Member append) {
        Line line = lineOf(append);
        if (line == null) {
            fail(List.of(append), tooLate());
        } else {
            countWaiting(line, append.wholeBytes());
            submitIfIdle(line);
        }
    }

    /** The line in which it waits, if it still does. */
    private @Nullable Line lineOf(Member append) {
        return timers.containsKey(append.draft())
                ? lines.get(append.draft().target().getStream())
                : null;
    }

    private void countWaiting(Line line, long moreBytes) {
        line.waitingBytes += moreBytes;
        blockedBytes += line.group == null ? moreBytes : 0;
    }

    private void setGroup(Line line, @Nullable AppendGroup group) {
        line.group = group;
        blockedBytes += group == null ? line.waitingBytes : -line.waitingBytes;
    }

    private void findStalled() {
        stallCheckIsDue = false;
        long nowNanos = System.nanoTime();
        long bytes = unservedBytes(nowNanos - STALL_NANOS) > 0 ? unservedBytes(nowNanos - FURTHER_STALL_NANOS) : 0;
        // Before the next streams count as stalled, the call may take its usual bound, and what is already on its way.
        stalledBytes = bytes > 0 && call.pin(bytes, MAX_OWED_BYTES * 5 / 4) ? bytes : 0;
        owe(0);
    }

    private long unservedBytes(long sinceNanos) {
        return lines.values().stream()
                .mapToLong(line -> line.stalledBytes(sinceNanos))
                .sum();
    }

    private void stopWaiting(Line line, Member append) {
        countWaiting(line, -append.wholeBytes());
        Future<?> timer = timers.remove(append.draft());
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private void startTimer(Line line, Member append) {
        if (!call.hasEnded()) {
            long leftNanos = append.deadlineNanos() - System.nanoTime();
            timers.put(
                    append.draft(),
                    call.thread().schedule(() -> expire(line, append), leftNanos, TimeUnit.NANOSECONDS));
        }
    }

    /** One that still lacks a part is answered when that comes. */
    private void expire(Line line, Member append) {
        line.waiting.remove(append);
        stopWaiting(line, append);
        if (append.draft().isWhole()) {
            fail(List.of(append), tooLate());
        }
        submitIfIdle(line);
    }

    private void submitIfIdle(Line line) {
        if (line.group == null) {
            line.unservedSinceNanos = System.nanoTime(); // It has waited for its caller, and not for the stream.
            submitNext(line);
        }
    }

    private void submitNext(Line line) {
        if (line.waiting.isEmpty() || call.hasEnded()) {
            lines.remove(line.stream);
            return;
        }
        if (!line.waiting.element().draft().isWhole()) {
            owe(0);
            return;
        }
        AppendGroup group =
                line.alone > 0 ? AppendGroup.ofOne(line.waiting.remove()) : AppendGroup.takeFrom(line.waiting);
        line.alone = Math.max(0, line.alone - 1);
        group.members().forEach(append -> stopWaiting(line, append));
        submit(line, group);
    }

    private void submit(Line line, AppendGroup group) {
        setGroup(line, group);
        Draft first = group.members().getFirst().draft();
        Duration left = Duration.ofNanos(group.deadlineNanos() - System.nanoTime());
        CompletableFuture<Streams.Outcome> outcome = left.isPositive()
                ? group.submit(
                        streams.within(Optional.of(left)).forChangeIn(call, group.begunNanos(), group.deadlineNanos()))
                : CompletableFuture.failedFuture(tooLate());
        CompletableFuture<Runnable> ending = outcome.handle((result, failure) -> () -> {
            Problem problem = failure == null ? null : Problem.from(failure);
            if (problem != null) {
                turnedDown(line, group, problem);
            } else if (result.accepted()) {
                stored(group, result.nextPosition());
            } else {
                String stream = Wire.stream(line.stream);
                turnedDown(
                        line, group, Problem.conflict(stream, Expectation.of(first.target()), result.nextPosition()));
            }
            setGroup(line, null);
            submitNext(line);
            if (problem == null || !problem.isUnserved() || line.group == null) {
                line.unservedSinceNanos = System.nanoTime();
            }
        });
        Problem.afterChange(call, ending, Runnable::run);
    }

    private void stored(AppendGroup group, long nextPosition) {
        call.noteServed();
        List<BatchAnswer> answers = new ArrayList<>();
        long later = group.eventCount();
        for (Member append : group.members()) {
            later -= append.draft().events().size();
            answers.add(answerTo(append)
                    .setWritten(Wire.written(nextPosition - later))
                    .build());
        }
        send(group.members(), answers);
    }

    private void turnedDown(Line line, AppendGroup group, Problem problem) {
        List<Member> members = group.members();
        // Each says that this attempt stored nothing. The cause may lie with one append, such as a retry among new
        // ones.
        boolean mayConcernOne = problem.status() == Status.INVALID_ARGUMENT
                || problem.status() == Status.FAILED_PRECONDITION
                || problem.isPlaceGone();
        if (members.size() > 1 && mayConcernOne) {
            members.reversed().forEach(line.waiting::addFirst);
            members.forEach(append -> startTimer(line, append));
            members.forEach(append -> countWaiting(line, append.wholeBytes()));
            line.alone = members.size();
        } else {
            fail(members, problem);
        }
    }

    private void fail(List<Member> appends, Problem problem) {
        send(
                appends,
                appends.stream()
                        .map(append -> answerTo(append)
                                .setProblem(problem.asBatchAnswer())
                                .build())
                        .toList());
        call.noteFailure(problem);
    }

    private void send(List<Member> appends, List<BatchAnswer> answers) {
        long bytes =
                appends.stream().mapToLong(append -> append.draft().heldBytes()).sum();
        call.send(answers, () -> {
            call.release(bytes);
            owe(-bytes);
        });
    }

    private static BatchAnswer.Builder answerTo(Member append) {
        return BatchAnswer.newBuilder()
                .setAppend(append.id())
                .setStream(append.draft().target().getStream());
    }

    private static Problem tooLate() {
        return Problem.refused(
                "its deadline passed before it could be started; this node's clock says " + Instant.now());
    }

    private void owe(long moreBytes) {
        owedBytes += moreBytes;
        if (sentAll && owedBytes == 0) {
            call.finish();
            return;
        }
        long excessBytes = owedBytes - blockedBytes - MAX_OWED_BYTES;
        call.setReading(excessBytes < stalledBytes);
        if ((excessBytes >= 0 || stalledBytes > 0) && !stallCheckIsDue && !call.hasEnded()) {
            stallCheckIsDue = true;
            var _ = call.thread().schedule(this::findStalled, STALL_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private static long patienceMillis(Target target, long arrivedNanos) {
        long arrivedMillis =
                System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivedNanos);
        long most = Streams.MAX_PATIENCE.toMillis();
        return switch (target.getDeadlineCase()) {
            case ANSWER_BY -> Math.clamp(millis(target.getAnswerBy()) - arrivedMillis, 0, most);
            // .NET's "infinite" is -1 ms.
            case ANSWER_WITHIN -> {
                long within = millis(target.getAnswerWithin());
                yield within < 0 ? most : Math.min(within, most);
            }
            case DEADLINE_NOT_SET -> most;
        };
    }

    private static long millis(Time time) {
        return 1_000 * Math.clamp(time.getSeconds(), -(1L << 40), 1L << 40) + time.getNanos() / 1_000_000;
    }
}
