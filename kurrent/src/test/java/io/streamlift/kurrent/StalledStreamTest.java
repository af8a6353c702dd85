package io.streamlift.kurrent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2ChannelDuplexHandler;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.util.ReferenceCountUtil;
import io.streamlift.gateway.CutOff;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.GrpcServer;
import io.streamlift.kurrent.grpc.OneMessage;
import io.streamlift.kurrent.grpc.Receiver;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends that wait for a dead stream, here for a minute, hold up no others of a caller that heeds flow control. */
class StalledStreamTest {
    private static final int PATIENCE_SECONDS = 45;

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void anAppendIsServedBehindTenMegabytesForDeadStreams(int deadStreams) throws IOException {
        CompletableFuture<Boolean> served = new CompletableFuture<>();
        BatchPart[] appends = IntStream.rangeClosed(0, 100)
                .mapToObj(index -> append(index, index == 100 ? "sound" : "dead/" + index % deadStreams))
                .toArray(BatchPart[]::new);
        try (ScriptedNode node = new ScriptedNode(request -> {
                    if (!((Request.Append) request).stream().equals(StreamName.of("sound"))) {
                        return new Response.Failure(request.id(), ErrorCode.REFUSED, "its node is down");
                    }
                    served.complete(true);
                    return new Response.Appended(request.id(), 0, 1);
                });
                RawCaller port = new RawCaller(node)) {
            callOnOneConnection(port, List.of(GrpcFuzzTest.body(appends)));

            assertThat(served).succeedsWithin(Duration.ofSeconds(PATIENCE_SECONDS));
        }
    }

    /** The larger backlog is more than the node reads ahead. */
    @ParameterizedTest
    @ValueSource(ints = {150, 900})
    void aBacklogOutlastsAShortOutageWholeAndInOrder(int count) throws Exception {
        long upNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(6);
        List<Long> stored = Collections.synchronizedList(new ArrayList<>());
        CompletableFuture<Boolean> reachedTheLast = new CompletableFuture<>();
        BatchPart[] appends = IntStream.rangeClosed(0, count)
                .mapToObj(index -> append(index, index == 0 ? "sound" : "bulk"))
                .toArray(BatchPart[]::new);
        try (ScriptedNode node = new ScriptedNode(request -> {
                    Request.Append append = (Request.Append) request;
                    if (append.stream().equals(StreamName.of("bulk"))) {
                        if (System.nanoTime() - upNanos < 0) {
                            return new Response.Failure(request.id(), ErrorCode.REFUSED, "its node is down");
                        }
                        append.events()
                                .toEvents(0)
                                .forEach(each -> stored.add(each.event().id().getLeastSignificantBits()));
                        if (stored.getLast() == count) {
                            reachedTheLast.complete(true);
                        }
                    }
                    return new Response.Appended(
                            request.id(), 0, append.events().count());
                });
                RawCaller port = new RawCaller(node)) {
            callOnOneConnection(port, List.of(GrpcFuzzTest.body(appends)));

            assertThat(reachedTheLast).succeedsWithin(Duration.ofSeconds(PATIENCE_SECONDS));
            assertThat(stored)
                    .isEqualTo(LongStream.rangeClosed(1, count).boxed().toList());
        }
    }

    @Test
    void callsThatAreHeldBackLeaveTheConnectionOpenToOthers() throws Exception {
        int calls = 40;
        CountDownLatch arrived = new CountDownLatch(calls);
        GrpcServer server = new GrpcServer(
                call -> {
                    call.setReading(false);
                    return new Receiver() {
                        @Override
                        public int maxMessageBytes() {
                            return 1 << 20;
                        }

                        @Override
                        public void message(byte[] encoded) {
                            arrived.countDown();
                        }

                        @Override
                        public void sentAll() {}
                    };
                },
                HeapPlan.ofThisProcess());
        try (RawCaller port = new RawCaller(server::adopt, new CutOff())) {
            callOnOneConnection(port, Collections.nCopies(calls, GrpcFuzzTest.body(append(0, "dead"))));

            assertThat(arrived.await(PATIENCE_SECONDS, TimeUnit.SECONDS)).isTrue();
        }
    }

    /** If each 4 MiB of them held the call back for 2 s, that would take 10 s. */
    @Test
    void appendsToEverNewStreamsOfADeadNodeAreSoonPassed() throws IOException {
        Map<String, Long> arrivalNanos = new ConcurrentHashMap<>();
        CompletableFuture<Long> lastNanos = new CompletableFuture<>();
        BatchPart[] appends = IntStream.rangeClosed(0, 270)
                .mapToObj(index -> append(index, "s" + index))
                .toArray(BatchPart[]::new);
        try (ScriptedNode node = new ScriptedNode(request -> {
                    arrivalNanos.putIfAbsent(((Request.Append) request).stream().toString(), System.nanoTime());
                    if (arrivalNanos.containsKey("s270")) {
                        lastNanos.complete(System.nanoTime());
                    }
                    // No answer, and room for all the others.
                    return new Response.Window(Response.Window.MOST, 1, false);
                });
                RawCaller port = new RawCaller(node)) {
            callOnOneConnection(port, List.of(GrpcFuzzTest.body(appends)));

            assertThat(lastNanos).succeedsWithin(Duration.ofSeconds(PATIENCE_SECONDS));
            assertThat(Duration.ofNanos(lastNanos.join() - requireNonNull(arrivalNanos.get("s50"))))
                    .isLessThan(Duration.ofSeconds(8));
        }
    }

    @Test
    void aCallIsNotEvictedForWhatItHasPinned() throws Exception {
        List<Call> calls = new ArrayList<>();
        CompletableFuture<Boolean> firstHasEnded = new CompletableFuture<>();
        GrpcServer server = new GrpcServer(
                call -> {
                    calls.add(call);
                    call.hold(10 << 20);
                    calls.getFirst().pin(10 << 20, 0);
                    if (calls.size() == 5) {
                        firstHasEnded.complete(calls.getFirst().hasEnded());
                    }
                    return new OneMessage<>(BatchPart.parser(), _ -> {});
                },
                new HeapPlan(256 << 20));
        try (RawCaller port = new RawCaller(server::adopt, new CutOff())) {
            callOnOneConnection(port, Collections.nCopies(5, new byte[0]));

            assertThat(firstHasEnded)
                    .succeedsWithin(Duration.ofSeconds(PATIENCE_SECONDS))
                    .isEqualTo(false);
        }
    }

    private static BatchPart append(int index, String stream) {
        var id = Wire.id(new UUID(1, index), true);
        return BatchPart.newBuilder()
                .setAppend(id)
                .setTarget(
                        Target.newBuilder().setStream(GrpcFuzzTest.name(stream)).setAnything(Wire.NOTHING))
                .addEvents(NewEvent.newBuilder().setId(id).setData(ByteString.copyFrom(new byte[100_000])))
                .setLast(true)
                .build();
    }

    private void callOnOneConnection(RawCaller port, List<byte[]> bodies) {
        new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(Http2FrameCodecBuilder.forClient().build(), new Caller(bodies));
                    }
                })
                .connect(port.serverAddress())
                .syncUninterruptibly();
    }

    /** Opens a BatchAppend for each body, and leaves it open. */
    private static final class Caller extends Http2ChannelDuplexHandler {
        private final List<byte[]> bodies;

        Caller(List<byte[]> bodies) {
            this.bodies = bodies;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object frame) {
            if (frame instanceof Http2SettingsFrame) {
                bodies.forEach(body -> call(context, body));
            }
            ReferenceCountUtil.release(frame);
        }

        private void call(ChannelHandlerContext context, byte[] body) {
            Http2FrameStream stream = newStream();
            var headers = new DefaultHttp2Headers()
                    .method("POST")
                    .scheme("http")
                    .path("/event_store.client.streams.Streams/BatchAppend")
                    .set("content-type", "application/grpc");
            var _ = context.write(new DefaultHttp2HeadersFrame(headers).stream(stream));
            var _ = context.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(body)).stream(stream));
        }
    }
}
