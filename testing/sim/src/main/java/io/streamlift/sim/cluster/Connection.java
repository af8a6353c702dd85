package io.streamlift.sim.cluster;

import io.streamlift.client.core.Transport;
import io.streamlift.node.ClientSession;
import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.sim.check.SessionWatch;
import io.streamlift.sim.check.StreamHistory;
import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A client's connection to a node, both ends. Messages cross it in order, as bytes, through the real codec. */
final class Connection implements Transport.Channel, SessionWatch.Surroundings {
    /** Roughly a socket's buffers. */
    private static final int WRITABLE_BYTES = 256 << 10;

    private final SimulatedCluster cluster;
    private final World world;
    private final SimClient client;
    private final SimNode machine;
    private final Transport.Inbound inbound;
    private final @Nullable SimNode relay;
    private final Hops up;
    private final Hops down;
    private final SessionWatch watch;
    private final Map<Long, Request.ForStream> subjects = new HashMap<>();
    private final Map<Long, Request.Collect> collections = new HashMap<>();
    private @Nullable Life life;
    private boolean reachedRelay;
    private @Nullable ClientSession session;
    private boolean closedAtNode;

    Connection(SimClient client, SimNode machine, @Nullable SimNode relay, Hello hello, Transport.Inbound inbound) {
        this.cluster = machine.cluster;
        this.world = cluster.world();
        this.client = client;
        this.machine = machine;
        this.inbound = inbound;
        this.relay = relay;
        this.up = hops(client.endpoint(), machine.endpoint());
        this.down = hops(machine.endpoint(), client.endpoint());
        this.watch = new SessionWatch(world, machine.name(), this);
        up.send(0, () -> accept(hello));
    }

    /** From the client. */
    @Override
    public void send(List<Request> requests) {
        byte[] payload = ClientCodec.encodeRequests(requests);
        world.mix(Arrays.hashCode(payload));
        long dueNanos = world.nowNanos() + Limits.MAX_DEADLINE_MILLIS * 1_000_000;
        up.send(payload.length, () -> {
            if (life != null && life.process.isAlive()) {
                long arrivedNanos = machine.clock.nanoTime();
                // What the network has held up for longer excuses no second copy.
                if (world.nowNanos() <= dueNanos) {
                    requests.forEach(this::noteArrival);
                }
                life.input.execute(() -> receive(payload, arrivedNanos));
            } else if (machine.isPowered()) {
                tellClientItBroke();
            }
        });
    }

    /** From the client. What it sent earlier still arrives first. */
    @Override
    public void close() {
        up.send(0, this::closeAtNode);
    }

    @Override
    public long healthySinceNanos() {
        return life == null ? Long.MAX_VALUE : life.healthySinceNanos();
    }

    @Override
    public boolean wasMovingSince(StreamName stream, long sinceNanos) {
        return cluster.stream(stream).wasMovingSince(sinceNanos);
    }

    @Override
    public StreamHistory history(StreamName stream) {
        return cluster.stream(stream).history();
    }

    void patrol() {
        watch.patrol(isWritable());
    }

    void reset() {
        closeAtNode();
        tellClientItBroke();
    }

    /** The relay's machine has closed both of its sockets. */
    void resetAtRelay(SimNode at) {
        at.endpoint().to(machine.endpoint()).carry(0, this::closeAtNode);
        at.endpoint().to(client.endpoint()).carry(0, () -> client.execute(() -> inbound.broke("connection reset")));
    }

    private Hops hops(Network.Endpoint from, Network.Endpoint to) {
        SimNode via = relay;
        return via == null
                ? new Hops(from, to, this::breakBothEnds)
                : new Hops(from, via.endpoint(), to, () -> relayingLife(via), this::breakBothEnds);
    }

    /** The process that took the greeting, for as long as it holds the connection. */
    private @Nullable Life relayingLife(SimNode via) {
        Life running = via.life();
        if (!reachedRelay && running != null && running.isServing()) {
            running.relayed.add(this);
        }
        reachedRelay = true;
        if (running != null && running.relayed.contains(this)) {
            return running;
        }
        if (via.isPowered()) {
            resetAtRelay(via);
        }
        return null;
    }

    private boolean isWritable() {
        return !closedAtNode && down.unsentBytes() < WRITABLE_BYTES;
    }

    private void accept(Hello hello) {
        Life accepting = machine.life();
        if (accepting == null) {
            if (machine.isPowered()) {
                tellClientItBroke();
            }
            return;
        }
        life = accepting;
        accepting.opened(this);
        accepting.input.execute(() -> {
            Hello.Reply reply = accepting.greet(hello);
            down.send(0, () -> client.execute(() -> inbound.greeted(reply)));
            if (reply.accepted() && !closedAtNode) {
                session = accepting.node.connect(new Link());
            }
        });
    }

    private void noteArrival(Request request) {
        if (request instanceof Request.Append append) {
            history(append.stream())
                    .reachedANode(append.events().toEvents(0).getFirst().event().id());
        }
    }

    private void receive(byte[] payload, long arrivedNanos) {
        if (session == null) {
            return;
        }
        List<Request> requests = ClientCodec.decodeRequests(payload, rejection -> {
            throw new Violation("codec", "a valid request was rejected: " + rejection);
        });
        for (Request request : requests) {
            watch.received(request);
            if (request instanceof Request.Collect collect) {
                collections.put(collect.id(), collect);
            }
            if (relay != null && request instanceof Request.Routed) {
                cluster.count("relayed_requests");
            }
            if (request instanceof Request.ForStream forStream) {
                subjects.putIfAbsent(request.id(), forStream);
                Narrator.client(world, machine, "<- ", client, forStream.stream(), request);
            }
        }
        session.receive(requests, arrivedNanos);
    }

    private void respond(List<Response> responses) {
        for (Response response : responses) {
            watch.answered(response);
            Request.ForStream request = subjects.get(response.id());
            Request asked = request == null ? collections.remove(response.id()) : request;
            if (asked != null) {
                cluster.feed().ifPresent(feed -> feed.answered(machine, asked, response));
            }
            if (request != null) {
                Narrator.client(world, machine, "-> ", client, request.stream(), response);
                requireDurable(request, response);
            }
        }
        // A view is immutable, and encoding its slot table would cost more than the rest of a seed.
        boolean bulky = responses.stream().anyMatch(Response.View.class::isInstance);
        List<Response> heeded = responses.stream().filter(client::heeds).toList();
        List<Response> sent = bulky ? heeded : List.of();
        byte[] payload = ClientCodec.encodeResponses(bulky ? List.of() : heeded);
        world.mix(Arrays.hashCode(payload));
        down.send(
                payload.length,
                () -> client.execute(() -> inbound.received(bulky ? sent : ClientCodec.decodeResponses(payload))));
    }

    private void requireDurable(Request.ForStream request, Response response) {
        SimStream stream = cluster.stream(request.stream());
        if (response instanceof Response.Appended appended && request instanceof Request.Append append) {
            cluster.durability().shown(stream, appended.firstPosition(), append.events());
        } else if (response instanceof Response.Page page) {
            cluster.durability().shown(stream, page.firstPosition(), page.events());
        } else if (response instanceof Response.Delivery delivery) {
            cluster.durability().shown(stream, delivery.firstPosition(), delivery.events());
        }
    }

    private void breakBothEnds() {
        closeAtNode();
        client.execute(() -> inbound.broke("connection broken"));
    }

    private void tellClientItBroke() {
        down.send(0, () -> client.execute(() -> inbound.broke("connection reset")));
    }

    private void closeAtNode() {
        if (life == null) {
            return;
        }
        Life closing = life;
        closing.input.execute(() -> {
            closedAtNode = true;
            closing.closed(this);
            if (session != null) {
                session.close();
                session = null;
            }
        });
    }

    /** The node's way back. */
    private final class Link implements ClientLink {
        private long timesFilled;

        @Override
        public void send(List<Response> responses) {
            if (!closedAtNode) {
                boolean wasWritable = isWritable();
                respond(responses);
                timesFilled += wasWritable && !isWritable() ? 1 : 0;
            }
        }

        @Override
        public long timesFilled() {
            return timesFilled;
        }

        @Override
        public boolean isNearlyWritable() {
            return !closedAtNode && down.unsentBytes() < 3 * WRITABLE_BYTES;
        }

        @Override
        public boolean isWritable() {
            return Connection.this.isWritable();
        }
    }
}
