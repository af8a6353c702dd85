package io.streamlift.kurrent.grpc;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2ChannelDuplexHandler;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.util.ReferenceCountUtil;
import io.streamlift.protocol.budget.Budget;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Thousands of calls on one connection are answered in one turn, as after a pause, so the connection crosses its
 * high-water mark again and again, at every part of a frame. Both ends share one thread, which fixes the order.
 */
class BacklogTest {
    private static final int CALLS = 4_000;

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }

    @Test
    void callsThatEndOnceTheirAnswerIsSentEachGetTheirOwn() throws Exception {
        List<Call> waiting = new ArrayList<>();
        GrpcServer server = new GrpcServer(
                call -> new NoRequest(() -> {
                    waiting.add(call);
                    if (waiting.size() == CALLS) {
                        call.thread().execute(() -> waiting.forEach(BacklogTest::answer));
                    }
                }),
                new Budget(CALLS),
                new Budget(64 << 20));
        Channel port = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(initializer(channel -> server.adopt(channel.pipeline(), new Budget(1).open(() -> {}))))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        Caller caller = new Caller();
        new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(initializer(channel -> channel.pipeline()
                        .addLast(Http2FrameCodecBuilder.forClient().build(), caller)))
                .connect(port.localAddress())
                .sync();

        assertThat(caller.answers.get(30, SECONDS))
                .hasSize(CALLS)
                .allSatisfy((path, bytes) -> assertThat(bytes).isEqualTo(framed(answerTo(path))));
    }

    private static void answer(Call call) {
        call.send(List.of(answerTo(call.path())), call::finish);
    }

    /** Sizes vary from call to call, so that the mark does not always fall in the same part of a frame. */
    private static StringValue answerTo(String path) {
        return StringValue.of(path.repeat(20 + Math.floorMod(path.hashCode(), 61)));
    }

    private static byte[] framed(StringValue message) {
        return ByteBuffer.allocate(Deframer.PREFIX_BYTES + message.getSerializedSize())
                .put((byte) 0)
                .putInt(message.getSerializedSize())
                .put(message.toByteArray())
                .array();
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setUp.accept(channel);
            }
        };
    }

    private record NoRequest(Runnable arrived) implements Receiver {
        @Override
        public void message(byte[] encoded) {
            throw new AssertionError("these calls carry no message");
        }

        @Override
        public void sentAll() {
            arrived.run();
        }
    }

    /** Makes every call, and gathers by path what those that ended well were sent. */
    private static final class Caller extends Http2ChannelDuplexHandler {
        final CompletableFuture<Map<String, byte[]>> answers = new CompletableFuture<>();
        private final Map<Http2FrameStream, String> paths = new HashMap<>();
        private final Map<Http2FrameStream, ByteArrayOutputStream> bodies = new HashMap<>();
        private final Map<String, byte[]> ended = new HashMap<>();

        @Override
        public void channelRead(ChannelHandlerContext context, Object frame) {
            if (frame instanceof Http2SettingsFrame) {
                callAll(context);
            } else if (frame instanceof Http2DataFrame data) {
                requireNonNull(bodies.get(data.stream())).writeBytes(ByteBufUtil.getBytes(data.content()));
            } else if (frame instanceof Http2HeadersFrame trailers
                    && trailers.headers().contains("grpc-status", "0")) {
                ended.put(
                        paths.get(trailers.stream()),
                        requireNonNull(bodies.get(trailers.stream())).toByteArray());
                if (ended.size() == CALLS) {
                    answers.complete(ended);
                }
            }
            ReferenceCountUtil.release(frame);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            answers.completeExceptionally(cause);
        }

        private void callAll(ChannelHandlerContext context) {
            // Room for every answer, so that only the socket holds the server back.
            var _ = context.write(new DefaultHttp2WindowUpdateFrame(64 << 20));
            for (int call = 0; call < CALLS; call++) {
                Http2FrameStream stream = newStream();
                paths.put(stream, "/" + call);
                bodies.put(stream, new ByteArrayOutputStream());
                var headers = new DefaultHttp2Headers()
                        .method("POST")
                        .scheme("http")
                        .path("/" + call)
                        .set("content-type", Headers.CONTENT_TYPE);
                var _ = context.write(new DefaultHttp2HeadersFrame(headers, true).stream(stream));
            }
            context.flush();
        }
    }
}
