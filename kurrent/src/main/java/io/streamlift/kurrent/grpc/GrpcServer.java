package io.streamlift.kurrent.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves calls on the connections that it is handed. It has no port and no thread of its own. */
public final class GrpcServer {
    private static final Logger LOG = LoggerFactory.getLogger(GrpcServer.class);

    private static final int MAX_CALLS = 200_000;

    /** Beyond the node's own limit, since a client keeps all its subscriptions on one connection, and at this limit waits without a word. */
    private static final int MAX_CALLS_A_CONNECTION = 2 * MAX_CALLS;

    /** A connection is closed once this many of its calls in a row have been turned away. */
    private static final int MAX_TURNED_AWAY = 1_000;

    /** Flow control keeps what is unsent below this, unless the caller provokes frames that it does not govern. */
    private static final int FREE_UNSENT_BYTES = 64 << 10;

    /** A call's headers and trailers are such frames too. The limit on calls pays for them. */
    private static final int FREE_UNSENT_BYTES_A_CALL = 512;

    private static final int WATER_MARK_BYTES_A_CALL = FREE_UNSENT_BYTES_A_CALL / 2;

    private static final int CALL_WINDOW_BYTES = 256 << 10;

    /** Several calls' worth, for the bytes that are on their way. */
    private static final int CONNECTION_WINDOW_BYTES = 1 << 20;

    private static final int SILENCE_SECONDS = 60;
    private static final int RESET_WINDOW_SECONDS = 10;

    private final Function<Call, Receiver> methods;
    private final LongAdder evictions = new LongAdder();
    private final Budget slots;
    private final Budget memory;

    private final AnonymousPacer.Allowance anonymous;

    /** Counts evicted calls too, until they are gone. */
    private final AtomicInteger calls = new AtomicInteger();

    /** Those, and the calls that have gone but still wait for the cluster. */
    private final AtomicInteger callsOnHeap = new AtomicInteger();

    /** {@code methods} starts serving a call, or throws {@link CallException}. */
    public GrpcServer(Function<Call, Receiver> methods, HeapPlan heap) {
        this(methods, heap.grpcCalls(MAX_CALLS), heap.bodyBytes(), AnonymousPacer.Allowance.standard());
    }

    GrpcServer(Function<Call, Receiver> methods, Budget slots, Budget memory) {
        this(methods, slots, memory, new AnonymousPacer.Allowance(0, 0));
    }

    GrpcServer(Function<Call, Receiver> methods, Budget slots, Budget memory, AnonymousPacer.Allowance anonymous) {
        this.anonymous = anonymous;
        this.methods = methods;
        this.slots = slots;
        this.memory = memory;
    }

    /** Takes over a connection whose next bytes are HTTP/2's preface. Pings are answered however often they come. */
    public void adopt(ChannelPipeline connection, Budget.Share connectionSlot) {
        // Netty's own limit on resets would cut off a client that cancels a few hundred subscriptions together.
        Http2FrameCodec codec = new CodecBuilder()
                .initialSettings(Http2Settings.defaultSettings()
                        .maxConcurrentStreams(MAX_CALLS_A_CONNECTION)
                        .initialWindowSize(CALL_WINDOW_BYTES))
                .decoderEnforceMaxRstFramesPerWindow(MAX_CALLS_A_CONNECTION, RESET_WINDOW_SECONDS)
                .encoderEnforceMaxRstFramesPerWindow(MAX_CALLS_A_CONNECTION, RESET_WINDOW_SECONDS)
                .gracefulShutdownTimeoutMillis(0)
                .build();
        AtomicInteger turnedAway = new AtomicInteger();
        AnonymousPacer pacer = new AnonymousPacer(connection.channel(), anonymous, memory);
        connection.addLast(
                new LateFlush(),
                new OutputWatch(),
                new IdleStateHandler(SILENCE_SECONDS, 0, 0),
                pacer,
                codec,
                new Http2MultiplexHandler(new ChannelInitializer<Http2StreamChannel>() {
                    @Override
                    protected void initChannel(Http2StreamChannel stream) {
                        pacer.noteCall();
                        accept(stream, connectionSlot, turnedAway);
                    }
                }),
                new RoundTrips(),
                new CutOffWatch(),
                new Watch(connection.channel(), codec.connection(), memory, connectionSlot));
        var _ = connection.writeAndFlush(new DefaultHttp2WindowUpdateFrame(CONNECTION_WINDOW_BYTES));
    }

    public int openCalls() {
        return calls.get();
    }

    public long heldBytes() {
        return memory.used();
    }

    public long evictions() {
        return evictions.sum();
    }

    private void accept(Http2StreamChannel stream, Budget.Share connectionSlot, AtomicInteger turnedAway) {
        if (!stream.parent().isActive()) {
            // The codec goes on with the input that it has read, which may open thousands of calls more.
            var _ = stream.close();
            return;
        }
        if (callsOnHeap.get() - slots.used() >= Math.max(1, slots.capacity() / 4)) {
            // So many have lost their place, and are still on the heap. Evictions run only after this turn's input,
            // which may open thousands more.
            evict(stream);
            if (turnedAway.incrementAndGet() > MAX_TURNED_AWAY) {
                disconnect(stream.parent());
            }
            return;
        }
        turnedAway.set(0);
        Runnable evict = () -> stream.eventLoop().execute(() -> evict(stream));
        Call.Shares shares = new Call.Shares(connectionSlot, slots.open(evict), memory.open(evict));
        stream.pipeline().addLast(new CallHandler(stream, methods, shares, () -> {
            callsOnHeap.decrementAndGet();
            shares.slot().close();
        }));
        shares.slot().hold(1);
        callsOnHeap.incrementAndGet();
        calls.incrementAndGet();
        var _ = stream.closeFuture().addListener(_ -> calls.decrementAndGet());
    }

    /** Trailers would wait behind what the caller has not read. A reset does not, and as a rule reads as RESOURCE_EXHAUSTED. */
    private void evict(Http2StreamChannel stream) {
        Http2FrameCodec codec = stream.parent().pipeline().get(Http2FrameCodec.class);
        Http2Stream state =
                codec == null ? null : codec.connection().stream(stream.stream().id());
        if (state != null) {
            evictions.increment();
            CallHandler handler = stream.pipeline().get(CallHandler.class);
            Http2Error error = handler == null ? Http2Error.ENHANCE_YOUR_CALM : handler.evicted();
            Http2Headers trailers = handler == null || state.isTrailersSent() ? null : handler.trailersBeforeReset();
            if (trailers != null) {
                // Past flow control, which would keep them behind the unsent messages.
                ChannelHandlerContext context = stream.parent().pipeline().context(codec);
                var _ = codec.encoder()
                        .frameWriter()
                        .writeHeaders(context, state.id(), trailers, 0, true, context.newPromise());
            }
            var _ = stream.writeAndFlush(new DefaultHttp2ResetFrame(error));
            // Netty would keep the stream and its queued data until the reset is written, which the caller can prevent.
            state.close();
        }
    }

    /** Not through the codec, which would first wait to write its farewell to a caller that may not read. */
    static void disconnect(Channel connection) {
        if (connection.isOpen()) {
            var _ = connection.pipeline().firstContext().close();
        }
    }

    /** Refills the connection's window as input arrives, or a few calls that are held back would use it up and stop the others. */
    private static final class CodecBuilder extends Http2FrameCodecBuilder {
        CodecBuilder() {
            Http2Connection streams = new DefaultHttp2Connection(true);
            streams.local()
                    .flowController(new DefaultHttp2LocalFlowController(
                            streams, DefaultHttp2LocalFlowController.DEFAULT_WINDOW_UPDATE_RATIO, true));
            connection(streams);
        }
    }

    /**
     * Pings a client that has gone silent, and closes the connection if it stays so or breaks the protocol. It also
     * charges the connection for frames that flow control does not govern, such as answers to pings, if they pile up.
     */
    private static final class Watch extends ChannelInboundHandlerAdapter {
        private final Http2Connection streams;
        private final Budget.Share unsent;
        private final Budget.Share connectionSlot;
        private long chargedBytes;

        Watch(Channel connection, Http2Connection streams, Budget memory, Budget.Share connectionSlot) {
            this.streams = streams;
            this.connectionSlot = connectionSlot;
            unsent = memory.open(() -> connection.eventLoop().execute(() -> disconnect(connection)));
            var _ = connection.closeFuture().addListener(_ -> unsent.close());
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            fitWaterMark(context.channel());
            if (unchargedBytes(context) > 0) {
                // What waits only for this turn's late flush is no fault of the caller's, and must not cost it all of
                // its calls.
                context.pipeline().context(LateFlush.class).flush();
            }
            long moreBytes = unchargedBytes(context);
            if (moreBytes > 0 && context.channel().isActive()) {
                chargedBytes += moreBytes;
                unsent.identifyAs(connectionSlot).hold(moreBytes);
            }
        }

        /** Netty visits every call each time that the mark is crossed, so with a fixed one a delivery to all would take quadratic time. */
        private void fitWaterMark(Channel connection) {
            int high = FREE_UNSENT_BYTES + WATER_MARK_BYTES_A_CALL * streams.numActiveStreams();
            connection.config().setWriteBufferWaterMark(new WriteBufferWaterMark(high / 2, high));
        }

        private long unchargedBytes(ChannelHandlerContext context) {
            long freeBytes = FREE_UNSENT_BYTES + (long) FREE_UNSENT_BYTES_A_CALL * streams.numActiveStreams();
            return context.channel().bytesBeforeWritable() - freeBytes - chargedBytes;
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                unsent.release(chargedBytes);
                chargedBytes = 0;
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object settingsOrPing) {
            ReferenceCountUtil.release(settingsOrPing);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent idle) {
                var _ = idle.isFirst() ? context.writeAndFlush(new DefaultHttp2PingFrame(0)) : context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("closing the gRPC connection from {}", context.channel().remoteAddress(), cause);
            var _ = context.close();
        }
    }
}
