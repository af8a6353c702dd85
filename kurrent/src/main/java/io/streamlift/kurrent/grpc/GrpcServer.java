package io.streamlift.kurrent.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves calls on the connections that it is handed. It has no port and no thread of its own. */
public final class GrpcServer {
    private static final Logger LOG = LoggerFactory.getLogger(GrpcServer.class);

    /** A client keeps all its subscriptions on one connection, and a call costs a few kilobytes. */
    private static final int MAX_CALLS_A_CONNECTION = 10_000;

    private static final int MAX_CALLS = 20_000;

    /** A refused call keeps its memory until the caller ends it too, which a stranger need never do. */
    private static final int MAX_CALLS_WITH_REFUSED = 25_000;

    /** Beyond that, a connection with more refused calls than this is closed. */
    private static final int REFUSED_A_CONNECTION = 8;

    private static final int CALL_WINDOW_BYTES = 256 << 10;

    /** Several calls' worth, so that one that is being held back does not stop the others. */
    private static final int CONNECTION_WINDOW_BYTES = 1 << 20;

    private static final int SILENCE_SECONDS = 60;
    private static final int RESET_WINDOW_SECONDS = 10;

    private final Function<Call, Receiver> methods;
    private final Memory memory;
    private final AtomicInteger calls = new AtomicInteger();

    /** {@code methods} starts serving a call, or throws {@link CallException}. */
    public GrpcServer(Function<Call, Receiver> methods, long maxHeldBytes) {
        this.methods = methods;
        this.memory = new Memory(maxHeldBytes);
    }

    /** Takes over a connection whose next bytes are HTTP/2's preface. Pings are answered however often they come. */
    public void adopt(ChannelPipeline connection) {
        // Netty's own limit on resets would cut off a client that cancels a few hundred subscriptions together.
        Http2FrameCodec codec = Http2FrameCodecBuilder.forServer()
                .initialSettings(Http2Settings.defaultSettings()
                        .maxConcurrentStreams(MAX_CALLS_A_CONNECTION)
                        .initialWindowSize(CALL_WINDOW_BYTES))
                .decoderEnforceMaxRstFramesPerWindow(MAX_CALLS_A_CONNECTION, RESET_WINDOW_SECONDS)
                .encoderEnforceMaxRstFramesPerWindow(MAX_CALLS_A_CONNECTION, RESET_WINDOW_SECONDS)
                .gracefulShutdownTimeoutMillis(0)
                .build();
        AtomicInteger refused = new AtomicInteger();
        connection.addLast(
                new LateFlush(),
                new IdleStateHandler(SILENCE_SECONDS, 0, 0),
                codec,
                new Http2MultiplexHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel stream) {
                        accept(stream, refused);
                    }
                }),
                new Watch());
        var _ = connection.writeAndFlush(new DefaultHttp2WindowUpdateFrame(CONNECTION_WINDOW_BYTES));
    }

    public int openCalls() {
        return calls.get();
    }

    public long heldBytes() {
        return memory.heldBytes();
    }

    private void accept(Channel stream, AtomicInteger refusedHere) {
        int open = calls.incrementAndGet();
        boolean room = open <= MAX_CALLS;
        var _ = stream.closeFuture().addListener(_ -> calls.decrementAndGet());
        if (!room) {
            var _ = stream.closeFuture().addListener(_ -> refusedHere.decrementAndGet());
            if (refusedHere.incrementAndGet() > REFUSED_A_CONNECTION && open > MAX_CALLS_WITH_REFUSED) {
                // Not through the codec, which would first wait to write its farewell to a caller that may not read.
                var _ = stream.parent().pipeline().firstContext().close();
            }
        }
        stream.pipeline().addLast(new CallHandler(stream, room ? methods : GrpcServer::refuse, memory));
    }

    private static Receiver refuse(Call call) {
        throw new CallException(Status.RESOURCE_EXHAUSTED, "this node serves " + MAX_CALLS + " calls already");
    }

    /** Pings a client that has gone silent, and closes the connection if it stays so or breaks the protocol. */
    private static final class Watch extends ChannelInboundHandlerAdapter {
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
