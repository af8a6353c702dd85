package io.streamlift.kurrent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalServerChannel;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.kurrent.schema.AppendPart;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.Name;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.kurrent.schema.Time;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Nothing that a caller sends over gRPC meets a bug, or is held once it has gone. The client behind it is closed. */
class GrpcFuzzTest {
    /** Netty does not compress a header as short as this, so it can be found in the bytes. */
    private static final String BUG = "the node met a bug, and has logged it";

    private static final List<String> METHODS = List.of("Append", "BatchAppend", "Read", "Delete", "Tombstone");
    static final StreamliftClient CLIENT = closedClient();
    private static final int DATA = 0;
    private static final int HEADERS = 1;
    private static final int SETTINGS = 4;
    private static final int END_STREAM = 1;
    private static final int END_HEADERS = 4;
    private static final String PING = new String(new byte[] {0, 0, 8, 6, 0, 0, 0, 0, 0}, ISO_8859_1);
    private static final byte[] PING_ANSWER = {0, 0, 8, 6, 1, 0, 0, 0, 0};

    /** What callers send in a call: the first three are for the first three methods. */
    static List<byte[]> bodies() {
        Target target = Target.newBuilder()
                .setStream(name("a"))
                .setLastPosition(3)
                .setAnswerWithin(Time.newBuilder().setSeconds(5))
                .build();
        NewEvent event = NewEvent.newBuilder()
                .setId(Wire.id(new UUID(1, 2), true))
                .putProperties(Wire.CONTENT_TYPE, Wire.JSON)
                .setData(ByteString.copyFromUtf8("{\"$tb\":1,\"$maxAge\":2,\"$maxCount\":3}"))
                .build();
        AppendPart eventPart = AppendPart.newBuilder().setEvent(event).build();
        ReadRequest.Query.Builder query = ReadRequest.Query.newBuilder()
                .setStream(ReadRequest.Start.newBuilder().setStream(name("a")).setPosition(1));
        return List.of(
                body(AppendPart.newBuilder().setTarget(target).build(), eventPart),
                body(BatchPart.newBuilder()
                        .setAppend(event.getId())
                        .setTarget(target)
                        .addEvents(event)
                        .setLast(true)
                        .build()),
                body(ReadRequest.newBuilder().setQuery(query.setCount(5)).build()),
                body(ReadRequest.newBuilder()
                        .setQuery(query.setSubscribe(Wire.NOTHING))
                        .build()),
                body(AppendPart.newBuilder().setTarget(target).build()),
                body(
                        AppendPart.newBuilder()
                                .setTarget(target.toBuilder().setStream(name("$$a")))
                                .build(),
                        eventPart));
    }

    static List<byte[]> connections() {
        return bodies().stream().map(body -> call("Append", body)).toList();
    }

    @MethodSource("bodies")
    @FuzzTest
    void anyMessagesToAnyMethod(byte[] body) {
        for (String method : METHODS) {
            assertThat(answerTo(call(method, body), () -> true)).doesNotContain(BUG);
        }
    }

    @MethodSource("connections")
    @FuzzTest
    void anyFramesOnAConnection(byte[] frames) {
        assertThat(answerTo(frames, () -> true)).doesNotContain(BUG);
    }

    @Test
    void soundCallsGetAsFarAsTheClientAndABugWouldShow() {
        for (int i = 0; i < 3; i++) {
            byte[] sound = call(METHODS.get(i), bodies().get(i));
            assertThat(answerTo(sound, () -> true)).contains("the client is closed");
            assertThat(answerTo(sound, () -> List.<Boolean>of().getFirst())).contains(BUG);
        }
    }

    @Test
    void metadataWithARepeatedKeyIsRefused() {
        Target target = Target.newBuilder()
                .setStream(name("$$a"))
                .setAnything(Wire.NOTHING)
                .build();
        NewEvent event = NewEvent.newBuilder()
                .setId(Wire.id(new UUID(1, 2), true))
                .setData(ByteString.copyFromUtf8("{\"$maxCount\":100,\"$maxCount\":1}"))
                .build();
        byte[] body = body(BatchPart.newBuilder()
                .setAppend(event.getId())
                .setTarget(target)
                .addEvents(event)
                .setLast(true)
                .build());

        assertThat(answerTo(call("BatchAppend", body), () -> true)).contains("Duplicate");
    }

    private static String answerTo(byte[] frames, BooleanSupplier serving) {
        return answerTo(frames, serving, CLIENT);
    }

    /** All that is sent back within a second, by the channel's own clock. */
    static String answerTo(byte[] frames, BooleanSupplier serving, StreamliftClient client, ChannelHandler... ahead) {
        KurrentApi api = new KurrentApi(
                "http://a:1",
                new Gateway(Authenticator.open(), () -> client, serving),
                () -> {
                    throw new AssertionError("no test asks for gossip");
                },
                new TailMemory(32 << 20),
                HeapPlan.ofThisProcess());
        // Netty tells a server from a client by the parent.
        EmbeddedChannel channel =
                new EmbeddedChannel(new LocalServerChannel(), DefaultChannelId.newInstance(), true, false);
        channel.pipeline().addFirst(ahead);
        api.adopt(channel.pipeline(), new Budget(1).open(() -> {}));
        ByteBuf sent = Unpooled.buffer();
        sent.writeCharSequence("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", ISO_8859_1);
        frame(sent, SETTINGS, 0, new byte[0]);
        channel.writeInbound(sent.writeBytes(frames));
        StringBuilder answer = new StringBuilder();
        // An append waits for the answers to pings, which are numbered from 1.
        for (char ping = 1; drain(channel, answer).contains(PING + "\0".repeat(7) + ping) && channel.isOpen(); ping++) {
            channel.writeInbound(Unpooled.buffer().writeBytes(PING_ANSWER).writeLong(ping));
        }
        channel.runPendingTasks();
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runScheduledPendingTasks();
        channel.runPendingTasks();
        var _ = drain(channel, answer);
        channel.finishAndReleaseAll();
        assertThat(api.openCalls()).isZero();
        assertThat(api.heldBytes()).isZero();
        return answer.toString();
    }

    /** Returns all that has been sent back so far. */
    private static String drain(EmbeddedChannel channel, StringBuilder answer) {
        channel.runPendingTasks();
        for (ByteBuf part; (part = channel.readOutbound()) != null; part.release()) {
            answer.append(part.toString(ISO_8859_1));
        }
        return answer.toString();
    }

    static byte[] call(String method, byte[] body) {
        return callPath("/event_store.client.streams.Streams/" + method, body);
    }

    static byte[] callPath(String path, byte[] body) {
        ByteBuf headers = Unpooled.buffer();
        header(headers, ":method", "POST");
        header(headers, ":scheme", "http");
        header(headers, ":path", path);
        header(headers, "content-type", "application/grpc");
        header(headers, "grpc-timeout", "5S");
        ByteBuf frames = Unpooled.buffer();
        frame(frames, HEADERS, END_HEADERS, ByteBufUtil.getBytes(headers));
        frame(frames, DATA, END_STREAM, body);
        return ByteBufUtil.getBytes(frames);
    }

    /** As a literal, so that a fuzzer can change it. */
    private static void header(ByteBuf out, String name, String value) {
        out.writeByte(0).writeByte(name.length()).writeCharSequence(name, ISO_8859_1);
        out.writeByte(value.length()).writeCharSequence(value, ISO_8859_1);
    }

    private static void frame(ByteBuf out, int type, int flags, byte[] payload) {
        int stream = type == SETTINGS ? 0 : 1;
        out.writeMedium(payload.length)
                .writeByte(type)
                .writeByte(flags)
                .writeInt(stream)
                .writeBytes(payload);
    }

    static byte[] body(MessageLite... messages) {
        ByteBuf out = Unpooled.buffer();
        for (MessageLite message : messages) {
            out.writeByte(0).writeInt(message.getSerializedSize()).writeBytes(message.toByteArray());
        }
        return ByteBufUtil.getBytes(out);
    }

    static Name name(String stream) {
        return Name.newBuilder().setUtf8(ByteString.copyFromUtf8(stream)).build();
    }

    private static StreamliftClient closedClient() {
        StreamliftClient client = StreamliftClient.connect("127.0.0.1:1");
        client.close();
        return client;
    }
}
