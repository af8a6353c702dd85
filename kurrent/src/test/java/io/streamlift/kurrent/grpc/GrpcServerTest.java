package io.streamlift.kurrent.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.streamlift.protocol.budget.Budget;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcServerTest {
    /** POST, http and the path /, by their numbers in HPACK's static table. */
    private static final byte[] HEADERS = {(byte) 0x83, (byte) 0x86, (byte) 0x84};

    private final GrpcServer server = new GrpcServer(
            _ -> {
                throw new CallException(Status.UNAUTHENTICATED, "no token");
            },
            new Budget(20_000),
            new Budget(1 << 20));

    @Test
    void strangersWhoNeverEndTheirCallsCannotOpenThemWithoutLimit() {
        List<EmbeddedChannel> strangers =
                Stream.generate(() -> connectAndCall(9_000)).limit(5).toList();
        EmbeddedChannel modest = connectAndCall(3);

        assertThat(server.openCalls()).isLessThan(26_000);
        assertThat(strangers.getFirst().isOpen()).isTrue();
        assertThat(strangers.getLast().isOpen()).isFalse();
        assertThat(modest.isOpen()).isTrue();

        strangers.forEach(EmbeddedChannel::finishAndReleaseAll);
        modest.finishAndReleaseAll();
        assertThat(server.openCalls()).isZero();
    }

    @Test
    void evictedCallsAreFreedEvenIfTheCallerReadsNothing() {
        GrpcServer small =
                new GrpcServer(_ -> new OneMessage<>(Empty.parser(), _ -> {}), new Budget(100), new Budget(1 << 20));
        EmbeddedChannel connection = connectWithoutReading(small);
        for (int call = 0; call < 300; call++) {
            connection.writeInbound(frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 2 * call + 3, HEADERS));
        }

        assertThat(small.openCalls()).isEqualTo(100);
        assertThat(connection.isOpen()).isTrue();
        var _ = connection.pipeline().firstContext().close();
    }

    @Test
    void aStrangersBurstOfCallsDoesNotCloseTheConnectionOfAnotherCaller() {
        GrpcServer small =
                new GrpcServer(_ -> new OneMessage<>(Empty.parser(), _ -> {}), new Budget(400), new Budget(1 << 20));
        EmbeddedChannel stranger = connect(small, new EmbeddedChannel());
        EmbeddedChannel busy = connect(small, new EmbeddedChannel());
        for (int call = 0; call < 400; call++) {
            stranger.writeInbound(frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 2 * call + 3, HEADERS));
        }

        // An event loop reads every ready connection before it runs its tasks, and the evictions are among those.
        EmbeddedChannel burst = connect(small, new EmbeddedChannel());
        ByteBuf calls = Unpooled.buffer();
        for (int call = 0; call < 105; call++) {
            calls.writeBytes(frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 2 * call + 3, HEADERS));
        }
        burst.writeInbound(calls);
        for (int call = 0; call < 9; call++) {
            busy.writeInbound(frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 2 * call + 3, HEADERS));
        }

        assertThat(busy.isOpen()).isTrue();
        List.of(stranger, burst, busy).forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void aCallThatIsHeldBackQueuesNoFramesAndIsGrantedNoWindow() {
        List<Call> calls = new ArrayList<>();
        GrpcServer holding = new GrpcServer(
                call -> {
                    calls.add(call);
                    call.setReading(false);
                    return new Receiver() {
                        @Override
                        public void message(byte[] encoded) {}

                        @Override
                        public void sentAll() {}
                    };
                },
                new Budget(100),
                new Budget(1 << 20));
        EmbeddedChannel connection = connect(holding, new EmbeddedChannel());
        openGrpcCall(connection);

        List<ByteBuf> frames = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            frames.add(frame((byte) 0x77, 0, 3, new byte[1_000]));
            frames.add(frame(Http2FrameTypes.DATA, 0, 3, new byte[15_000]));
        }
        frames.forEach(connection::writeInbound);

        assertThat(frames).allMatch(frame -> frame.refCnt() == 0);
        assertThat(connection.outboundMessages()).isEmpty();
        calls.getFirst().setReading(true);
        connection.runPendingTasks();
        assertThat(connection.outboundMessages()).as("a window update").isNotEmpty();
        connection.finishAndReleaseAll();
    }

    @Test
    void strangersCallsWaitUnreadBeyondTheirAllowanceAndAKnownCallersDoNot() {
        List<Call> calls = new ArrayList<>();
        GrpcServer paced = new GrpcServer(
                call -> {
                    calls.add(call);
                    return new OneMessage<>(Empty.parser(), _ -> {});
                },
                new Budget(10_000),
                new Budget(1 << 20),
                new AnonymousPacer.Allowance(1_000_000_000, 0));
        EmbeddedChannel connection = connect(paced, new EmbeddedChannel());
        openGrpcCall(connection);
        ByteBuf burst = Unpooled.buffer();
        for (int call = 1; call < 2_000; call++) {
            burst.writeBytes(frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 2 * call + 3, HEADERS));
        }

        connection.writeInbound(burst);

        assertThat(paced.openCalls()).isBetween(9, 100);
        assertThat(paced.heldBytes()).isGreaterThan(20_000);
        assertThat(connection.config().isAutoRead()).isFalse();

        calls.getFirst().identify(_ -> "a token");
        connection.runPendingTasks();

        assertThat(paced.openCalls()).isEqualTo(2_000);
        assertThat(paced.heldBytes()).isZero();
        assertThat(connection.config().isAutoRead()).isTrue();
        connection.finishAndReleaseAll();
    }

    @Test
    void aCancelledCallCountsUntilItWaitsForNothing() {
        List<Runnable> waits = new ArrayList<>();
        Budget slots = new Budget(100);
        GrpcServer waiting = new GrpcServer(
                call -> {
                    waits.add(call.beginWait());
                    return new OneMessage<>(Empty.parser(), _ -> {});
                },
                slots,
                new Budget(1 << 20));
        EmbeddedChannel connection = connect(waiting, new EmbeddedChannel());
        openGrpcCall(connection);

        connection.finishAndReleaseAll();

        assertThat(slots.used()).isOne();
        waits.forEach(Runnable::run);
        assertThat(slots.used()).isZero();
        assertThat(waiting.openCalls()).isZero();
    }

    @Test
    void answersToPingsCannotPileUp() {
        GrpcServer small =
                new GrpcServer(_ -> new OneMessage<>(Empty.parser(), _ -> {}), new Budget(100), new Budget(256 << 10));
        EmbeddedChannel connection = connectWithoutReading(small);
        for (int ping = 0; ping < 9_000 && connection.isOpen(); ping++) {
            connection.writeInbound(frame(Http2FrameTypes.PING, 0, 0, new byte[8]));
        }

        assertThat(connection.isOpen()).isFalse();
        assertThat(small.heldBytes()).isZero();
    }

    @Test
    void aCallerThatReadsIsNotChargedForFramesThatTheServerHasYetToFlush() {
        GrpcServer small =
                new GrpcServer(_ -> new OneMessage<>(Empty.parser(), _ -> {}), new Budget(100), new Budget(256 << 10));
        EmbeddedChannel connection = connect(small, new EmbeddedChannel());
        ByteBuf burst = Unpooled.buffer();
        for (int ping = 0; ping < 5_000; ping++) {
            burst.writeBytes(frame(Http2FrameTypes.PING, 0, 0, new byte[8]));
        }

        connection.writeInbound(burst);

        assertThat(connection.isOpen()).isTrue();
        assertThat(small.heldBytes()).isZero();
        connection.finishAndReleaseAll();
    }

    @Test
    void aCallerThatOpensThousandsOfCallsBeforeItReadsTheirHeadersKeepsItsConnection() {
        EmbeddedChannel connection = connectWithoutReading(server);

        for (int call = 0; call < 9_000 && connection.isOpen(); call++) {
            connection.writeInbound(frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 2 * call + 3, HEADERS));
        }

        assertThat(connection.isOpen()).isTrue();
        var _ = connection.pipeline().firstContext().close();
    }

    /** The first message waits for the caller's window, or is itself too much for the budget. */
    @ParameterizedTest
    @ValueSource(ints = {100, 2 << 20})
    void aCallThatIsEvictedBeforeItsFirstMessageGetsAStatusAheadOfTheReset(int messageBytes) throws Http2Exception {
        List<Call> calls = new ArrayList<>();
        GrpcServer small = new GrpcServer(
                call -> {
                    calls.add(call);
                    return new OneMessage<>(Empty.parser(), _ -> {});
                },
                new Budget(100),
                new Budget(1 << 20));
        EmbeddedChannel connection = connect(small, new EmbeddedChannel());
        byte[] noWindow = {0, Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE, 0, 0, 0, 0};
        connection.writeInbound(frame(Http2FrameTypes.SETTINGS, 0, 0, noWindow));
        openGrpcCall(connection);

        calls.getFirst().sendFramed(new byte[messageBytes], () -> {});
        calls.getFirst().evict();
        connection.runPendingTasks();

        ByteBuf sent = Unpooled.wrappedBuffer(
                connection.outboundMessages().stream().map(ByteBuf.class::cast).toArray(ByteBuf[]::new));
        var decoder = new DefaultHttp2HeadersDecoder();
        assertThat(decoder.decodeHeaders(3, payloadOfNext(sent, Http2FrameTypes.HEADERS))
                        .status())
                .hasToString("200");
        assertThat(decoder.decodeHeaders(3, payloadOfNext(sent, Http2FrameTypes.HEADERS))
                        .getInt("grpc-status"))
                .isEqualTo(Status.RESOURCE_EXHAUSTED.code());
        assertThat(payloadOfNext(sent, Http2FrameTypes.RST_STREAM).readUnsignedInt())
                .isEqualTo(Http2Error.ENHANCE_YOUR_CALM.code());
        assertThat(sent.isReadable()).isFalse();
        assertThat(connection.isOpen()).isTrue();
        connection.finishAndReleaseAll();
    }

    private static ByteBuf payloadOfNext(ByteBuf frames, byte expectedType) {
        int length = frames.readUnsignedMedium();
        assertThat(frames.readByte()).as("the frame's type").isEqualTo(expectedType);
        return frames.skipBytes(Byte.BYTES + Integer.BYTES).readSlice(length);
    }

    private static void openGrpcCall(EmbeddedChannel connection) {
        byte[] grpc = "\0\014content-type\020application/grpc".getBytes(StandardCharsets.ISO_8859_1);
        byte[] headers = ByteBuffer.allocate(HEADERS.length + grpc.length)
                .put(HEADERS)
                .put(grpc)
                .array();
        connection.writeInbound(frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 3, headers));
        connection.releaseOutbound();
    }

    private static EmbeddedChannel connectWithoutReading(GrpcServer server) {
        return connect(server, new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        }));
    }

    private static EmbeddedChannel connect(GrpcServer server, EmbeddedChannel connection) {
        server.adopt(connection.pipeline(), new Budget(1).open(() -> {}));
        connection.writeInbound(Http2CodecUtil.connectionPrefaceBuf(), frame(Http2FrameTypes.SETTINGS, 0, 0));
        return connection;
    }

    private EmbeddedChannel connectAndCall(int calls) {
        EmbeddedChannel connection = connect(server, new EmbeddedChannel());
        // Stream 1 is left out: on a channel that no listener accepted, Netty takes it for an upgrade.
        for (int call = 0; call < calls && connection.isOpen(); call++) {
            connection.writeInbound(frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 2 * call + 3, HEADERS));
            connection.releaseOutbound();
        }
        return connection;
    }

    private static ByteBuf frame(byte type, int flags, int stream, byte... payload) {
        return Unpooled.buffer()
                .writeMedium(payload.length)
                .writeByte(type)
                .writeByte(flags)
                .writeInt(stream)
                .writeBytes(payload);
    }
}
