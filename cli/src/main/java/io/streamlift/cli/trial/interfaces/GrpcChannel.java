package io.streamlift.cli.trial.interfaces;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One connection, with as much of a gRPC client as a measurement needs. */
final class GrpcChannel {
    private static final String STREAMS = "/event_store.client.streams.Streams/";
    private static final int PREFIX_BYTES = 5;
    private static final int WINDOW_BYTES = 4 << 20;

    private final Channel connection;

    GrpcChannel(EventLoopGroup threads, URI node) {
        connection = new Bootstrap()
                .group(threads)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Http2Settings settings = Http2Settings.defaultSettings().initialWindowSize(WINDOW_BYTES);
                        channel.pipeline()
                                .addLast(
                                        Http2FrameCodecBuilder.forClient()
                                                .initialSettings(settings)
                                                .build(),
                                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                    }
                })
                .connect(node.getHost(), node.getPort())
                .syncUninterruptibly()
                .channel();
        var _ = connection.writeAndFlush(new DefaultHttp2WindowUpdateFrame(WINDOW_BYTES));
    }

    /** The listener is called on the connection's thread. */
    <T> Call<T> start(String method, Parser<T> parser, Consumer<T> listener) {
        Call<T> call = new Call<>(parser, listener);
        Channel stream = new Http2StreamChannelBootstrap(connection)
                .handler(call)
                .open()
                .syncUninterruptibly()
                .getNow();
        call.stream.complete(stream);
        Http2Headers headers =
                new DefaultHttp2Headers().method("POST").scheme("http").path(STREAMS + method);
        var _ = stream.write(new DefaultHttp2HeadersFrame(headers.set("content-type", "application/grpc")));
        return call;
    }

    static final class Call<T> extends SimpleChannelInboundHandler<Http2StreamFrame> {
        /** Fails unless the status is OK. */
        final CompletableFuture<Boolean> ended = new CompletableFuture<>();

        private final CompletableFuture<Channel> stream = new CompletableFuture<>();
        private final ByteBuf unread = Unpooled.buffer(0);
        private final Parser<T> parser;
        private final Consumer<T> listener;

        private Call(Parser<T> parser, Consumer<T> listener) {
            this.parser = parser;
            this.listener = listener;
        }

        Call<T> send(boolean last, MessageLite... messages) {
            ByteBuf framed = Unpooled.buffer();
            for (MessageLite message : messages) {
                framed.writeByte(0).writeInt(message.getSerializedSize()).writeBytes(message.toByteArray());
            }
            var _ = stream.join().writeAndFlush(new DefaultHttp2DataFrame(framed, last));
            return this;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame)
                throws InvalidProtocolBufferException {
            if (frame instanceof Http2DataFrame data) {
                unread.discardSomeReadBytes().writeBytes(data.content());
                while (unread.readableBytes() >= PREFIX_BYTES
                        && unread.readableBytes() >= PREFIX_BYTES + unread.getInt(unread.readerIndex() + 1)) {
                    listener.accept(parser.parseFrom(ByteBufUtil.getBytes(
                            unread.readSlice(unread.skipBytes(1).readInt()))));
                }
            } else if (frame instanceof Http2HeadersFrame head && head.isEndStream()) {
                if (!head.headers().contains("grpc-status", "0")) {
                    throw new IllegalStateException(head.headers().toString());
                }
                ended.complete(true);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            ended.completeExceptionally(failure);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (!ended.isDone()) {
                ended.completeExceptionally(new IllegalStateException("the call was broken off"));
            }
        }
    }
}
