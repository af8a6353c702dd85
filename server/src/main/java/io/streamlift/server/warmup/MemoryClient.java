package io.streamlift.server.warmup;

import io.streamlift.client.core.ClientCore;
import io.streamlift.client.core.Tail;
import io.streamlift.client.core.Transport;
import io.streamlift.node.ClientSession;
import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Hello;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The Java client's core, connected to nodes in memory. Its messages go through the codec. */
final class MemoryClient implements Transport {
    private static final int TIMEOUT_MILLIS = 20_000;
    private static final int WINDOW_BYTES = 1 << 20;

    private final Timeline time;
    private final Map<String, MemoryNode> network;
    private final ClientCore core;
    private long acknowledged;

    MemoryClient(Timeline time, Map<String, MemoryNode> network) {
        this.time = time;
        this.network = network;
        core = new ClientCore(this, List.copyOf(network.keySet()), 1_000, 1);
        poll();
    }

    void append(StreamName stream, long expected, int bytes) {
        byte[] data = "x".repeat(bytes).getBytes(StandardCharsets.UTF_8);
        EventBlock events = EventBlock.of(List.of(new Event(time.newId(), "rehearsed", new byte[0], data, false)));
        core.append(
                stream,
                expected,
                events,
                TIMEOUT_MILLIS,
                answer -> acknowledged += answer instanceof Response.Appended ? 1 : 0);
    }

    void readBackward(StreamName stream, long from) {
        core.read(stream, from, 5, true, Integer.MAX_VALUE, TIMEOUT_MILLIS, _ -> {});
    }

    void subscribe(StreamName stream) {
        List<Tail> tail = new ArrayList<>(1);
        tail.add(core.subscribe(stream, Request.END, false, WINDOW_BYTES, TIMEOUT_MILLIS, answer -> {
            if (answer instanceof Response.Delivery delivery) {
                time.after(0, () -> tail.getFirst().consumed(delivery.events().sizeBytes()));
            }
        }));
    }

    long acknowledgedAppends() {
        return acknowledged;
    }

    @Override
    public long nowMillis() {
        return time.wallMillis();
    }

    @Override
    public Channel open(String address, Hello hello, Inbound inbound) {
        Connection connection = new Connection(inbound);
        time.after(Timeline.HOP_MICROS, () -> connection.greet(network.get(address), hello));
        return connection;
    }

    private void poll() {
        var _ = core.poll();
        time.after(1_000, this::poll);
    }

    /** Both ends of a connection. */
    private final class Connection implements Channel {
        private final Inbound inbound;
        private @Nullable MemoryNode node;
        private @Nullable ClientSession session;

        Connection(Inbound inbound) {
            this.inbound = inbound;
        }

        void greet(@Nullable MemoryNode dialled, Hello hello) {
            if (dialled == null || !dialled.isServing() || hello.isRelayed()) {
                inbound.broke("connection refused");
                return;
            }
            node = dialled;
            session = dialled.node.connect(new ClientLink() {
                @Override
                public void send(List<Response> responses) {
                    byte[] payload = ClientCodec.encodeResponses(responses);
                    time.after(Timeline.HOP_MICROS, () -> inbound.received(ClientCodec.decodeResponses(payload)));
                }

                @Override
                public boolean isWritable() {
                    return true;
                }
            });
            inbound.greeted(dialled.greet(hello));
        }

        @Override
        public void send(List<Request> requests) {
            byte[] payload = ClientCodec.encodeRequests(requests);
            time.after(Timeline.HOP_MICROS, () -> {
                if (node != null && session != null && node.isServing()) {
                    session.receive(ClientCodec.decodeRequests(payload, _ -> {}), time.nanoTime());
                } else {
                    inbound.broke("connection reset");
                }
            });
        }

        @Override
        public void close() {
            if (session != null) {
                session.close();
                session = null;
            }
        }
    }
}
