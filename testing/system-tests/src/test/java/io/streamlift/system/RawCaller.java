package io.streamlift.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One caller of a node, which writes the bytes of HTTP, gRPC and the native protocol by hand. It connects from loopback. */
final class RawCaller implements AutoCloseable {
    static final int DATA = 0;
    static final int HEADERS = 1;
    static final int RESET = 3;
    static final int SETTINGS = 4;
    static final int WINDOW_UPDATE = 8;
    static final int END_STREAM = 1;
    private static final int PING = 6;
    private static final int ACK = 1;
    private static final int END_HEADERS = 4;

    /** A node pings a connection that has been silent for so long, and closes it after twice that. */
    private static final Duration PINGED_AFTER = Duration.ofSeconds(60);

    private final LocalProcess node;
    private final @Nullable SSLContext tls;
    private final String token;
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();

    RawCaller(LocalProcess node, @Nullable SSLContext tls, String token) {
        this.node = node;
        this.tls = tls;
        this.token = token;
    }

    /** A connection with no TLS, even if the port needs it. Its small buffer soon stops an answer that is not read. */
    Socket tcp(String address) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(64 << 10);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        socket.connect(Addresses.resolve(address));
        return socket;
    }

    /** Sends a request line, the token and the rest, which must end the headers if they are to end. */
    Socket http(String line, String rest) throws IOException {
        String head = line + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n";
        return send(node.grpc(), (head + rest).getBytes(ISO_8859_1));
    }

    /** Opens HTTP/2 with windows so large that only TCP holds the node back, and sends the frames. */
    Socket grpc(byte[] frames) throws IOException {
        byte[] window = ByteBuffer.allocate(4).putInt(1 << 30).array();
        Socket socket = send(
                node.grpc(),
                join(
                        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1),
                        frame(SETTINGS, 0, 0, join(new byte[] {0, 4}, window)),
                        frame(WINDOW_UPDATE, 0, 0, window),
                        frames));
        Thread.ofVirtual().start(() -> answerPings(socket));
        return socket;
    }

    /** Every HTTP/2 client must. This one goes by the clock, since it must leave the socket's input to the test. */
    private static void answerPings(Socket socket) {
        try {
            while (true) {
                Thread.sleep(PINGED_AFTER);
                socket.getOutputStream().write(frame(PING, ACK, 0, new byte[Long.BYTES]));
            }
        } catch (IOException | InterruptedException closed) {
            // The test is over, or the node has cut the caller off.
        }
    }

    /** Greets the native port as a client, and waits for the reply. */
    Socket greet() throws IOException {
        Hello hello = Hello.client(Hello.ANY_CLUSTER, 0).withToken(token);
        Socket socket = send(node.address(), Frames.wrap(hello.encode()));
        DataInputStream in = new DataInputStream(socket.getInputStream());
        in.skipNBytes(in.readLong() >>> Integer.SIZE);
        return socket;
    }

    /** Sends one request to the native port, and waits for its answer. */
    Response ask(Request request) throws IOException {
        Socket socket = greet();
        socket.getOutputStream().write(Frames.wrap(ClientCodec.encodeRequests(List.of(request))));
        DataInputStream in = new DataInputStream(socket.getInputStream());
        while (true) {
            for (Response response :
                    ClientCodec.decodeResponses(in.readNBytes((int) (in.readLong() >>> Integer.SIZE)))) {
                if (response.id() == request.id() && !(response instanceof Response.Deferred)) {
                    return response;
                }
            }
        }
    }

    /** The frame that opens a call. The method is given as {@code package.Service/Method}. */
    byte[] call(int stream, String method) {
        return frame(
                HEADERS,
                END_HEADERS,
                stream,
                join(
                        header(":method", "POST"),
                        header(":scheme", "http"),
                        header(":path", "/event_store.client." + method),
                        header("content-type", "application/grpc"),
                        header("authorization", "Bearer " + token)));
    }

    /** A whole call that reads a stream's first event, or subscribes to it from there. */
    byte[] read(int stream, String name, boolean subscribe) {
        byte[] start = field(1, join(field(1, field(3, name.getBytes(ISO_8859_1))), field(3, new byte[0])));
        byte[] request = field(1, join(start, subscribe ? field(6, new byte[0]) : new byte[] {5 << 3, 1}));
        return join(
                call(stream, "streams.Streams/Read"),
                frame(DATA, END_STREAM, stream, join(messagePrefix(request.length), request)));
    }

    /** A whole call that deletes a stream, whatever its state. */
    byte[] delete(int stream, String name) {
        byte[] request = field(1, join(field(1, field(3, name.getBytes(ISO_8859_1))), field(4, new byte[0])));
        return join(
                call(stream, "streams.Streams/Delete"),
                frame(DATA, END_STREAM, stream, join(messagePrefix(request.length), request)));
    }

    static byte[] messagePrefix(int length) {
        return ByteBuffer.allocate(5).putInt(1, length).array();
    }

    static byte[] frame(int type, int flags, int stream, byte[] payload) {
        return ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << Byte.SIZE | type)
                .put((byte) flags)
                .putInt(stream)
                .put(payload)
                .array();
    }

    static byte[] join(byte[]... parts) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            all.writeBytes(part);
        }
        return all.toByteArray();
    }

    @Override
    public void close() throws IOException {
        for (Socket socket = sockets.poll(); socket != null; socket = sockets.poll()) {
            socket.close();
        }
    }

    private Socket send(String address, byte[] bytes) throws IOException {
        Socket socket = tcp(address);
        if (tls != null) {
            socket = tls.getSocketFactory().createSocket(socket, "127.0.0.1", socket.getPort(), true);
        }
        socket.getOutputStream().write(bytes);
        return socket;
    }

    /** HPACK's literal, for a name and a value of under 127 bytes each. */
    private static byte[] header(String name, String value) {
        return ("\0" + (char) name.length() + name + (char) value.length() + value).getBytes(ISO_8859_1);
    }

    /** A protobuf field of under 128 bytes. */
    private static byte[] field(int number, byte[] content) {
        return join(new byte[] {(byte) (number << 3 | 2), (byte) content.length}, content);
    }
}
