package io.streamlift.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** Gives a connection away, in place of the handlers after this one, if it opens as HTTP/2 does. gRPC's always do. */
final class Http2Detour extends ByteToMessageDecoder {
    /** HTTP/2 reserves this method, so that no HTTP/1 request begins with it. */
    private static final String PREFACE = "PRI ";

    private final Consumer<ChannelPipeline> taker;

    Http2Detour(Consumer<ChannelPipeline> taker) {
        this.taker = taker;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < PREFACE.length()) {
            return;
        }
        ChannelPipeline pipeline = context.pipeline();
        if (in.toString(in.readerIndex(), PREFACE.length(), StandardCharsets.US_ASCII)
                .equals(PREFACE)) {
            while (!pipeline.last().equals(this)) {
                pipeline.removeLast();
            }
            taker.accept(pipeline);
        }
        pipeline.remove(this);
    }
}
