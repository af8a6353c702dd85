package io.streamlift.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives a connection away, in place of the handlers after this one, if it opens as HTTP/2 does. gRPC's always do. The
 * connection also moves to other threads, since gRPC calls are decoded and served on the thread that reads them.
 */
final class Http2Detour extends ByteToMessageDecoder {
    /** HTTP/2 reserves this method, so that no HTTP/1 request begins with it. */
    private static final String PREFACE = "PRI ";

    private final EventLoopGroup threads;
    private final Consumer<ChannelPipeline> taker;

    /** Meanwhile, what has been read stays in this decoder. */
    private boolean moving;

    Http2Detour(EventLoopGroup threads, Consumer<ChannelPipeline> taker) {
        this.threads = threads;
        this.taker = taker;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (moving || in.readableBytes() < PREFACE.length()) {
            return;
        }
        ChannelPipeline pipeline = context.pipeline();
        if (!in.toString(in.readerIndex(), PREFACE.length(), StandardCharsets.US_ASCII)
                .equals(PREFACE)) {
            pipeline.remove(this);
            return;
        }
        moving = true;
        while (!pipeline.last().equals(this)) {
            pipeline.removeLast();
        }
        var _ = context.deregister()
                .addListener(
                        _ -> threads.register(context.channel()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        if (moving) {
            taker.accept(context.pipeline());
            context.pipeline().remove(this);
        } else {
            context.fireChannelRegistered();
        }
    }
}
