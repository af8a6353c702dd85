package io.streamlift.kurrent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.streamlift.client.Events;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.EventBlock;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReadCallTest {
    private static final byte[] NO_SETTINGS = {0, 0, 0, 4, 0, 0, 0, 0, 0};

    @Test
    void aStreamThatIsCreatedAnewDuringAReadIsNotShownAsEmpty() throws IOException {
        // It was deleted at 1, and the append comes just after the first page.
        AtomicBoolean appended = new AtomicBoolean();
        EventBlock event = EventBlock.of(List.of(Events.json("t", "\"anew\"")));
        try (ScriptedNode node = new ScriptedNode(request -> request instanceof Request.Read
                ? new Response.Page(request.id(), 1, appended.getAndSet(true) ? event : EventBlock.EMPTY)
                : ScriptedNode.retained(request, Retention.EVERYTHING.from(1), 2))) {
            assertThat(readTheFirstEvent(node)).contains("anew");
        }
    }

    /** Over a socket, since the client answers on a thread of its own. */
    private static String readTheFirstEvent(ScriptedNode node) throws IOException {
        KurrentApi api = new KurrentApi(
                "http://a:1",
                _ -> completedFuture(Optional.of(node)),
                () -> node.streams().client(),
                () -> {
                    throw new AssertionError("no test asks for gossip");
                },
                () -> true);
        var threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        Channel listener = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        api.adopt(channel.pipeline(), new Budget(1).open(() -> {}));
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
        var query = ReadRequest.Query.newBuilder().setCount(1);
        query.setStream(
                ReadRequest.Start.newBuilder().setStream(GrpcFuzzTest.name("s")).setBeginning(Wire.NOTHING));
        try (Socket socket = new Socket()) {
            socket.connect(listener.localAddress());
            var out = socket.getOutputStream();
            out.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1));
            out.write(NO_SETTINGS);
            out.write(GrpcFuzzTest.call(
                    "Read",
                    GrpcFuzzTest.body(ReadRequest.newBuilder().setQuery(query).build())));
            return untilTheCallEnds(new DataInputStream(socket.getInputStream()));
        } finally {
            threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private static String untilTheCallEnds(DataInputStream in) throws IOException {
        StringBuilder answer = new StringBuilder();
        boolean ended = false;
        while (!ended) {
            int length = in.readInt() >>> 8;
            boolean last = (in.readByte() & 1) != 0;
            ended = in.readInt() != 0 && last;
            answer.append(new String(in.readNBytes(length), ISO_8859_1));
        }
        return answer.toString();
    }
}
