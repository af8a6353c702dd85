package io.streamlift.workload.trial;

import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A connection that keeps sending one node the appends that nobody has acknowledged, and insists that this node leads. */
final class EagerCaller implements AutoCloseable {
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(250);
    private static final int REQUESTS_IN_A_FRAME = 50;

    private final Socket socket;
    private final DataInputStream answers;
    private final List<StreamName> streams;
    private final Map<StreamName, EventBlock> waiting;

    /** Removes each stream from {@code waiting} once its append is acknowledged. */
    EagerCaller(String address, List<StreamName> streams, Map<StreamName, EventBlock> waiting) {
        this.streams = streams;
        this.waiting = waiting;
        URI node = URI.create("tcp://" + address);
        try {
            socket = new Socket(node.getHost(), node.getPort());
            answers = new DataInputStream(socket.getInputStream());
            send(Hello.client(Hello.ANY_CLUSTER, 0).encode());
            var _ = receive();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Thread.ofPlatform().name("eager-sender").daemon().start(this::keepSending);
        Thread.ofPlatform().name("eager-receiver").daemon().start(this::keepReceiving);
    }

    private void keepSending() {
        try {
            for (long round = 1; !socket.isClosed(); round++) {
                for (int first = 0; first < streams.size(); first += REQUESTS_IN_A_FRAME) {
                    sendFrame(round, first);
                }
                Thread.sleep(BETWEEN_ROUNDS);
            }
        } catch (IOException | InterruptedException e) {
            failUnlessClosed(e);
        }
    }

    private void sendFrame(long round, int first) throws IOException {
        List<Request> appends = new ArrayList<>();
        for (int index = first; index < Math.min(first + REQUESTS_IN_A_FRAME, streams.size()); index++) {
            EventBlock event = waiting.get(streams.get(index));
            if (event != null) {
                long id = round * streams.size() + index;
                appends.add(new Request.Append(id, streams.get(index), 0, true, Request.ANY_POSITION, event));
            }
        }
        if (!appends.isEmpty()) {
            send(ClientCodec.encodeRequests(appends));
        }
    }

    private void keepReceiving() {
        try {
            while (!socket.isClosed()) {
                for (Response answer : ClientCodec.decodeResponses(receive())) {
                    if (answer instanceof Response.Appended) {
                        waiting.remove(streams.get((int) (answer.id() % streams.size())));
                    }
                }
            }
        } catch (IOException e) {
            failUnlessClosed(e);
        }
    }

    private void send(byte[] payload) throws IOException {
        socket.getOutputStream().write(Frames.wrap(payload));
    }

    private byte[] receive() throws IOException {
        byte[] payload = new byte[(int) (answers.readLong() >>> Integer.SIZE)];
        answers.readFully(payload);
        return payload;
    }

    private void failUnlessClosed(Exception cause) {
        if (!socket.isClosed()) {
            throw new IllegalStateException("the connection to " + socket.getRemoteSocketAddress() + " broke", cause);
        }
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
