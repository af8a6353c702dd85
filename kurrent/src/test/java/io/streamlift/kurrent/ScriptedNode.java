package io.streamlift.kurrent;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** A cluster of one node whose answers about streams are the test's, and a client of it with every right. */
final class ScriptedNode implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    private final String address = "127.0.0.1:" + listener.getLocalPort();
    private final ClusterView view = new ClusterView(
            new UUID(1, 1),
            1,
            List.of(new NodeInfo(1, "n1", "zone", address, "", NodeInfo.State.UP)),
            Collections.nCopies(StreamName.SLOTS, NodeList.of(1)));
    private final Function<Request, Response> script;
    private final StreamliftClient client;

    ScriptedNode(Function<Request, Response> script) throws IOException {
        this.script = script;
        Thread.ofPlatform().daemon().start(this::accept);
        client = StreamliftClient.connect(address).withDeadline(Duration.ofSeconds(60));
    }

    static Response retained(Request request, Retention retention, long end) {
        StreamRecord record = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY, retention);
        return new Response.Retained(request.id(), record, retention.firstKept(end), end);
    }

    static Response made(Request.Retain change, long end) {
        StreamRecord record = new StreamRecord(change.ifEpoch() + 1, NodeList.of(1), NodeList.EMPTY, change.wanted());
        return new Response.Retained(change.id(), record, change.wanted().firstKept(end), end, true);
    }

    Streams streams() {
        return new Streams(client, Caller.UNLIMITED);
    }

    @Override
    public void close() throws IOException {
        client.close();
        listener.close();
    }

    private void accept() {
        try {
            while (true) {
                Socket socket = listener.accept();
                Thread.ofPlatform().daemon().start(() -> serve(socket));
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private void serve(Socket socket) {
        try (socket) {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            Hello.Reply greeting = Hello.decode(frame(in)).answer(view.cluster(), 1);
            socket.getOutputStream().write(Frames.wrap(greeting.encode()));
            while (true) {
                List<Response> answers = ClientCodec.decodeRequests(frame(in), _ -> {}).stream()
                        .filter(request -> !(request instanceof Request.Deadline))
                        .map(this::answer)
                        .toList();
                socket.getOutputStream().write(Frames.wrap(ClientCodec.encodeResponses(answers)));
            }
        } catch (IOException closed) {
            // The client has gone.
        }
    }

    private Response answer(Request request) {
        return switch (request) {
            case Request.Ping(long id) -> new Response.Pong(id, view.version());
            case Request.FetchView(long id, var _) -> new Response.View(id, view);
            default -> script.apply(request);
        };
    }

    private static byte[] frame(DataInputStream in) throws IOException {
        return in.readNBytes((int) (in.readLong() >>> Integer.SIZE));
    }
}
