package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Hello;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Nodes that answer as a test tells them to, a millisecond away, on a clock that only the test moves. Every slot has
 * node 1 as its home and nodes 2 and 3 as its replicas; any further nodes are outsiders.
 */
final class ScriptedCluster implements Transport {
    static final UUID ID = new UUID(7, 7);
    static final StreamName STREAM = StreamName.of("channel/1");
    static final long TIMEOUT_MILLIS = 30_000;

    /** A request other than a ping or a fetch of the view, as a node received it. */
    record Seen(long atMillis, int node, Request request) {}

    private record Task(long atMillis, long sequence, Runnable action) {}

    final List<Seen> seen = new ArrayList<>();
    final ClientCore client;
    int connectionsOpened;
    long relayedCalls;
    long pings;
    long oneWayMillis = 1;

    private final List<Node> nodes = new ArrayList<>();
    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::sequence));
    private int moves;
    private long now;
    private long sequence;

    ScriptedCluster(int size) {
        for (int i = 0; i < size; i++) {
            addNode();
        }
        client = new ClientCore(this, List.of("node:1", "node:2"), 1 << 12, 42);
    }

    final class Node {
        final int id = nodes.size() + 1;
        private final List<Wire> wires = new ArrayList<>();
        UUID cluster = ID;
        int release = ClusterVersion.CURRENT;
        boolean dead;
        boolean paused;
        boolean cutFromClient;
        boolean cutFromPeers;
        long directLagMillis;

        /** It is paused, and runs only for an instant at each multiple of this. */
        long runsEveryMillis = 1;

        /** If positive, the link to it takes this long for each append, and keeps what is sent after it waiting. */
        long millisPerAppend;

        /** Whether it tells its clock while such an append is arriving, which released nodes do not. */
        boolean showsProgress;

        Response.Window window = new Response.Window(Response.Window.MOST, 1_024, false);
        Function<Request, List<Response>> script = request -> List.of();

        void answers(Function<Request, Response> answer) {
            script = request -> request instanceof Request.Credit || request instanceof Request.Unsubscribe
                    ? List.of()
                    : List.of(answer.apply(request));
        }

        void appends() {
            answers(request -> new Response.Appended(request.id(), 0, 1));
        }

        void redirects(int epoch, int leader, int... quorum) {
            answers(request -> redirect(request.id(), epoch, leader, quorum));
        }

        void fails(ErrorCode code) {
            answers(request -> new Response.Failure(request.id(), code, "scripted"));
        }

        void saysNothing() {
            script = request -> List.of();
        }

        void push(Response response) {
            wires.get(wires.size() - 1).deliver(List.of(response));
        }

        /** Some more of a long answer arrives. */
        void trickles() {
            wires.forEach(wire -> later(wire.inbound::progressed));
        }

        void grants(int requests, boolean slow) {
            window = new Response.Window(requests, window.subscriptions(), slow);
            wires.forEach(wire -> wire.deliver(List.of(window)));
        }

        void kill() {
            dead = true;
            wires.forEach(wire -> later(() -> wire.inbound.broke("reset")));
        }

        private List<Response> serve(Request request) {
            if (request instanceof Request.Deadline) {
                return List.of();
            }
            if (request instanceof Request.Ping) {
                pings++;
                return List.of(new Response.Pong(request.id(), nodes.size() + moves));
            }
            if (request instanceof Request.FetchView) {
                return List.of(new Response.View(request.id(), view(cluster)));
            }
            seen.add(new Seen(now, id, request));
            return script.apply(request);
        }
    }

    private final class Wire implements Channel {
        final Node node;
        /** The node itself, or its relay. */
        final Node dialled;

        final String address;
        final Inbound inbound;
        long unwrittenBytes;
        long busyUntilMillis;
        boolean carriedCalls;
        boolean closed;

        Wire(Node node, Node dialled, String address, Inbound inbound) {
            this.address = address;
            this.dialled = dialled;
            this.node = node;
            this.inbound = inbound;
        }

        @Override
        public void send(List<Request> requests) {
            carriedCalls |= requests.stream().anyMatch(Request.ForStream.class::isInstance);
            if (node.millisPerAppend > 0) {
                requests.forEach(this::sendSlowly);
                return;
            }
            later(() -> {
                if (!node.dead && !dialled.dead && passes()) {
                    relayedCalls += dialled.equals(node)
                            ? 0
                            : requests.stream()
                                    .filter(Request.Routed.class::isInstance)
                                    .count();
                    requests.forEach(request -> deliver(node.serve(request)));
                }
            });
        }

        boolean passes() {
            return !node.paused
                    && (address.startsWith("node:") || address.startsWith("place" + moves + ":"))
                    && !dialled.paused
                    && !dialled.cutFromClient
                    && (dialled.equals(node) || !dialled.cutFromPeers);
        }

        private void sendSlowly(Request request) {
            int bytes =
                    request instanceof Request.Append append ? append.events().sizeBytes() : 0;
            unwrittenBytes += bytes;
            busyUntilMillis = Math.max(busyUntilMillis, now) + (bytes > 0 ? node.millisPerAppend : 1);
            for (long left = node.millisPerAppend - 100; left > 0 && bytes > 0 && node.showsProgress; left -= 100) {
                tasks.add(
                        new Task(busyUntilMillis - left, sequence++, () -> deliver(List.of(new Response.Clock(now)))));
            }
            tasks.add(new Task(busyUntilMillis, sequence++, () -> {
                unwrittenBytes -= bytes;
                deliver(node.serve(request));
            }));
        }

        @Override
        public long unwrittenBytes() {
            return unwrittenBytes;
        }

        /** Deliveries go on, as they may from a real socket, for the core to ignore. */
        @Override
        public void close() {
            if (!carriedCalls) {
                node.wires.remove(this);
            }
            closed = true;
        }

        void deliver(List<Response> responses) {
            if (!responses.isEmpty()) {
                long lagMillis = oneWayMillis + (dialled.equals(node) ? node.directLagMillis : 0);
                long pausedMillis = Math.floorMod(-now, node.runsEveryMillis);
                tasks.add(new Task(now + pausedMillis + lagMillis, sequence++, () -> inbound.received(responses)));
            }
        }
    }

    static Response redirect(long id, int epoch, int leader, int... quorum) {
        return new Response.Redirect(id, new StreamRecord(epoch, NodeList.of(quorum), NodeList.EMPTY), leader, false);
    }

    /** That many events of 100 bytes each, as encoded. */
    static EventBlock events(int count) {
        return EventBlock.of(IntStream.range(0, count)
                .mapToObj(i -> new Event(new UUID(1, i), "", new byte[0], new byte[68], false))
                .toList());
    }

    @Override
    public long nowMillis() {
        return now;
    }

    @Override
    public Channel open(String address, Hello hello, Inbound inbound) {
        Node dialled = nodeAt(address);
        Node node = hello.isRelayed() ? nodeAt(hello.relayTo()) : dialled;
        Wire wire = new Wire(node, dialled, address, inbound);
        connectionsOpened++;
        later(() -> {
            if (node.dead || dialled.dead) {
                inbound.broke("connection refused");
            } else if (wire.passes() && !wire.closed) {
                node.wires.add(wire);
                Hello.Reply reply = hello.answer(node.cluster, node.id);
                inbound.greeted(
                        new Hello.Reply(reply.version(), node.cluster, node.id, reply.refusal(), false, node.release));
                inbound.received(List.of(node.window));
            }
        });
        return wire;
    }

    private Node nodeAt(String address) {
        return node(Integer.parseInt(address.substring(address.indexOf(':') + 1)));
    }

    Node node(int id) {
        return nodes.get(id - 1);
    }

    /** The connections that have carried calls for streams, as opposed to pings alone. */
    long connectionsUsed() {
        return nodes.stream()
                .flatMap(node -> node.wires.stream())
                .filter(wire -> wire.carriedCalls)
                .count();
    }

    /** Gives every node a new address. The old ones drop what they are sent, and the seeds lead to the new. */
    void moveAll() {
        moves++;
    }

    Node addNode() {
        Node node = new Node();
        nodes.add(node);
        return node;
    }

    /** Starts an append, and returns the list that will hold its answer. */
    List<Response> startAppend(StreamName stream, long expected) {
        List<Response> answers = new ArrayList<>();
        client.append(stream, expected, events(1), TIMEOUT_MILLIS, answers::add);
        return answers;
    }

    Response append() {
        return await(startAppend(STREAM, Request.ANY_POSITION));
    }

    Response await(List<Response> answers) {
        long limit = now + TIMEOUT_MILLIS + 100;
        while (answers.isEmpty() && now < limit) {
            run(1);
        }
        assertThat(answers).as("the one answer, by the deadline").hasSize(1);
        return answers.get(0);
    }

    void run(long millis) {
        for (long end = now + millis; now < end; now++) {
            while (!tasks.isEmpty() && tasks.element().atMillis() <= now) {
                tasks.remove().action().run();
            }
            client.poll();
        }
    }

    /** Lets time pass with the client frozen. It wakes to look at its clock before it looks at its sockets. */
    void freezeClient(long millis) {
        now += millis;
        client.poll();
    }

    /** The nodes asked since the last call, each with "!" if the request insisted. */
    List<String> takePath() {
        List<String> path = seen.stream()
                .filter(one -> one.request() instanceof Request.Routed)
                .map(one -> one.node() + (((Request.Routed) one.request()).insist() ? "!" : ""))
                .toList();
        seen.clear();
        return path;
    }

    <T extends Request> List<T> requests(Class<T> type) {
        return seen.stream()
                .map(Seen::request)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private ClusterView view(UUID cluster) {
        List<NodeInfo> infos = nodes.stream()
                .map(node -> new NodeInfo(
                        node.id, "n" + node.id, "z", "place" + moves + ":" + node.id, "", NodeInfo.State.UP))
                .toList();
        return new ClusterView(
                cluster, nodes.size() + moves, infos, Collections.nCopies(StreamName.SLOTS, NodeList.of(1, 2, 3)));
    }

    private void later(Runnable action) {
        tasks.add(new Task(now + oneWayMillis, sequence++, action));
    }
}
