package io.streamlift.server.loop;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ReferenceCountUtil;
import io.streamlift.gateway.InputWatch;
import io.streamlift.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Tells how long input has lain in a socket, so that a request's time runs from when it reached this machine, and not
 * from when a paused or overloaded process got round to it. It is the first handler of a listener, whose input is
 * connections, and puts one of its kind first on each of those.
 *
 * <p>The kernel does not say when bytes came. But what is read now came after the last time at which
 *
 * <ul>
 *   <li>the thread looked at the socket and found nothing, or
 *   <li>a read emptied it, or
 *   <li>it held only what has been read since, which is certain once as much has been read as it can hold.
 * </ul>
 */
public final class Arrivals extends ChannelDuplexHandler implements InputWatch {
    /** The bound is this far behind on a thread that keeps up, which is not held against the input. */
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(4 * Polls.TICK_MILLIS);

    private static final long ALERT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * A connection with older input is closed unread. More may wait at its sender, for room, and would then look new.
     * This is well within the half minute by which ids outlast the window for retries.
     */
    private static final long CLOSE_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(5 * Limits.KEEP_ALIVE_MILLIS);

    /** All that the socket held at that time is among the first {@code units} bytes or connections that it gives. */
    private record Mark(long nanos, long units) {}

    private final LongSupplier clock;
    private final Function<EventLoop, Polls> pollsOf;
    private final Queue<Mark> marks = new ArrayDeque<>(0);
    private volatile Polls polls;

    /** Nothing that is still unread came before this. */
    private long notBeforeNanos;

    private long wantsInputSinceNanos;
    private long arrivedNanos;
    private long heardNanos;
    private boolean keptAlive;
    private long markedNanos;
    private long unitsRead;
    private int acceptedInARow;

    /** For a listener that is about to be bound. */
    public Arrivals() {
        this(System::nanoTime, Polls::of, System.nanoTime());
    }

    Arrivals(LongSupplier clock, Function<EventLoop, Polls> pollsOf, long notBeforeNanos) {
        this.clock = clock;
        this.pollsOf = pollsOf;
        this.notBeforeNanos = notBeforeNanos;
        polls = new Polls(notBeforeNanos);
        arrivedNanos = notBeforeNanos;
        markedNanos = notBeforeNanos;
    }

    /**
     * From now on the other side is never silent for long, unless it is frozen or cut off. What it sends after that may
     * be as old as the silence, however new to this machine, so the connection is then closed unread.
     */
    public void expectKeepAlives() {
        keptAlive = true;
        heardNanos = clock.getAsLong();
    }

    @Override
    public long arrivedNanos() {
        return arrivedNanos;
    }

    @Override
    public boolean isAlert() {
        return clock.getAsLong() - polls.polledSinceNanos() < ALERT_NANOS;
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        polls = pollsOf.apply(context.channel().eventLoop());
        wantsInputSinceNanos = clock.getAsLong();
        context.fireChannelRegistered();
    }

    /** Netty calls this after each round of reads, and when reading is turned on again. */
    @Override
    public void read(ChannelHandlerContext context) {
        wantsInputSinceNanos = clock.getAsLong();
        context.read();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        long now = clock.getAsLong();
        long polledSince = polls.polledSinceNanos();
        if (context.channel().config().isAutoRead() && polledSince - wantsInputSinceNanos >= 0) {
            advanceTo(polledSince);
        }
        wantsInputSinceNanos = now;
        arrivedNanos = now - Math.max(0, now - notBeforeNanos - RESOLUTION_NANOS);
        boolean endsSilence = keptAlive && now - heardNanos > SILENCE_NANOS;
        heardNanos = now;
        if (input instanceof Channel accepted) {
            accepted.pipeline().addFirst(new Arrivals(clock, pollsOf, notBeforeNanos));
            acceptedInARow++;
            count(1, context.channel(), ChannelOption.SO_BACKLOG);
        } else if (endsSilence || now - arrivedNanos > CLOSE_NANOS) {
            ReferenceCountUtil.release(input);
            var _ = context.close();
            return;
        } else if (input instanceof ByteBuf bytes && !bytes.isWritable()) {
            count(bytes.readableBytes(), context.channel(), ChannelOption.SO_RCVBUF);
        } else {
            emptied();
        }
        context.fireChannelRead(input);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        MaxMessagesRecvByteBufAllocator reads = context.channel().config().getRecvByteBufAllocator();
        if (acceptedInARow > 0
                && acceptedInARow < reads.maxMessagesPerRead()
                && context.channel().config().isAutoRead()) {
            emptied();
        }
        acceptedInARow = 0;
        context.fireChannelReadComplete();
    }

    private void emptied() {
        advanceTo(polls.lastTickNanos());
        marks.clear();
    }

    private void count(int units, Channel channel, ChannelOption<Integer> capacity) {
        unitsRead += units;
        while (!marks.isEmpty() && marks.element().units() <= unitsRead) {
            advanceTo(marks.remove().nanos());
        }
        long tick = polls.lastTickNanos();
        if (tick - markedNanos > 0 && channel.isActive()) {
            markedNanos = tick;
            // The JDK reports half of what Linux allows a socket.
            long factor = channel instanceof NioSocketChannel ? 2 : 1;
            marks.add(new Mark(tick, unitsRead + factor * channel.config().getOption(capacity)));
        }
    }

    private void advanceTo(long nanos) {
        if (nanos - notBeforeNanos > 0) {
            notBeforeNanos = nanos;
        }
    }
}
