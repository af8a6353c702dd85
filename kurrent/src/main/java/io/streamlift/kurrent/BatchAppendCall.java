package io.streamlift.kurrent;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.Receiver;
import io.streamlift.kurrent.schema.BatchAnswer;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.Id;
import io.streamlift.kurrent.schema.Name;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.kurrent.schema.Time;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * All of one client's appends, for as long as it stays connected. Those to one stream are made one after another:
 * KurrentDB stores them in the order they were sent, and a retry across a promotion would otherwise overtake.
 */
final class BatchAppendCall implements Receiver {
    /** The caller is held back while appends of this size together are whole and unanswered. */
    private static final long MAX_OWED_BYTES = 4 << 20;

    private record Whole(Id id, Draft draft, long deadlineNanos) {}

    private final Call call;
    private final Streams streams;
    private final Map<UUID, Draft> arriving = new HashMap<>();

    /** The first of each queue is under way. */
    private final Map<Name, Queue<Whole>> queues = byStream();

    /** For each append that waits behind another, the timer that answers it at its deadline. */
    private final Map<Draft, Future<?>> timers = new HashMap<>();

    /** When the whole call's own timeout ends, if it has one. */
    private final Optional<Long> callDeadlineNanos;

    private long owedBytes;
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
        BatchPart part = message.rest(BatchPart.parser());
        UUID id = Wire.id(part.getAppend());
        Draft draft = arriving.computeIfAbsent(id, _ -> new Draft(call, part.getTarget()));
        message.addEventsTo(draft);
        if (part.getLast()) {
            arriving.remove(id);
            long arrived = draft.begunNanos();
            long patienceNanos = Math.min(
                    TimeUnit.MILLISECONDS.toNanos(patienceMillis(draft.target(), arrived)),
                    callDeadlineNanos.map(deadline -> deadline - arrived).orElse(Long.MAX_VALUE));
            enqueue(new Whole(Wire.valuesOf(part.getAppend()), draft, arrived + patienceNanos));
        }
    }

    @Override
    public void sentAll() {
        sentAll = true;
        owe(0);
    }

    private void enqueue(Whole append) {
        owe(append.draft().heldBytes());
        Queue<Whole> queue = queues.computeIfAbsent(append.draft().target().getStream(), _ -> new ArrayDeque<>(1));
        queue.add(append);
        if (queue.size() == 1) {
            submitFirst(queue);
        } else if (!call.hasEnded()) {
            long leftNanos = append.deadlineNanos() - System.nanoTime();
            timers.put(
                    append.draft(),
                    call.thread().schedule(() -> expire(append, queue), leftNanos, TimeUnit.NANOSECONDS));
        }
    }

    private void expire(Whole append, Queue<Whole> queue) {
        timers.remove(append.draft());
        queue.remove(append);
        send(append, answerTo(append).setProblem(tooLate().asBatchAnswer()));
    }

    private void submitFirst(Queue<Whole> queue) {
        Whole append = queue.element();
        Future<?> timer = timers.remove(append.draft());
        if (timer != null) {
            timer.cancel(false);
        }
        Duration left = Duration.ofNanos(append.deadlineNanos() - System.nanoTime());
        CompletableFuture<Streams.Outcome> outcome = left.isPositive()
                ? append.draft()
                        .submit(streams.within(Optional.of(left))
                                .forChangeIn(call, append.draft().begunNanos(), append.deadlineNanos()))
                : CompletableFuture.failedFuture(tooLate());
        Target target = append.draft().target();
        BatchAnswer.Builder answer = answerTo(append);
        CompletableFuture<BatchAnswer.Builder> filled = outcome.thenApply(result -> {
                    if (!result.accepted()) {
                        throw Problem.conflict(
                                Wire.stream(target.getStream()), Expectation.of(target), result.nextPosition());
                    }
                    return answer.setWritten(Wire.written(result.nextPosition()));
                })
                .exceptionally(
                        failure -> answer.setProblem(Problem.from(failure).asBatchAnswer()));
        Problem.afterChange(call, filled, _ -> answerFirst(queue, answer));
    }

    private void answerFirst(Queue<Whole> queue, BatchAnswer.Builder answer) {
        Whole append = queue.remove();
        if (queue.isEmpty()) {
            queues.remove(answer.getStream());
        } else if (!call.hasEnded()) {
            submitFirst(queue);
        }
        send(append, answer);
    }

    private void send(Whole append, BatchAnswer.Builder answer) {
        long bytes = append.draft().heldBytes();
        call.send(List.of(answer.build()), () -> {
            call.release(bytes);
            owe(-bytes);
        });
    }

    private static BatchAnswer.Builder answerTo(Whole append) {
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
        } else {
            call.setReading(owedBytes < MAX_OWED_BYTES);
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
