package io.streamlift.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/** What the APIs' warm-up has in the place of a cluster. It stores nothing: each of its streams always has one and the same event. */
final class StandInNode implements AutoCloseable {
    private static final int MAX_FRAME_BYTES = 64 << 10;
    private static final StreamRecord RECORD = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
    private static final EventBlock EVENTS =
            EventBlock.of(List.of(new Event(new UUID(1, 1), "sample", new byte[0], "{\"n\":1}".getBytes(UTF_8), true)));

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

    final String address = listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    final ClusterView view = new ClusterView(
            new UUID(1, 1),
            1,
            List.of(new NodeInfo(1, "stand-in", "zone", address, "http://" + address, NodeInfo.State.UP)),
            Collections.nCopies(StreamName.SLOTS, NodeList.of(1)));

    StandInNode() throws IOException {
        Thread.ofPlatform().name("stand-in").daemon().start(this::serveInTurn);
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serveInTurn() {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                serve(socket);
            } catch (IOException | RuntimeException ended) {
                // The client has gone, and may come back.
            }
        }
    }

    private void serve(Socket socket) throws IOException {
        socket.setTcpNoDelay(true);
        DataInputStream in = new DataInputStream(socket.getInputStream());
        Hello.Reply greeting = Hello.decode(readFrame(in)).answer(view.cluster(), 1);
        socket.getOutputStream().write(Frames.wrap(greeting.encode()));
        while (!listener.isClosed()) {
            List<Response> answers = ClientCodec.decodeRequests(readFrame(in), _ -> {}).stream()
                    .flatMap(request -> answersTo(request).stream())
                    .toList();
            if (!answers.isEmpty()) {
                socket.getOutputStream().write(Frames.wrap(ClientCodec.encodeResponses(answers)));
            }
        }
    }

    private List<Response> answersTo(Request request) {
        long id = request.id();
        return switch (request) {
            case Request.Deadline _, Request.Credit _, Request.Unsubscribe _ -> List.of();
            case Request.Ping _ -> List.of(new Response.Pong(id, view.version()));
            case Request.FetchView _ -> List.of(new Response.View(id, view));
            case Request.Append append when append.expected() > 1 -> List.of(new Response.WrongPosition(id, 1));
            case Request.Append append ->
                List.of(new Response.Appended(id, 1, 1 + append.events().count()));
            case Request.Read _ -> List.of(new Response.Page(id, 0, EVENTS, new Response.Bounds(0, 1)));
            case Request.Subscribe _ ->
                List.of(new Response.Subscribed(id, 0, RECORD, 1), new Response.Delivery(id, 0, EVENTS));
            case Request.Retain _ -> List.of(new Response.Retained(id, RECORD, 0, 1));
            case Request.Administer _ ->
                List.of(new Response.Administered(id, new RegistryReply.Records(List.of(RECORD))));
            default -> List.of(new Response.Failure(id, ErrorCode.INVALID, "this is no node"));
        };
    }

    private static byte[] readFrame(DataInputStream in) throws IOException {
        int length = in.readInt();
        in.skipNBytes(Frames.HEADER_BYTES - Integer.BYTES);
        return in.readNBytes(Math.clamp(length, 0, MAX_FRAME_BYTES));
    }
}
