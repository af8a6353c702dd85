package io.streamlift.kurrent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.streamlift.gateway.CutOff;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** The API on a socket, and one connection to it that makes one call, frame by frame. */
final class RawCaller implements AutoCloseable {
    private static final int FRAME_HEADER_BYTES = 9;
    private static final int DATA = 0;
    private static final int RESET = 3;
    private static final int SETTINGS = 4;
    private static final int PING = 6;
    private static final int GO_AWAY = 7;
    private static final int END_OR_ACK = 1;
    private static final int CALL = 1;
    private static final byte[] CANCEL = {0, 0, 0, 8};
    private static final ClusterView VIEW = new ClusterView(
            new UUID(1, 1),
            1,
            List.of(new NodeInfo(1, "n1", "zone", "a:0", "http://a:1", NodeInfo.State.UP)),
            Collections.nCopies(StreamName.SLOTS, NodeList.of(1)));

    record Frame(int type, boolean flagged, int stream, byte[] payload) {
        boolean isPing() {
            return type == PING && !flagged;
        }

        boolean endsTheCall() {
            return stream == CALL && flagged;
        }
    }

    private final MultiThreadIoEventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Socket socket = new Socket();
    private final DataInputStream in;
    private boolean toldToGo;

    RawCaller(ScriptedNode node) throws IOException {
        this(node, new CutOff());
    }

    RawCaller(ScriptedNode node, CutOff cutOff) throws IOException {
        this(
                new KurrentApi(
                        "http://a:1",
                        new Gateway(Authenticator.open(), () -> node.streams().client(), () -> true),
                        () -> VIEW,
                        new TailMemory(32 << 20),
                        HeapPlan.ofThisProcess())::adopt,
                cutOff);
    }

    RawCaller(BiConsumer<ChannelPipeline, Budget.Share> server, CutOff cutOff) throws IOException {
        Channel listener = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.attr(CutOff.KEY).set(cutOff);
                        server.accept(channel.pipeline(), new Budget(1).open(() -> {}));
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
        socket.connect(listener.localAddress());
        in = new DataInputStream(socket.getInputStream());
        send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1));
        send(new Frame(SETTINGS, false, 0, new byte[0]));
    }

    SocketAddress serverAddress() {
        return socket.getRemoteSocketAddress();
    }

    /** Whether the server closes the connection before it has been silent for so long. */
    boolean isClosedWithin(int millis) throws IOException {
        socket.setSoTimeout(millis);
        try {
            var _ = in.readAllBytes();
            return true;
        } catch (SocketTimeoutException stillOpen) {
            return false;
        }
    }

    void send(byte[] frames) throws IOException {
        socket.getOutputStream().write(frames);
    }

    /** Sends the frames of a call under the next stream id. */
    void sendAsSecondCall(byte[] frames) throws IOException {
        ByteBuffer renumbered = ByteBuffer.wrap(frames.clone());
        for (int at = 0; at < frames.length; at += FRAME_HEADER_BYTES + (renumbered.getInt(at) >>> 8)) {
            renumbered.putInt(at + FRAME_HEADER_BYTES - Integer.BYTES, CALL + 2);
        }
        send(renumbered.array());
    }

    /** Whether a GOAWAY was among the frames that have been awaited. */
    boolean wasToldToGo() {
        return toldToGo;
    }

    /** Sends only the call's headers. */
    void open(String method) throws IOException {
        byte[] withEmptyBody = GrpcFuzzTest.call(method, new byte[0]);
        send(Arrays.copyOf(withEmptyBody, withEmptyBody.length - FRAME_HEADER_BYTES));
    }

    void sendMessages(byte[] body) throws IOException {
        send(new Frame(DATA, false, CALL, body));
    }

    void answer(Frame ping) throws IOException {
        send(new Frame(PING, true, 0, ping.payload));
    }

    void cancel() throws IOException {
        send(new Frame(RESET, false, CALL, CANCEL));
    }

    /** The next frame that is a ping, or ends the call. */
    Frame awaitPingOrEnd() throws IOException {
        Frame frame = read();
        return frame.isPing() || frame.endsTheCall() ? frame : awaitPingOrEnd();
    }

    /** All that is sent until the call ends. Pings are answered. */
    String awaitEnd() throws IOException {
        Frame frame = read();
        if (frame.isPing()) {
            answer(frame);
        }
        return new String(frame.payload, ISO_8859_1) + (frame.endsTheCall() ? "" : awaitEnd());
    }

    /** Waits until so many calls have each been sent a message. */
    void awaitFirstMessages(int calls) throws IOException {
        Set<Integer> answered = new HashSet<>();
        while (answered.size() < calls) {
            Frame frame = read();
            if (frame.type == DATA) {
                answered.add(frame.stream);
            }
        }
    }

    void awaitEndWithin(int millis) throws IOException {
        socket.setSoTimeout(millis);
        var _ = awaitEnd();
    }

    /** The messages that are sent until the call ends, each in hexadecimal. Pings are answered. */
    List<String> awaitMessages() throws IOException {
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        for (Frame frame = read(); !frame.endsTheCall(); frame = read()) {
            if (frame.isPing()) {
                answer(frame);
            } else if (frame.type == DATA) {
                data.writeBytes(frame.payload);
            }
        }
        List<String> messages = new ArrayList<>();
        for (ByteBuffer rest = ByteBuffer.wrap(data.toByteArray()); rest.hasRemaining(); ) {
            var _ = rest.get(); // Whether it is compressed.
            byte[] message = new byte[rest.getInt()];
            rest.get(message);
            messages.add(HexFormat.of().formatHex(message));
        }
        return messages;
    }

    @Override
    public void close() throws IOException {
        socket.close();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void send(Frame frame) throws IOException {
        send(ByteBuffer.allocate(FRAME_HEADER_BYTES + frame.payload.length)
                .putInt(frame.payload.length << 8 | frame.type)
                .put((byte) (frame.flagged ? END_OR_ACK : 0))
                .putInt(frame.stream)
                .put(frame.payload)
                .array());
    }

    private Frame read() throws IOException {
        int head = in.readInt();
        toldToGo |= (head & 0xFF) == GO_AWAY;
        return new Frame(head & 0xFF, (in.readByte() & END_OR_ACK) != 0, in.readInt(), in.readNBytes(head >>> 8));
    }
}
