package io.streamlift.client;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.core.Tail;
import io.streamlift.client.nio.IoLoop;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stream's events, each once and in order, from history into the present and across failovers and moves. */
public final class Subscription implements AutoCloseable {
    private final IoLoop loop;
    private final SubscriptionListener listener;
    private volatile boolean closed;

    /** Touched only on the loop. */
    private @Nullable Tail tail;

    private boolean opened;
    private int toldRecoveryEpoch;

    Subscription(IoLoop loop, SubscriptionListener listener) {
        this.loop = loop;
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
        loop.execute(core -> {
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
                    this::hear);
            tail.tellTruncations(this::truncated);
        });
    }

    void release(int bytes) {
        withTail(open -> open.consumed(bytes));
    }

    private void withTail(Consumer<Tail> action) {
        loop.execute(core -> {
            if (tail != null) {
                action.accept(tail);
            }
        });
    }

    private void hear(Response response) {
        if (closed) {
            return;
        }
        try {
            if (!(response instanceof Response.Failure) && requireNonNull(tail).recoveryEpoch() != toldRecoveryEpoch) {
                toldRecoveryEpoch = tail.recoveryEpoch();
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

    private void truncated(long firstKept) {
        try {
            if (!closed) {
                listener.onTruncated(firstKept);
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
