package io.streamlift.client;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.core.Tail;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stream's events, each once and in order, from history into the present and across failovers and moves. */
public final class Subscription implements AutoCloseable {
    private final Lane lane;
    private final SubscriptionListener listener;
    private volatile boolean closed;

    /** Touched only on the loop. */
    private @Nullable Tail tail;

    /** What has come while the event before the start is being read. The window bounds it. */
    private @Nullable List<Runnable> heldBack;

    private boolean announced;
    private boolean opened;
    private int toldRecoveryEpoch;

    Subscription(Lane lane, SubscriptionListener listener) {
        this.lane = lane;
        this.listener = listener;
    }

    /** Ends the subscription. The listener is not called again, though a call that has begun may still be running. */
    @Override
    public void close() {
        closed = true;
        withTail(Tail::cancel);
    }

    void start(
            StreamName stream,
            long from,
            boolean resumes,
            int recoveryEpoch,
            @Nullable LastEvent lastEvent,
            boolean create,
            long user,
            int windowBytes,
            long timeoutMillis) {
        lane.loop.execute(core -> {
            tail = core.subscribe(
                    stream,
                    from,
                    resumes,
                    recoveryEpoch,
                    lastEvent,
                    create,
                    user,
                    windowBytes,
                    timeoutMillis,
                    response -> {
                        int epoch = tail == null ? 0 : tail.recoveryEpoch();
                        if (response instanceof Response.Subscribed opening && !announced) {
                            announced = true;
                            findStart(
                                    opening,
                                    epoch,
                                    opening.before() != null || opening.from() != from ? opening.before() : lastEvent,
                                    to -> lane.startLookups.readBefore(
                                            core, stream, opening.from(), epoch, user, timeoutMillis, to));
                        }
                        inTurn(() -> hear(response, epoch));
                    });
            Tail begun = tail;
            tell(() -> {
                if (lastEvent == null && listener.wantsStart()) {
                    begun.askForEventBefore();
                }
            });
            tail.tellTruncations(firstKept -> inTurn(() -> tell(() -> listener.onTruncated(firstKept))));
        });
    }

    /** P7: a position alone cannot tell two histories apart, so the checkpoint of the start names the event before it. */
    private void findStart(
            Response.Subscribed opening,
            int epoch,
            @Nullable LastEvent named,
            Consumer<Consumer<Response>> readBefore) {
        tell(() -> {
            long from = opening.from();
            if (!listener.wantsStart()) {
                return;
            }
            if (from > opening.end()) {
                listener.onStart(Checkpoint.awaiting(from));
            } else if (from == 0) {
                listener.onStart(new Checkpoint(0, 0, null));
            } else if (named != null && !named.equals(LastEvent.DELETED)) {
                listener.onStart(new Checkpoint(from, Math.max(1, epoch), named));
            } else {
                heldBack = new ArrayList<>(1);
                readBefore.accept(answer -> startFound(from, epoch, answer));
            }
        });
    }

    private void startFound(long from, int epoch, Response answer) {
        List<Runnable> held = requireNonNull(heldBack);
        heldBack = null;
        if (answer instanceof Response.Page page && (page.events().count() == 0 || page.firstPosition() == from - 1)) {
            LastEvent last = page.events().count() == 0 ? LastEvent.DELETED : LastEvent.of(page.events());
            tell(() -> listener.onStart(new Checkpoint(from, Math.max(1, epoch), last)));
            held.forEach(Runnable::run);
        } else if (!closed) {
            close();
            end(
                    answer instanceof Response.Failure failure
                            ? StreamliftException.of(failure)
                            : new StreamliftException(
                                    ErrorCode.LOST,
                                    "the stream has lost events, and no longer reaches position " + from));
        }
    }

    private void inTurn(Runnable telling) {
        if (heldBack == null) {
            telling.run();
        } else {
            heldBack.add(telling);
        }
    }

    void release(int bytes) {
        withTail(open -> open.consumed(bytes));
    }

    private void withTail(Consumer<Tail> action) {
        lane.loop.execute(core -> {
            if (tail != null) {
                action.accept(tail);
            }
        });
    }

    private void hear(Response response, int recoveryEpoch) {
        if (closed) {
            return;
        }
        try {
            if (!(response instanceof Response.Failure) && recoveryEpoch != toldRecoveryEpoch) {
                toldRecoveryEpoch = recoveryEpoch;
                listener.onRecoveryEpoch(toldRecoveryEpoch);
            }
            if (response instanceof Response.Delivery delivery) {
                EventBatch batch = new EventBatch(
                        delivery.firstPosition(), delivery.events(), Math.max(1, toldRecoveryEpoch), this);
                listener.onEvents(batch);
                if (!batch.isHeld()) {
                    requireNonNull(tail).consumed(delivery.events().sizeBytes());
                }
            } else if (response instanceof Response.Subscribed subscribed) {
                if (opened) {
                    listener.onSkip(subscribed.from());
                } else {
                    opened = true;
                    listener.onOpen(subscribed.from(), subscribed.end());
                }
            } else {
                end(StreamliftException.of((Response.Failure) response));
            }
        } catch (Throwable e) {
            listenerThrew(e);
        }
    }

    private void tell(Runnable call) {
        try {
            if (!closed) {
                call.run();
            }
        } catch (Throwable e) {
            listenerThrew(e);
        }
    }

    /** It takes an Error too, or a checked exception from another language: this thread serves every other call. */
    private void listenerThrew(Throwable thrown) {
        close();
        StreamliftException error =
                new StreamliftException(ErrorCode.INVALID, "the listener threw " + describe(thrown));
        error.initCause(thrown);
        end(error);
    }

    private void end(StreamliftException error) {
        try {
            listener.onError(error);
        } catch (Throwable e) {
            System.getLogger(Subscription.class.getName())
                    .log(System.Logger.Level.WARNING, "a listener threw while being told of an error: " + describe(e));
        }
    }

    /** An exception's message is the application's code too, and may throw. */
    private static String describe(Throwable thrown) {
        try {
            return thrown.toString();
        } catch (Throwable e) {
            return thrown.getClass().getName();
        }
    }
}
