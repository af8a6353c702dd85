package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.Describe;
import io.streamlift.protocol.registry.AdminRequest.GetWave;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.AdminRequest.StartWave;
import io.streamlift.protocol.registry.AdminRequest.Status;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.NodeRequest.Boot;
import io.streamlift.protocol.registry.NodeRequest.Change;
import io.streamlift.protocol.registry.NodeRequest.FindWork;
import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RecordChange.Abort;
import io.streamlift.protocol.registry.RecordChange.Create;
import io.streamlift.protocol.registry.RecordChange.Dropped;
import io.streamlift.protocol.registry.RecordChange.Plan;
import io.streamlift.protocol.registry.RecordChange.Promote;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Cluster;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Pulse;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Rejected;
import io.streamlift.protocol.registry.RegistryReply.Wave;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.KeyValueStore;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.kv.WriteBehindStore;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A registry on an in-memory store, and pretend nodes that send heartbeats and do their jobs. */
final class Scene {
    static final UUID CLUSTER = new UUID(7, 7);

    /** A data directory, and the process on it. */
    static final class Node {
        final UUID token;
        final String name;
        final String zone;
        int id;
        int boot;
        long position;
        long sequence;
        long registryPosition;
        long probe;
        long viewVersion;
        long freeBytes = 1000;
        Traffic traffic = Traffic.NONE;
        NodeHealth health = NodeHealth.FINE;
        boolean running;
        boolean answersPeers;
        boolean replacesLostDisk = true;
        WitnessSet panel = WitnessSet.NONE;
        List<WitnessSet.Closing> inquiries = List.of();
        List<DiskWatermark> witnessed = List.of(new DiskWatermark(NodeList.NOBODY, 0, 0));
        boolean whole;
        boolean hasCompared = true;
        /** Those of its build, or null if it runs the same as the registry. */
        @Nullable
        VersionRange versions;

        Node(UUID token, String name, String zone) {
            this.token = token;
            this.name = name;
            this.zone = zone;
        }

        DiskWatermark disk() {
            return new DiskWatermark(id, boot, position);
        }
    }

    /** Each write lands as late as it may. */
    final KeyValueStore store = new WriteBehindStore(new MemoryStore(), _ -> {});

    final List<Node> nodes = new ArrayList<>();
    final List<Command> log = new ArrayList<>();
    Registry registry = new Registry(store);
    long wallMillis = 1_000_000;
    VersionRange versions = ClusterVersion.SERVED;
    private long tokens;

    /** Nodes n1, n2... with ids 1, 2..., in three zones. */
    Scene(int count) {
        for (int i = 0; i < count; i++) {
            add();
        }
    }

    UUID token() {
        return new UUID(1, ++tokens);
    }

    Node node(int id) {
        return nodes.get(id - 1);
    }

    Node add() {
        return add("n" + (nodes.size() + 1), "z" + nodes.size() % 3);
    }

    Node add(String name, String zone) {
        Node node = new Node(token(), name, zone);
        nodes.add(node);
        RegistryReply reply = askUntilAnswered(bootOf(node));
        if (reply instanceof RegistryReply.Rejected(String reason) && reason.contains("node retire")) {
            // As the refusal tells an operator whose disk is gone for good.
            ask(new Retire(name, true, true));
            reply = ask(bootOf(node));
        }
        started(node, (Booted) reply);
        return node;
    }

    Boot bootOf(Node node) {
        return new Boot(
                node.token,
                token(),
                node.boot == 0 ? null : CLUSTER,
                node.name,
                node.zone,
                node.name + ":1",
                "",
                node.boot,
                node.position,
                false,
                0,
                node.replacesLostDisk,
                node.whole,
                node.witnessed,
                NodeList.EMPTY,
                node.versions != null ? node.versions : versions);
    }

    Booted start(Node node) {
        return started(node, (Booted) askUntilSilent(node, bootOf(node)));
    }

    /** For nodes that stopped together, and so may each wait for what another has witnessed. */
    void startTogether(List<Node> stopped) {
        for (int tries = 0; tries < 6 && !stopped.stream().allMatch(node -> node.running); tries++) {
            for (Node node : stopped) {
                if (!node.running && ask(bootOf(node)) instanceof Booted booted) {
                    started(node, booted);
                }
            }
            pass(500);
        }
        assertThat(stopped).allMatch(node -> node.running);
    }

    /** Ends the node's process, and asks until the registry has missed it for long enough. */
    RegistryReply askUntilSilent(Node node, Boot boot) {
        node.running = false;
        RegistryReply reply = ask(boot);
        for (int tries = 0; tries < 4 && reply instanceof RegistryReply.Unavailable; tries++) {
            pass(500);
            reply = ask(boot);
        }
        return reply;
    }

    Booted started(Node node, Booted booted) {
        node.id = booted.node();
        node.boot = booted.boot();
        node.sequence = 0;
        node.running = true;
        beat(node);
        return booted;
    }

    Heartbeat heartbeatOf(Node node, NodeList shunned, boolean farewell, boolean compared) {
        return new Heartbeat(
                node.disk(),
                ++node.sequence,
                shunned,
                farewell,
                compared,
                healthOf(node),
                node.viewVersion,
                node.registryPosition,
                1000,
                node.freeBytes,
                node.traffic,
                Activity.NONE,
                node.panel.version(),
                node.inquiries.stream()
                        .map(closing -> closing.testimonyFrom(node.witnessed, NodeList.EMPTY))
                        .toList());
    }

    /** A real node looks for each that is down, and reports and shuns those that do not answer. */
    private NodeList deadPeersOf(Node node) {
        return NodeList.of(nodes.stream()
                .filter(other -> other.id > 0 && other.id != node.id && !other.running && !other.answersPeers)
                .mapToInt(other -> other.id)
                .filter(id -> registry.view().nodes().get(id - 1).state() == NodeInfo.State.DOWN)
                .toArray());
    }

    private NodeHealth healthOf(Node node) {
        NodeHealth own = node.health;
        return new NodeHealth(
                own.audited(),
                own.uncompared(),
                own.unprovenReplicas(),
                own.witnesses(),
                own.lagging(),
                own.unreachable().union(deadPeersOf(node)),
                own.fitness(),
                own.full(),
                own.lacksTime(),
                Math.max(own.probe(), node.probe),
                own.reached());
    }

    Pulse beat(Node node) {
        Pulse pulse = (Pulse) ask(heartbeatOf(node, deadPeersOf(node), false, node.hasCompared));
        node.probe = pulse.probe() == null ? node.probe : pulse.probe().number();
        node.viewVersion =
                pulse.view() == null ? node.viewVersion : pulse.view().version();
        node.registryPosition = pulse.registryPosition();
        node.panel = pulse.panel();
        node.inquiries = pulse.inquiries();
        return pulse;
    }

    ClusterView view() {
        beat(running().getFirst());
        return registry.view();
    }

    List<Node> running() {
        return nodes.stream().filter(node -> node.running).toList();
    }

    RegistryReply ask(RegistryRequest request) {
        return Registry.isQuery(request)
                ? registry.query(request)
                : apply(List.of(request)).getFirst();
    }

    /** Repeats a request that waits for the reports of nodes, as its caller would. */
    RegistryReply askUntilAnswered(RegistryRequest request) {
        RegistryReply reply = ask(request);
        for (int tries = 0; tries < 6 && reply instanceof RegistryReply.Unavailable; tries++) {
            pass(500);
            reply = ask(request);
        }
        return reply;
    }

    String rejection(RegistryRequest request) {
        return ((Rejected) ask(request)).reason();
    }

    void tick() {
        apply(List.of());
    }

    /** Lets time pass, with heartbeats from the nodes that run. */
    void pass(long millis) {
        for (long passed = 0; passed < millis; passed += 500) {
            wallMillis += 500;
            running().forEach(this::beat);
            tick();
        }
    }

    void kill(int id) {
        node(id).running = false;
        pass(5_500);
    }

    void vouch() {
        pass(500);
        AdminRequest.VouchForNodes vouch = new AdminRequest.VouchForNodes();
        var ticketed = (RegistryReply.Ticketed) ask(new AdminRequest.Ordered(Ticket.NONE, vouch));
        assertThat(ask(new AdminRequest.Ordered(ticketed.ticket(), vouch))).isInstanceOf(Done.class);
        pass(500);
    }

    void retire(int id) {
        node(id).running = false;
        assertThat(ask(new Retire(node(id).name, true, true))).isInstanceOf(Done.class);
    }

    /** Retires the node, and gives the word that a recovery of its streams may need. */
    void retireStopped(int id) {
        retire(id);
        assertThat(ask(new AdminRequest.ConfirmStopped(id))).isInstanceOf(Done.class);
    }

    List<StreamRecord> change(int sender, RecordChange... changes) {
        return ((Records) ask(new Change(node(sender).disk(), List.of(changes)))).records();
    }

    StreamRecord create(int sender, String stream) {
        return change(sender, new Create(StreamName.of(stream))).getFirst();
    }

    /** Creates streams where a client would: on their slots' homes. */
    List<StreamName> createAtHome(String prefix, int count) {
        ClusterView view = view();
        List<StreamName> streams = IntStream.range(0, count)
                .mapToObj(i -> StreamName.of(prefix + (100_000 + i)))
                .toList();
        streams.stream()
                .collect(Collectors.groupingBy(stream -> view.slotOf(stream).get(0), TreeMap::new, Collectors.toList()))
                .forEach((home, some) ->
                        change(home, some.stream().map(Create::new).toArray(RecordChange[]::new)));
        return streams;
    }

    StreamRecord record(StreamName stream) {
        return ((Records) ask(new Describe(stream))).records().getFirst();
    }

    List<NodeList> quorums(List<StreamName> streams) {
        return streams.stream().map(stream -> record(stream).quorum()).toList();
    }

    Promote promotion(StreamName stream, StreamRecord moving) {
        return new Promote(
                stream,
                moving.epoch(),
                moving.next().stream().mapToObj(id -> node(id).disk()).toList());
    }

    StreamRecord move(StreamName stream, int... next) {
        StreamRecord record = record(stream);
        int sender = running().getFirst().id;
        StreamRecord moving = change(sender, new Plan(stream, record.epoch(), NodeList.of(next)))
                .getFirst();
        return change(sender, promotion(stream, moving)).getFirst();
    }

    long startWave(WaveSpec spec) {
        return idOf(new StartWave(token(), spec));
    }

    long idOf(AdminRequest start) {
        return ((Wave) ask(start)).status().id();
    }

    WaveStatus wave(long id) {
        return ((Wave) ask(new GetWave(id))).status();
    }

    ClusterStatus status() {
        return ((Cluster) ask(new Status())).status();
    }

    List<Job.Kind> jobKinds(int id) {
        tick();
        return beat(node(id)).jobs().stream().map(Job::kind).toList();
    }

    /** One whole pass over a job, but not the process's first. */
    List<WorkItem> work(Node node, Job job) {
        return work(node, job, false);
    }

    List<WorkItem> work(Node node, Job job, boolean firstPass) {
        List<WorkItem> items = new ArrayList<>();
        StreamName after = null;
        do {
            Work page = (Work) ask(
                    new FindWork(node.id, job.id(), after, 100, NodeList.EMPTY, List.of(), firstPass, NodeList.EMPTY));
            items.addAll(page.items());
            after = page.resumeAfter();
        } while (after != null);
        return items;
    }

    /** The next thing a node would do for an item. */
    RecordChange step(Job job, WorkItem item) {
        StreamRecord record = item.record();
        if (job.kind() == Job.Kind.DROP) {
            return new Dropped(item.stream(), record.epoch());
        }
        if (!record.isMoving()) {
            return new Plan(item.stream(), record.epoch(), item.target(), job.kind() == Job.Kind.WAVE ? job.id() : 0);
        }
        return item.target().isEmpty() && record.next().all(id -> node(id).running)
                ? promotion(item.stream(), record)
                : new Abort(item.stream(), record.epoch());
    }

    /** Has the nodes work until none has a job. */
    void settle() {
        for (int round = 0; round < 40; round++) {
            do {
                tick();
            } while (registry.tickDelayMillis() < 10);
            boolean idle = true;
            for (Node node : running()) {
                for (Job job : beat(node).jobs()) {
                    idle = false;
                    change(
                            node.id,
                            work(node, job).stream()
                                    .map(item -> step(job, item))
                                    .toArray(RecordChange[]::new));
                }
            }
            if (idle) {
                return;
            }
        }
        throw new AssertionError("the nodes are given jobs for ever");
    }

    List<RegistryReply> apply(List<RegistryRequest> requests) {
        log.add(new Command(CLUSTER, wallMillis, wallMillis, requests, versions, registry.digest()));
        return registry.apply(log.size(), log.getLast());
    }
}
