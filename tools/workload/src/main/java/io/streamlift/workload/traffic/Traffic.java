package io.streamlift.workload.traffic;

import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.workload.check.Check;
import io.streamlift.workload.check.Checker;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.schedule.Arrivals;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Turns arrivals into requests when they are due. One thread calls it, and never waits for an answer.
 * Requests are made, and their answers checked, on the clients' threads. */
public final class Traffic implements Arrivals {
    private static final int PAGE_EVENTS = 50;

    private final Stage stage;
    private final Checker checker;
    private final Connections connections;
    private final Subscribers subscribers;
    private final Turns turns;
    private final LongAdder begun = new LongAdder();
    private final LongAdder ended = new LongAdder();

    public Traffic(Stage stage, Connections connections, Subscribers subscribers) {
        this.stage = stage;
        this.checker = stage.checker();
        this.connections = connections;
        this.subscribers = subscribers;
        this.turns = new Turns(stage, connections);
    }

    /** Runs a stretch of the schedule, and returns when its last arrival has been handed on. */
    public void offer(Phase phase, Runnable schedule) {
        turns.expect((phase.appendRate() + phase.readRate()) / stage.share().of());
        schedule.run();
        turns.flush();
    }

    /** Whether every request has had its answer. Meaningful once there are no more arrivals. */
    public boolean isIdle() {
        return turns.isIdle() && ended.sum() == begun.sum();
    }

    @Override
    public void append(long at, int stream) {
        if (stage.share().owns(stream)) {
            int writer = turns.advanceTo(at);
            turns.add(() -> send(at, stream, Checker.ANY_POSITION, writer, begin(at, stream)));
        }
    }

    @Override
    public void race(long at, int stream, int racers) {
        if (stage.share().owns(stream)) {
            int writer = turns.advanceTo(at);
            turns.add(() -> {
                boolean inTime = begin(at, stream);
                int expected = checker.streams().end(stream);
                for (int i = 0; i < racers; i++) {
                    send(at, stream, expected, writer + i, inTime);
                }
            });
        }
    }

    @Override
    public void read(long at, int stream, int pages, double start) {
        if (stage.share().owns(stream)) {
            int reader = turns.advanceTo(at);
            turns.add(() -> {
                if (begin(at, stream)) {
                    long from = start == TAIL
                            ? StreamliftClient.END
                            : (long) (start * checker.streams().end(stream));
                    page(Sample.FIRST_PAGE, at, stream, from, pages, reader);
                } else {
                    stage.failed(Sample.FIRST_PAGE, stream, at, "the runner was too far behind to send it");
                }
            });
        }
    }

    @Override
    public void subscribe(long at, int stream, int group) {
        if (stage.share().owns(stream)) {
            awaitDue(at, stream);
            subscribers.open(stream, group);
        }
    }

    @Override
    public void unsubscribe(long at, int stream, int group) {
        if (stage.share().owns(stream)) {
            awaitDue(at, stream);
            subscribers.closeNewest(group);
        }
    }

    /** For what this thread does itself. */
    private void awaitDue(long at, int stream) {
        turns.advanceTo(at);
        stage.clock().sleepUntil(at);
        begin(at, stream);
    }

    /** Notes how late the arrival is. Returns false if it has failed already, by the runner being that far behind. */
    private boolean begin(long at, int stream) {
        long now = stage.clock().now();
        stage.recorder().answered(Sample.LAG, stream, at, now);
        return !stage.isOverdue(at, now);
    }

    private void send(long at, int stream, int expected, int writer, boolean inTime) {
        if (!inTime) {
            stage.failed(Sample.APPEND, stream, at, "the runner was too far behind to send it");
            return;
        }
        int ticket = checker.sending(stream, expected, at);
        EventBlock event = EventBlock.of(List.of(checker.eventOf(ticket)));
        track(connections.writer(writer).append(stage.population().name(stream), expected, event), (result, error) -> {
            long now = stage.clock().now();
            switch (error == null ? result : new AppendResult.Unknown(error.toString())) {
                case AppendResult.Appended appended -> {
                    checker.acknowledged(ticket, appended.firstPosition());
                    stage.answered(Sample.APPEND, stream, at, now);
                    if (stream >= stage.population().size()) {
                        page(Sample.FIRST_PAGE, now, stream, StreamliftClient.END, 1, writer + 1);
                    }
                }
                case AppendResult.WrongPosition wrong -> {
                    checker.conflicted(ticket, wrong.nextPosition());
                    stage.answered(Sample.CONFLICT, stream, at, now);
                }
                case AppendResult.Unknown unknown -> stage.failed(Sample.APPEND, stream, at, unknown);
                case AppendResult.Refused _,
                        AppendResult.Lost _,
                        AppendResult.Deleted _,
                        AppendResult.Invalid _,
                        AppendResult.Denied _ -> {
                    checker.refused(ticket);
                    stage.failed(Sample.APPEND, stream, at, result);
                }
            }
        });
    }

    /** A later page is due when the one before it has come. */
    private void page(Sample sample, long at, int stream, long from, int pages, int reader) {
        boolean tail = from == StreamliftClient.END;
        long newestDue = tail ? checker.streams().end(stream) - 1 : from;
        String name = stage.population().name(stream).toString();
        track(connections.writer(reader).readBackward(name, from, PAGE_EVENTS), (events, error) -> {
            long now = stage.clock().now();
            if (error != null) {
                if (codeOf(error) == ErrorCode.NO_SUCH_STREAM) {
                    checker.fail(Check.READS, stream, "had events, but a read was told that it does not exist");
                }
                stage.failed(sample, stream, at, error);
                return;
            }
            stage.answered(sample, stream, at, now);
            checker.page(stream, newestDue, tail, events);
            long oldest = events.isEmpty() ? 0 : events.getLast().position();
            if (oldest > 0 && events.size() < PAGE_EVENTS) {
                checker.fail(Check.READS, stream, "had nothing before position " + oldest);
            } else if (oldest > 0 && pages > 1) {
                page(Sample.LATER_PAGE, now, stream, oldest - 1, pages - 1, reader);
            }
        });
    }

    static @Nullable ErrorCode codeOf(Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        return cause instanceof StreamliftException known ? known.code() : null;
    }

    private <T> void track(CompletableFuture<T> request, BiConsumer<T, Throwable> answer) {
        begun.increment();
        var _ = request.whenComplete((value, error) -> {
            try {
                answer.accept(value, error);
            } catch (RuntimeException bug) {
                stage.remarks().omit("the checking of an answer, which threw " + bug);
            } finally {
                ended.increment();
            }
        });
    }
}
