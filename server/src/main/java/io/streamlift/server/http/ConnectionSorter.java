package io.streamlift.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a new connection's protocol and thread by its first bytes. One that begins with a health check stays on the
 * thread that accepted it. Every other moves to the API's threads, so a health check never waits behind the API.
 */
final class ConnectionSorter extends ByteToMessageDecoder {
    /** HTTP/2 reserves this method, so that no HTTP/1 request begins with it. gRPC's connections always do. */
    private static final String HTTP2 = "PRI ";

    private static final List<String> HEALTH_CHECKS =
            List.of("GET /healthz", "HEAD /healthz", "GET /readyz", "HEAD /readyz");
    private static final int DECIDING_BYTES = 13;

    private final EventLoopGroup apiThreads;
    private final IdleStateHandler timeout;
    private final Consumer<ChannelPipeline> http1;
    private final Consumer<ChannelPipeline> http2;

    /** Set while the connection moves. Meanwhile, what has been read stays in this decoder. */
    private @Nullable Consumer<ChannelPipeline> chosen;

    /** {@code http1} and {@code http2} add their protocol's handlers. They are called on the connection's final thread. */
    ConnectionSorter(
            EventLoopGroup apiThreads,
            int idleSeconds,
            Consumer<ChannelPipeline> http1,
            Consumer<ChannelPipeline> http2) {
        this.apiThreads = apiThreads;
        this.timeout = new IdleStateHandler(0, 0, idleSeconds);
        this.http1 = http1;
        this.http2 = http2;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addBefore(context.name(), null, timeout);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        String start =
                in.toString(in.readerIndex(), Math.min(in.readableBytes(), DECIDING_BYTES), StandardCharsets.US_ASCII);
        if (chosen != null || isUndecided(start)) {
            return;
        }
        context.pipeline().remove(timeout);
        if (isHealthCheck(start)) {
            handOver(context, http1);
        } else {
            chosen = start.startsWith(HTTP2) ? http2 : http1;
            var _ = context.deregister()
                    .addListener(_ ->
                            apiThreads.register(context.channel()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
        }
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        if (chosen != null) {
            handOver(context, chosen);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            var _ = context.close();
        }
    }

    /** A failed TLS handshake, or a reset. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private void handOver(ChannelHandlerContext context, Consumer<ChannelPipeline> protocol) {
        protocol.accept(context.pipeline());
        context.pipeline().remove(this);
    }

    static boolean isHealthCheck(String requestLine) {
        return HEALTH_CHECKS.stream().anyMatch(requestLine::startsWith);
    }

    private static boolean isUndecided(String start) {
        return isBeginningOf(HTTP2, start) || HEALTH_CHECKS.stream().anyMatch(line -> isBeginningOf(line, start));
    }

    private static boolean isBeginningOf(String whole, String start) {
        return start.length() < whole.length() && whole.startsWith(start);
    }
}
