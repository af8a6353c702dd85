package io.streamlift.kurrent.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import io.streamlift.protocol.budget.Budget;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Keeps callers without a token from taking the API's thread. Ten bytes open a call, which costs the node tens of microseconds.
 *
 * <p>Until a connection has made a call as a known caller, it may make a few each second. The rest draw on one allowance for the whole
 * node, and the connection's input waits here, ahead of the codec, while that is overdrawn. No call is refused, and no known caller waits.
 */
final class AnonymousPacer extends ChannelDuplexHandler {
    private static final AttributeKey<AnonymousPacer> KEY = AttributeKey.valueOf("anonymous-pacer");
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A stock client asks for gossip and for the features before it shows its token. */
    private static final int FREE_CALLS_A_SECOND = 8;

    /** One read can hold thousands of calls, and this about twenty. */
    private static final int SLICE_BYTES = 256;

    /** So that the connections that wait do not all go on in one turn. */
    private static final long JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Time that all anonymous connections of a node share. It passes as the clock's does, and a second can be saved up. Any thread may use it. */
    static final class Allowance {
        /** Opening a few calls takes longer only if the process was paused. */
        private static final long MAX_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

        private final long nanosACall;
        private final int workFactor;
        private long paidUntilNanos = System.nanoTime() - SECOND_NANOS;

        /** Calls cost that much each, or so many times the time that it took to open them, whichever is more. */
        Allowance(long nanosACall, int workFactor) {
            this.nanosACall = nanosACall;
            this.workFactor = workFactor;
        }

        /** 4,000 calls a second, and fewer on a slow or busy machine. Answering and ending a call take a few times as long as opening it. */
        static Allowance standard() {
            return new Allowance(SECOND_NANOS / 4_000, 10);
        }

        /** Returns for how long it is then overdrawn, which is not above zero if it is not. */
        synchronized long draw(int calls, long workNanos) {
            long nowNanos = System.nanoTime();
            long costNanos = Math.max(calls * nanosACall, workFactor * Math.min(workNanos, MAX_WORK_NANOS));
            long overdrawnNanos = Math.max(paidUntilNanos - nowNanos, -SECOND_NANOS) + costNanos;
            paidUntilNanos = nowNanos + overdrawnNanos;
            return overdrawnNanos;
        }
    }

    private final Channel connection;
    private final Allowance allowance;
    private final Queue<ByteBuf> unread = new ArrayDeque<>(0);

    /** For what {@link #unread} holds while the connection is paused. */
    private final Budget.Share memory;

    private long chargedBytes;
    private volatile boolean exempt;
    private boolean paused;
    private long secondBegunNanos = System.nanoTime();
    private int callsThisSecond;
    private int unpaidCalls;

    AnonymousPacer(Channel connection, Allowance allowance, Budget memory) {
        this.connection = connection;
        this.allowance = allowance;
        this.memory = memory.open(() -> connection.eventLoop().execute(() -> GrpcServer.disconnect(connection)));
        connection.attr(KEY).set(this);
    }

    static Optional<AnonymousPacer> of(Channel connection) {
        return Optional.ofNullable(connection.attr(KEY).get());
    }

    void noteCall() {
        if (exempt) {
            return;
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - secondBegunNanos >= SECOND_NANOS) {
            secondBegunNanos = nowNanos;
            callsThisSecond = 0;
        }
        unpaidCalls += ++callsThisSecond > FREE_CALLS_A_SECOND ? 1 : 0;
    }

    /** The connection has a known caller, whose hang-up must be seen at once. Any thread may say so. */
    void exempt() {
        if (!exempt) {
            exempt = true;
            connection.eventLoop().execute(this::goOnIfAllowed);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        if (exempt && unread.isEmpty()) {
            context.fireChannelRead(input);
        } else {
            unread.add((ByteBuf) input);
            passOn(context);
        }
    }

    /** The codec asks for more input whether or not the connection is set to read. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!paused) {
            context.read();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        unread.forEach(ByteBuf::release);
        unread.clear();
        memory.close();
    }

    private void passOn(ChannelHandlerContext context) {
        while (!paused && !unread.isEmpty()) {
            boolean whole = exempt || unread.element().readableBytes() <= SLICE_BYTES;
            long begunNanos = System.nanoTime();
            context.fireChannelRead(whole ? unread.remove() : unread.element().readRetainedSlice(SLICE_BYTES));
            if (unpaidCalls > 0 && !exempt) {
                pay(System.nanoTime() - begunNanos);
            }
        }
        long bytes = unread.stream().mapToLong(ByteBuf::capacity).sum();
        if (bytes > chargedBytes) {
            memory.hold(bytes - chargedBytes);
        } else if (bytes < chargedBytes) {
            memory.release(chargedBytes - bytes);
        }
        chargedBytes = bytes;
    }

    private void pay(long workNanos) {
        long overdrawnNanos = allowance.draw(unpaidCalls, workNanos);
        unpaidCalls = 0;
        if (overdrawnNanos > 0) {
            paused = true;
            connection.config().setAutoRead(false);
            goOnAfter(overdrawnNanos);
        }
    }

    private void goOnAfter(long nanos) {
        long pauseNanos = nanos + ThreadLocalRandom.current().nextLong(JITTER_NANOS);
        var _ = connection.eventLoop().schedule(this::goOnIfAllowed, pauseNanos, TimeUnit.NANOSECONDS);
    }

    private void goOnIfAllowed() {
        ChannelHandlerContext context = connection.pipeline().context(this);
        if (!paused || context == null) {
            return;
        }
        long overdrawnNanos = exempt ? 0 : allowance.draw(0, 0);
        if (overdrawnNanos > 0) {
            goOnAfter(overdrawnNanos);
            return;
        }
        paused = false;
        passOn(context);
        context.fireChannelReadComplete();
        connection.config().setAutoRead(!paused);
    }
}
