package io.streamlift.registry.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PortTest {
    private static final Call LOCATE = new Call.Locate(Hello.ANY_CLUSTER);

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<Socket> sockets = new ArrayList<>();
    private final Port port;

    PortTest() throws IOException {
        Answer directions = new Answer.Directions(true, List.of());
        port = new Port(
                "127.0.0.1:0", null, loop, _ -> completedFuture(directions), new Budget(16), new Budget(1 << 20));
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void idleConnectionsGiveWayToNewOnesAndAMembersNeverDoes() throws IOException {
        Socket member = greet();
        call(member, new Call.Probe());
        Socket idle = greet();
        for (int i = 0; i < 50; i++) {
            greet();
        }

        assertThat(idle.getInputStream().read()).isEqualTo(-1);
        call(member, new Call.Probe());
        call(greet(), LOCATE);
    }

    @Test
    void connectionsThatNeverGreetDoNotDisplaceANode() throws IOException {
        Socket node = greet();
        for (int i = 0; i < 50; i++) {
            connect();
        }

        call(greet(), LOCATE);
        call(node, LOCATE);
    }

    /** The second loop takes every other connection and never runs, so none of those is counted by the budget, or closed. */
    @Test
    void acceptsNoMoreWhileTooManyConnectionsAreYetToBeClosed() throws IOException {
        EventLoopGroup two = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        try (Port small = new Port(
                "127.0.0.1:0", null, two, _ -> new CompletableFuture<>(), new Budget(4), new Budget(1 << 20))) {
            two.next().execute(goOn::join);
            for (int i = 0; i < 40; i++) {
                sockets.add(
                        new Socket(small.address().getAddress(), small.address().getPort()));
            }
            for (Socket socket : sockets.subList(38, 40)) {
                socket.getOutputStream()
                        .write(Frames.wrap(Hello.registryUser(Hello.ANY_CLUSTER).encode()));
                socket.setSoTimeout(500);
                assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
            }
        } finally {
            goOn.complete(true);
            two.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @Test
    void unfinishedFramesGiveWay() throws IOException {
        Socket node = greet();
        Socket first = greet();
        byte[] frame = Frames.wrap(new byte[1 << 20]);
        first.getOutputStream().write(frame, 0, 100);
        for (int i = 0; i < 8; i++) {
            greet().getOutputStream().write(frame, 0, 100);
        }

        assertThat(first.getInputStream().read()).isEqualTo(-1);
        call(node, LOCATE);
    }

    @Test
    void aMembersUnfinishedFrameDoesNotGiveWay() throws IOException {
        Socket member = greet();
        call(member, new Call.Probe());
        byte[] frame = Frames.wrap(new byte[1 << 20]);
        member.getOutputStream().write(frame, 0, 100);
        Socket first = greet();
        first.getOutputStream().write(frame, 0, 100);
        for (int i = 0; i < 8; i++) {
            greet().getOutputStream().write(frame, 0, 100);
        }
        assertThat(first.getInputStream().read()).isEqualTo(-1);

        // The member's frame is the older one, so it would have been closed first.
        member.setSoTimeout(1);
        assertThatThrownBy(member.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(port.address().getAddress(), port.address().getPort());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        return socket;
    }

    private Socket greet() throws IOException {
        Socket socket = connect();
        byte[] reply = exchange(socket, Hello.registryUser(Hello.ANY_CLUSTER).encode());
        assertThat(Hello.Reply.decode(reply).accepted()).isTrue();
        return socket;
    }

    private static void call(Socket socket, Call call) throws IOException {
        WireWriter out = new WireWriter();
        out.varint(1);
        call.write(out);
        assertThat(exchange(socket, out.toByteArray())).isNotEmpty();
    }

    private static byte[] exchange(Socket socket, byte[] payload) throws IOException {
        socket.getOutputStream().write(Frames.wrap(payload));
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return in.readNBytes((int) (in.readLong() >>> Integer.SIZE));
    }
}
