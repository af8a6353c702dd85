package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.host.NodeSettings;
import io.streamlift.node.peer.PeerFrame;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.Weather;
import io.streamlift.sim.world.Wire;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster in one thread: nodes, the registry and clients. Nothing happens unless it is run, and while it runs
 * the promises are checked, so a scenario need only assert what is special to it.
 */
public final class SimulatedCluster {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    static final Duration PATROL_PERIOD = Duration.ofMillis(250);

    private final World world;
    private final Network network;
    private final SimRegistry registry;
    private final Excuses excuses = new Excuses(this);
    private final TimeFaults timeFaults = new TimeFaults(this);
    private final Statuses statuses = new Statuses(this);
    private final Vouching vouching = new Vouching(this);
    private final Durability durability;
    private final Exclusions exclusions = new Exclusions(this);
    private final OtherCopies otherCopies = new OtherCopies(this);
    private final Dice dice;
    private final Map<String, SimNode> nodes = new LinkedHashMap<>();
    private final Map<StreamName, SimStream> streams = new LinkedHashMap<>();
    private final Map<StreamName, SimStream> feedStreams = new LinkedHashMap<>();
    private final List<SimClient> clients = new ArrayList<>();
    private final Map<String, Long> counters = new TreeMap<>();
    private final LongForms longForms = new LongForms();
    private final List<BiConsumer<SimNode, StreamMessage>> eavesdroppers = new ArrayList<>();
    private @Nullable SimClient patientClient;
    private @Nullable SimFeed feed;
    private int heals;
    private boolean cachesAreFull;
    private boolean checksRetentions = true;
    private int idPrintBits = Long.SIZE;
    private int manyIds = NodeSettings.DEFAULT_MANY_IDS;
    private boolean relaysRegistryTraffic;

    private BiConsumer<Integer, Integer> frameListener = (_, _) -> {};

    public SimulatedCluster(World world) {
        this.world = world;
        this.dice = world.forkDice();
        this.network = new Network(world);
        this.registry = new SimRegistry(this);
        this.durability = new Durability(this);
        onSentTo(durability::sent);
        onSentTo((_, message) -> otherCopies.sent(message));
        onSentTo((_, message) -> feed().ifPresent(present -> present.sent(message)));
        world.every(PATROL_PERIOD, this::patrol);
    }

    /** Running nodes of these names, with ids in this order. Set the property {@code sim.trace} to watch them. */
    public static SimulatedCluster of(long seed, String... names) {
        // Shows how a scenario fails. Off, because the output is huge. Turn it on for one failing test.
        // Nothing was measured, and it has no journal entry.
        Trace trace = Boolean.getBoolean("sim.trace") ? new Trace(System.out::println, null) : Trace.OFF;
        SimulatedCluster cluster = new SimulatedCluster(new World(seed, trace));
        cluster.durability.beThorough();
        for (String name : names) {
            cluster.addNode(name, Hardware.ordinary("zone", cluster.dice.between(1, 2)));
        }
        cluster.startAll();
        return cluster;
    }

    public World world() {
        return world;
    }

    public Network network() {
        return network;
    }

    public SimRegistry registry() {
        return registry;
    }

    public Statuses statuses() {
        return statuses;
    }

    public Vouching vouching() {
        return vouching;
    }

    /** Adds a machine with an empty disk, not yet started. */
    public SimNode addNode(String name, Hardware hardware) {
        SimNode node = new SimNode(this, name, hardware);
        nodes.put(name, node);
        return node;
    }

    /** Nodes that start from now on evict every replica as soon as they may. */
    public void keepCachesFull() {
        cachesAreFull = true;
    }

    /** Nodes that start from now on keep only so many bits of each event id, so that new ids often look like old ones. */
    public void shortenIdPrints(int bits) {
        idPrintBits = bits;
    }

    /** Nodes that start from now on treat a stream with so many recent ids as they would a hot one, when its leader changes. */
    public void countAsManyIds(int ids) {
        manyIds = ids;
    }

    /** For a scenario whose changes of retention no history sees, and that checks them itself. */
    void trustRetentions() {
        checksRetentions = false;
    }

    boolean checksRetentions() {
        return checksRetentions;
    }

    int idPrintBits() {
        return idPrintBits;
    }

    int manyIds() {
        return manyIds;
    }

    boolean cachesAreFull() {
        return cachesAreFull;
    }

    /**
     * From now on a cut between a node and the registry takes only the direct path, and the node goes through a peer, as a real one
     * does. Until then such a cut stands for the loss of every path, which is the harder case.
     */
    public void relayRegistryTraffic() {
        relaysRegistryTraffic = true;
    }

    boolean relaysRegistryTraffic() {
        return relaysRegistryTraffic;
    }

    /** Starts the machines one by one, so that their ids follow their order. */
    public void startAll() {
        for (SimNode node : nodes()) {
            node.start();
            runUntil(node::isServing);
        }
    }

    public List<SimNode> nodes() {
        return List.copyOf(nodes.values());
    }

    public SimNode node(String name) {
        return requireNonNull(nodes.get(name), name);
    }

    /** The machine that has, or once had, this id. */
    public SimNode machineOf(int id) {
        return node(registry.addressOf(id));
    }

    /** Adds a client with a temper of its own: some give up early, and some remember few routes. */
    public SimClient addClient() {
        clients.add(new SimClient(this, "client" + (clients.size() + 1), false));
        return clients.getLast();
    }

    /** Adds a client that waits as long as {@link #client} does. */
    public SimClient addPatientClient() {
        clients.add(new SimClient(this, "client" + (clients.size() + 1), true));
        return clients.getLast();
    }

    public List<SimClient> clients() {
        return Collections.unmodifiableList(clients);
    }

    /** The client that scenarios and the final checks use. */
    public SimClient client() {
        if (patientClient == null) {
            patientClient = new SimClient(this, "client", true);
            clients.add(patientClient);
        }
        return patientClient;
    }

    public SimStream stream(String name) {
        return stream(StreamName.of(name));
    }

    public SimStream stream(StreamName name) {
        return (FeedSetting.owns(name) ? feedStreams : streams).computeIfAbsent(name, _ -> new SimStream(this, name));
    }

    /** Those of applications. */
    public List<SimStream> streams() {
        return List.copyOf(streams.values());
    }

    /** The partitions and leases of every feed that there has been. Their events are in no history. */
    public List<SimStream> feedStreams() {
        return List.copyOf(feedStreams.values());
    }

    List<SimStream> allStreams() {
        return Stream.concat(streams.values().stream(), feedStreams.values().stream())
                .toList();
    }

    Optional<SimFeed> feed() {
        return Optional.ofNullable(feed);
    }

    void setFeed(@Nullable SimFeed present) {
        feed = present;
    }

    /** Creates an empty stream, under a name that makes that node its home. */
    public SimStream createStreamOn(String node) {
        // Nodes learn of each other from heartbeats, and until then may disagree about homes.
        runFor(Duration.ofSeconds(streams.isEmpty() ? 2 : 0));
        StreamName name = IntStream.range(0, StreamName.SLOTS)
                .mapToObj(number -> StreamName.of("s/" + number))
                .filter(candidate -> !streams.containsKey(candidate))
                .filter(candidate ->
                        registry.view().slotOf(candidate).get(0) == node(node).id())
                .findFirst()
                .orElseThrow();
        SimStream stream = stream(name);
        SimTail tail = stream.subscribe(Request.END);
        runUntil(() -> tail.nextPosition() == 0);
        tail.close();
        return stream;
    }

    public long startWave(WaveSpec spec) {
        return statusIn(registry.administer(new AdminRequest.StartWave(dice.uuid(), spec)))
                .id();
    }

    public WaveStatus wave(long id) {
        return statusIn(registry.ask(new AdminRequest.GetWave(id)));
    }

    /** Cuts these machines off from all other nodes, both ways. Clients and the registry still reach them. */
    public void isolate(String... names) {
        List<String> side = List.of(names);
        for (String name : side) {
            nodes.keySet().stream()
                    .filter(other -> !side.contains(other))
                    .forEach(other -> cut(node(name).endpoint(), node(other).endpoint()));
        }
    }

    public void cut(Network.Endpoint one, Network.Endpoint other) {
        world.note("network", "cut " + one + " <-/-> " + other);
        one.to(other).cut(Wire.Cut.DROPS);
        other.to(one).cut(Wire.Cut.DROPS);
    }

    /** Tells the listener of each message about a stream as it leaves for a node, whether or not it will arrive. */
    public void onSentTo(BiConsumer<SimNode, StreamMessage> listener) {
        eavesdroppers.add(listener);
    }

    public void runFor(Duration duration) {
        world.runFor(duration);
    }

    /** Stops right after the step that makes the condition true. */
    public void runUntil(BooleanSupplier condition) {
        if (!world.runUntil(condition, PATIENCE)) {
            throw new Violation("progress", "what was waited for has not happened in " + PATIENCE.toSeconds() + " s");
        }
    }

    public <T> T await(CompletableFuture<T> result) {
        runUntil(result::isDone);
        return result.join();
    }

    /** Ends every fault that can be ended, and starts whatever is down. */
    public void heal() {
        world.note("checker", "all faults end");
        heals++;
        network.heal();
        endPassingFaults();
        registry.skewClock(Duration.ZERO);
        for (SimNode node : nodes()) {
            node.skewClock(Duration.ZERO);
            node.resume();
            node.start();
        }
    }

    /**
     * Ends bad weather, and all trouble with disks and the registry. Nodes that are down or paused stay so, and so do cuts
     * between nodes. What works now will therefore go on working.
     */
    public void endPassingFaults() {
        network.setWeather(Weather.FAIR);
        registry.start();
        registry.lagBy(Duration.ZERO);
        registry.slowBy(Duration.ZERO);
        registry.answerLate(0);
        for (SimNode node : nodes()) {
            node.disk().recover();
            node.stopStuttering();
            node.endpoint().to(registry.endpoint()).mend();
            registry.endpoint().to(node.endpoint()).mend();
        }
    }

    /** Whether some node runs on a disk with flipped bits. */
    public boolean hasLatentDamage() {
        return nodes.values().stream().anyMatch(excuses::mayFindDamage);
    }

    public int heals() {
        return heals;
    }

    /** Heals, and requires the cluster to come to rest with nothing lost. See {@link Convergence}. */
    public void healAndVerify() {
        heal();
        new Convergence(this).require();
        excuses.clusterIsWhole();
    }

    /** Takes minutes of simulated time. The cluster must have been healed. */
    public void verifySpaceComesBack() {
        new Convergence(this).requireSpace();
    }

    /** The counters of every life of every node, of the clients and of the simulator itself, added up. */
    public Map<String, Long> counters() {
        Map<String, Long> all = new TreeMap<>(counters);
        nodes.values().forEach(node -> addCounters(node.stats(), all));
        clients.forEach(client -> addCounters(client.counters(), all));
        return all;
    }

    /** The listener is given the ids of the sender and the target of every frame between nodes. */
    public void onFrame(BiConsumer<Integer, Integer> listener) {
        frameListener = listener;
    }

    void sentTo(SimNode target, byte[] frame) {
        PeerFrame decoded = PeerFrame.decode(frame);
        frameListener.accept(decoded.sender().node(), target.id());
        for (PeerMessage message : decoded.messages()) {
            for (StreamMessage aboutStream : longForms.of(message, decoded.sender(), target.id())) {
                eavesdroppers.forEach(listener -> listener.accept(target, aboutStream));
                if (aboutStream.body() instanceof StreamMessage.History(var piece, var _)) {
                    // Most listeners do not care which connection a piece takes.
                    var unwrapped = new StreamMessage(aboutStream.stream(), aboutStream.record(), piece);
                    eavesdroppers.forEach(listener -> listener.accept(target, unwrapped));
                }
            }
            if (message instanceof PeerMessage.Attested) {
                excuses.witnessed(target.id(), decoded.sender().node());
            } else if (message instanceof PeerMessage.Relayed(var to, var inner) && to == target.id()) {
                count("relayed_peer_frames");
                sentTo(target, inner);
            }
        }
    }

    Excuses excuses() {
        return excuses;
    }

    TimeFaults timeFaults() {
        return timeFaults;
    }

    Exclusions exclusions() {
        return exclusions;
    }

    OtherCopies otherCopies() {
        return otherCopies;
    }

    Durability durability() {
        return durability;
    }

    void count(Map<String, Long> more) {
        addCounters(more, counters);
    }

    public void count(String event) {
        counters.merge("sim_" + event + "_total", 1L, Long::sum);
    }

    private static void addCounters(Map<String, Long> from, Map<String, Long> to) {
        from.forEach((name, value) -> {
            if (name.endsWith("_total")) {
                to.merge(name, value, Long::sum);
            }
        });
    }

    private static WaveStatus statusIn(RegistryReply reply) {
        if (reply instanceof RegistryReply.Wave(WaveStatus status)) {
            return status;
        }
        throw new IllegalArgumentException("the registry answered " + reply);
    }

    private void patrol() {
        timeFaults.patrol();
        for (SimNode node : nodes.values()) {
            Life life = node.life();
            if (life != null) {
                life.patrol();
            }
        }
    }
}
