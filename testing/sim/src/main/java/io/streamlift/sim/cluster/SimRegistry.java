package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.recovery.RecoveryCheck;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RebuildStep;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.rebuild.RebuildPlan;
import io.streamlift.registry.state.Registry;
import io.streamlift.registry.table.DropTable;
import io.streamlift.registry.table.Tables;
import io.streamlift.sim.check.Witnesses;
import io.streamlift.sim.world.Clock;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The real state machine as one logical copy. What its replication would add is played by hand: outages, members that
 * answer lookups from the past, and commands that commit long after their callers gave up.
 */
public final class SimRegistry {
    private record Version(long sinceNanos, StreamRecord record) {}

    private static final long MIN_COMMIT_NANOS = 500_000;
    private static final long MAX_COMMIT_NANOS = 5_000_000;

    /** A node waits for three seconds, so the latest answers come after it has given up. */
    private static final Duration MAX_LATENESS = Duration.ofMillis(3_500);

    private final SimulatedCluster cluster;
    private final World world;
    private final Dice dice;
    final Clock clock;
    private final Network.Endpoint endpoint;
    private MemoryStore store = new MemoryStore();
    private final Map<StreamName, List<Version>> versions = new HashMap<>();
    private final List<BiConsumer<StreamName, StreamRecord>> listeners = new ArrayList<>();
    private final List<Consumer<RecordChange>> eavesdroppers = new ArrayList<>();
    private final ArrayDeque<Runnable> uncommitted = new ArrayDeque<>();
    private final Map<Integer, Long> retiredNanos = new HashMap<>();
    private final Map<Integer, String> formerAddresses = new HashMap<>();
    private final Witnesses witnesses = new Witnesses();

    /** Each start is another leader's, and so has another {@link Command#author}. */
    private UUID clusterId;

    private long timerOffsetMillis;

    private Registry state = new Registry(store);
    private Runnable onLookup = () -> {};
    private VersionRange leaderVersions = ClusterVersion.SERVED;
    private int foundedAtVersion = ClusterVersion.CURRENT;
    private boolean running = true;
    private int rebuilds;
    private long lagNanos;
    private long slownessNanos;
    private int openMovesOfEach = Job.NO_LIMIT;
    private final Map<Integer, Duration> heartbeatDelays = new HashMap<>();
    private final Map<Integer, Duration> nextAnswerDelays = new HashMap<>();
    private final Set<Integer> awaitingAnswers = new HashSet<>();
    private double lateShare;
    private Duration nextChangeDelay = Duration.ZERO;
    private boolean takesHeartbeats = true;

    SimRegistry(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.forkDice();
        this.clock = new Clock(world, dice);
        this.endpoint = cluster.network().add("registry");
        this.clusterId = dice.uuid();
        startTimer();
        tick();
    }

    public Network.Endpoint endpoint() {
        return endpoint;
    }

    /** The truth, which no node need know yet. */
    public ClusterView view() {
        return state.view();
    }

    /** Commands that it has taken but not committed stay in its log, and may commit when it is back. */
    public void stop() {
        world.note(endpoint, "stops");
        running = false;
    }

    /** Comes back with nothing but what it had stored. */
    public void start() {
        if (!running) {
            world.note(endpoint, "starts");
            running = true;
            state = new Registry(store);
            clusterId = new UUID(clusterId.getMostSignificantBits(), clusterId.getLeastSignificantBits() + 1);
            startTimer();
            while (!uncommitted.isEmpty()) {
                uncommitted.remove().run();
            }
        }
    }

    /** How often it has been lost and rebuilt. */
    int rebuilds() {
        return rebuilds;
    }

    /** A rebuilt registry does not know where a node was that left no directory. */
    String addressOf(int node) {
        String address = requireNonNull(view().node(node)).address();
        return address.isEmpty() ? requireNonNull(formerAddresses.get(node)) : address;
    }

    /** The highest position that it has committed of that id's journal, by the simulator's own books. */
    long witnessedPositionOf(int node) {
        return witnesses.highestOf(node);
    }

    /** Loses all that it had, and takes the plan's steps as a new registry. Some are repeated, and it restarts between some. */
    void rebuild(RebuildPlan plan) {
        world.note(endpoint, "is lost, and rebuilt");
        rebuilds++;
        view().nodes().forEach(node -> formerAddresses.put(node.id(), addressOf(node.id())));
        store = new MemoryStore();
        clusterId = dice.uuid();
        uncommitted.clear();
        awaitingAnswers.clear();
        witnesses.forgetBoots();
        restart();
        UUID id = dice.uuid();
        List<AdminRequest> sent = new ArrayList<>();
        plan.run(new RebuildPlan.Sender() {
            @Override
            public void send(RebuildStep step) {
                if (step instanceof RebuildStep.Nodes(var nodes)) {
                    nodes.forEach(node -> cluster.vouching().rebuilt(node.info().id(), node.holders()));
                }
                sent.add(new AdminRequest.Rebuild(id, step));
                requireDone(sent.getLast());
                requireDone(dice.pick(sent));
            }

            @Override
            public void await() {
                if (dice.chance(0.3)) {
                    restart();
                }
            }
        });
        requireNoWrongfulRetirement();
        retiredNanos.clear();
        view().nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.RETIRED)
                .forEach(node -> retiredNanos.put(node.id(), world.nowNanos()));
        Stream.concat(
                        cluster.allStreams().stream().map(SimStream::name),
                        listAll().stream().map(StreamEntry::stream))
                .distinct()
                .forEach(this::observeRebuilt);
    }

    List<StreamEntry> listAll() {
        List<StreamEntry> all = new ArrayList<>();
        StreamName after = null;
        do {
            var page = (RegistryReply.Streams)
                    state.query(new AdminRequest.ListByPrefix("", after, AdminRequest.ListByPrefix.MAX_LIMIT, true));
            all.addAll(page.streams());
            after = page.resumeAfter();
        } while (after != null);
        return all;
    }

    private void requireDone(AdminRequest step) {
        RegistryReply reply = apply(List.of(overTheWire(step, RegistryCodec::writeRequest, RegistryCodec::readRequest)))
                .getFirst();
        if (!(reply instanceof RegistryReply.Done)) {
            throw new Violation("progress", "a step of the rebuild was answered " + reply);
        }
    }

    private void restart() {
        running = false;
        start();
    }

    private void observeRebuilt(StreamName name) {
        StreamRecord record = ((RegistryReply.Records) state.query(new AdminRequest.Describe(name)))
                .records()
                .getFirst();
        SimStream stream = cluster.stream(name);
        List<Version> earlier = versions.computeIfAbsent(name, _ -> new ArrayList<>());
        if (record.exists()
                && !FeedSetting.owns(name)
                && !view().isLost(record)
                && earlier.stream().noneMatch(version -> version.record.equals(record))) {
            throw new Violation("P1", name + ": the rebuild has made up " + Narrator.describe(record));
        }
        // No lookup is answered from the past of the lost registry.
        earlier.removeIf(version -> version.record.epoch() >= record.epoch());
        earlier.add(new Version(Long.MIN_VALUE, record));
        if (!record.equals(stream.record())) {
            world.note(endpoint, stream, "record is rebuilt as " + Narrator.describe(record));
            cluster.count("records_rebuilt_otherwise");
            stream.recordRebuilt(record);
        }
    }

    private Runnable unlessLost(Runnable task) {
        int before = rebuilds;
        return () -> {
            if (rebuilds == before) {
                task.run();
            }
        };
    }

    /** Makes the leader's time of day jump to this far from the truth. */
    public void skewClock(Duration skew) {
        if (skew.toMillis() == clock.skewMillis()) {
            return;
        }
        world.note(endpoint, "has a clock that is off by " + skew);
        clock.skewBy(skew);
    }

    /** Makes the leader's monotonic clock run at this rate, where 1 is right. */
    public void runTimerAt(double rate) {
        clock.runTimerAt(rate);
    }

    /** Lets lookups be this stale, and some commands take this long to commit. */
    public void lagBy(Duration lag) {
        lagNanos = lag.toNanos();
    }

    /** Gives each node this share of the cluster's open moves, as if thousands of others had work too. */
    public void shareOpenMoves(int each) {
        openMovesOfEach = each;
    }

    /** Makes every change of records take this much longer to commit, with nothing else amiss. */
    public void slowBy(Duration delay) {
        slownessNanos = delay.toNanos();
    }

    /** Holds up this share of the lookups and changes of records, on their way in or out, while others pass them. */
    public void answerLate(double share) {
        lateShare = share;
    }

    /** Holds up the answer to the next change of records, while others pass it. The change itself is made in good time. */
    public void answerNextChangeAfter(Duration delay) {
        nextChangeDelay = delay;
    }

    /** Loses every heartbeat from now on, while other requests get through. */
    public void loseHeartbeats() {
        takesHeartbeats = false;
    }

    /** Holds up each heartbeat of that node for this long from now on, even beyond the node's death. */
    public void delayHeartbeats(SimNode node, Duration delay) {
        heartbeatDelays.put(node.id(), delay);
    }

    /** Takes that node's next heartbeat and holds up its answer, and loses the node's other heartbeats meanwhile. */
    public void answerNextHeartbeatAfter(SimNode node, Duration delay) {
        nextAnswerDelays.put(node.id(), delay);
    }

    /** Tells the listener of each new record, at the step that commits it. */
    public void onChange(BiConsumer<StreamName, StreamRecord> listener) {
        listeners.add(listener);
    }

    /** Tells the listener of each change that a node asks for, as it arrives and before it is committed. */
    public void onAsked(Consumer<RecordChange> listener) {
        eavesdroppers.add(listener);
    }

    /** Runs the action whenever a node's lookup arrives, before it is answered. */
    public void onLookedUp(Runnable action) {
        onLookup = action;
    }

    /** The operator's word, which takes effect at once whatever the faults. */
    public RegistryReply administer(AdminRequest request) {
        if (request instanceof AdminRequest.Retire retire && retire.force() && !retire.acceptDataLoss()) {
            view().nodes().stream()
                    .filter(node -> node.name().equals(retire.node()) && node.state() != NodeInfo.State.RETIRED)
                    .forEach(node -> cluster.excuses().diskKept(node.id()));
        }
        RegistryReply reply =
                ask(request instanceof AdminRequest.Recover recovery ? RecoveryCheck.complete(recovery, 0) : request);
        world.note("operator", request + ": " + Narrator.describe(reply));
        return reply;
    }

    /** Founds the cluster at that version, as if it had yet to be finalized. No node may have started. */
    public void foundAtVersion(int version) {
        leaderVersions = VersionRange.ofBuild(version);
        foundedAtVersion = version;
        // The first tick has founded it at the current version already.
        store = new MemoryStore();
        state = new Registry(store);
        apply(List.of());
    }

    /** Gives a cluster that was founded at the version before the present one a leader of this build, and runs {@code cluster finalize}. */
    public void finalizeVersion() {
        leaderVersions = ClusterVersion.SERVED;
        RegistryReply reply = administer(new AdminRequest.FinalizeVersion(ClusterVersion.CURRENT));
        if (!(reply instanceof RegistryReply.Done)) {
            throw new Violation("progress", "the cluster cannot be finalized: " + reply);
        }
    }

    public ClusterStatus status() {
        return ((RegistryReply.Cluster) ask(new AdminRequest.Status())).status();
    }

    public LastExclusion lastExclusionOf(SimStream stream) {
        return ((RegistryReply.ExcludedLast) state.query(new AdminRequest.GetLastExclusion(stream.name()))).exclusion();
    }

    /** If not, some node may have yet to hear of that version. */
    boolean wasFoundedAtFifthVersion() {
        return foundedAtVersion >= ClusterVersion.FIFTH;
    }

    boolean hasFifthVersion() {
        return state.clusterVersion() >= ClusterVersion.FIFTH;
    }

    /** What {@code /readyz} waits for. */
    public boolean isReady(SimNode node) {
        RegistryReply reply = ask(new NodeRequest.CheckReady(node.id()));
        if (reply instanceof RegistryReply.MissedLeaders missed) {
            node.catchUpWithout(missed);
        }
        return reply instanceof RegistryReply.Done;
    }

    /** The true time since the last of these nodes was retired. */
    Duration sinceRetirementIn(NodeList nodes) {
        return Duration.ofNanos(world.nowNanos()
                - nodes.stream()
                        .mapToLong(id -> retiredNanos.getOrDefault(id, 0L))
                        .max()
                        .orElseThrow());
    }

    boolean isPrompt() {
        return running && takesHeartbeats && lagNanos == 0;
    }

    List<WaveStatus> waves() {
        return ((RegistryReply.Waves) ask(new AdminRequest.ListWaves())).waves();
    }

    /** The streams of which that node has yet to drop its copy, as the store has them. No request lists them all. */
    public List<StreamName> toDrop(int node) {
        DropTable drops = new Tables(store).drops;
        List<StreamName> streams = new ArrayList<>();
        StreamName after = null;
        do {
            after = drops.scan(node, after, (stream, _) -> streams.add(stream));
        } while (after != null);
        return streams;
    }

    RegistryReply ask(RegistryRequest request) {
        if (Registry.isQuery(request)) {
            return state.query(request);
        }
        long viewVersion = view().version();
        RegistryReply reply = apply(List.of(request)).getFirst();
        observe(request, reply);
        if (view().version() != viewVersion) {
            requireNoWrongfulRetirement();
            view().nodes().stream()
                    .filter(node -> node.state() == NodeInfo.State.RETIRED)
                    .forEach(node -> retiredNanos.putIfAbsent(node.id(), world.nowNanos()));
        }
        return reply;
    }

    /** A request has come over the network. */
    void receive(RegistryRequest sent, Consumer<RegistryReply> respond) {
        if (sent instanceof NodeRequest.Heartbeat beat) {
            receiveHeartbeat(beat, respond);
            return;
        }
        if (sent instanceof NodeRequest.Change && !nextChangeDelay.isZero()) {
            Duration delay = nextChangeDelay;
            nextChangeDelay = Duration.ZERO;
            take(sent, reply -> world.after(delay, () -> respond.accept(reply)));
            return;
        }
        boolean aboutRecords = sent instanceof NodeRequest.Lookup || sent instanceof NodeRequest.Change;
        if (!aboutRecords || !dice.chance(lateShare)) {
            take(sent, respond);
            return;
        }
        cluster.count("late_answers");
        Duration lateness = dice.spread(MAX_LATENESS.dividedBy(dice.chance(0.5) ? 4 : 200), MAX_LATENESS);
        if (dice.chance(0.5)) {
            world.after(lateness, unlessLost(() -> take(sent, respond)));
        } else {
            take(sent, reply -> world.after(lateness, () -> respond.accept(reply)));
        }
    }

    private void receiveHeartbeat(NodeRequest.Heartbeat beat, Consumer<RegistryReply> respond) {
        int node = beat.disk().node();
        if (!takesHeartbeats || awaitingAnswers.contains(node)) {
            return;
        }
        Duration answerDelay = nextAnswerDelays.remove(node);
        if (answerDelay != null) {
            awaitingAnswers.add(node);
            take(
                    beat,
                    reply -> world.after(answerDelay, () -> {
                        respond.accept(reply);
                        world.after(Duration.ofMillis(100), () -> awaitingAnswers.remove(node));
                    }));
        } else if (heartbeatDelays.containsKey(node)) {
            world.after(heartbeatDelays.get(node), unlessLost(() -> take(beat, respond)));
        } else {
            take(beat, respond);
        }
    }

    private void take(RegistryRequest sent, Consumer<RegistryReply> respond) {
        RegistryRequest request = overTheWire(sent, RegistryCodec::writeRequest, RegistryCodec::readRequest);
        if (!running) {
            if (dice.chance(0.5)) {
                respond.accept(new RegistryReply.Unavailable("no leader"));
            }
        } else if (Registry.isQuery(request)) {
            respond.accept(encoded(query(request)));
        } else {
            if (request instanceof NodeRequest.Change change) {
                eavesdroppers.forEach(listener -> change.changes().forEach(listener));
            }
            boolean late = lagNanos > 0 && dice.chance(0.3);
            if (late && dice.chance(0.5)) {
                respond.accept(new RegistryReply.Unavailable("the leader changed"));
            }
            long delay =
                    dice.spread(MIN_COMMIT_NANOS, MAX_COMMIT_NANOS) + (late ? dice.spread(lagNanos / 10, lagNanos) : 0);
            world.afterNanos(
                    delay + (request instanceof NodeRequest.Change ? slownessNanos : 0),
                    unlessLost(() -> commit(request, respond)));
        }
    }

    private void commit(RegistryRequest request, Consumer<RegistryReply> respond) {
        if (running) {
            respond.accept(encoded(withShareOfOpenMoves(ask(request))));
        } else if (dice.chance(0.5)) {
            uncommitted.add(() -> commit(request, respond));
        }
    }

    private RegistryReply withShareOfOpenMoves(RegistryReply reply) {
        if (openMovesOfEach == Job.NO_LIMIT || !(reply instanceof RegistryReply.Pulse pulse)) {
            return reply;
        }
        List<Job> jobs = pulse.jobs().stream()
                .map(job -> new Job(
                        job.id(),
                        job.kind(),
                        job.capBytesPerSecond(),
                        job.paced(),
                        job.streamsLeft(),
                        job.millisLeft(),
                        Math.min(openMovesOfEach, job.mostOpenMoves())))
                .toList();
        return new RegistryReply.Pulse(
                pulse.registryPosition(),
                pulse.tokensVersion(),
                pulse.rollout(),
                jobs,
                pulse.probe(),
                pulse.view(),
                pulse.sought(),
                pulse.panel(),
                pulse.inquiries(),
                pulse.heardBeat(),
                pulse.heardPosition(),
                pulse.disk(),
                pulse.clusterVersion(),
                pulse.feed());
    }

    private RegistryReply query(RegistryRequest request) {
        if (request instanceof NodeRequest.Lookup lookup) {
            onLookup.run();
            long asOfNanos =
                    world.nowNanos() - dice.spread(1, MAX_COMMIT_NANOS + lagNanos) - (dice.chance(0.5) ? lagNanos : 0);
            RegistryReply stale = new RegistryReply.Records(lookup.streams().stream()
                    .map(stream -> recordAsOf(stream, asOfNanos))
                    .toList());
            if (Registry.mayBeStale(request, stale)) {
                return stale;
            }
        }
        return state.query(request);
    }

    private StreamRecord recordAsOf(StreamName stream, long nanos) {
        return versions.getOrDefault(stream, List.of()).reversed().stream()
                .filter(version -> version.sinceNanos <= nanos)
                .map(Version::record)
                .findFirst()
                .orElse(StreamRecord.NONE);
    }

    private void tick() {
        if (running) {
            apply(List.of());
        }
        world.after(Duration.ofMillis(state.tickDelayMillis()), this::tick);
    }

    private List<RegistryReply> apply(List<RegistryRequest> requests) {
        List<RegistryReply> replies = state.apply(
                state.position() + 1,
                new Command(clusterId, clock.wallMillis(), timerMillis(), requests, leaderVersions));
        String failure = state.failure();
        if (failure != null) {
            throw new Violation("registry", failure);
        }
        return replies;
    }

    private void startTimer() {
        timerOffsetMillis += clock.wallMillis() - timerMillis();
    }

    private long timerMillis() {
        return timerOffsetMillis + Math.floorDiv(clock.nanoTime(), 1_000_000);
    }

    private void observe(RegistryRequest request, RegistryReply reply) {
        if (request instanceof NodeRequest.Boot boot && reply instanceof RegistryReply.Booted booted) {
            cluster.node(boot.address()).wasGivenId(booted.node());
            if (boot.lastBoot() == 0) {
                cluster.excuses().joined(boot.token(), booted.node());
            }
            cluster.statuses().heardFrom(cluster.node(boot.address()));
            if (witnesses.admitted(booted.node(), booted.boot(), boot.position())) {
                cluster.excuses().booted(booted.node());
                cluster.vouching().booted(booted);
            }
        } else if (request instanceof NodeRequest.Heartbeat beat && reply instanceof RegistryReply.Pulse pulse) {
            witnesses.committed(beat.disk());
            cluster.vouching().answered(beat.disk().node(), pulse);
            cluster.statuses().committed(beat);
        } else if (request instanceof NodeRequest.Change change
                && reply instanceof RegistryReply.Records(var records, var _, var _, var _)) {
            witnesses.committed(change.sender());
            for (int i = 0; i < records.size(); i++) {
                SimStream stream = cluster.stream(change.changes().get(i).stream());
                if (change.changes().get(i) instanceof RecordChange.Exclude
                        && records.get(i).epoch() > stream.record().epoch()) {
                    cluster.exclusions().made(stream, stream.record(), records.get(i));
                }
                observe(stream, records.get(i));
                if (change.changes().get(i) instanceof RecordChange.MarkCommitted) {
                    cluster.count("marks_reported");
                    cluster.durability().promoted(stream);
                }
            }
        } else if (reply instanceof RegistryReply.Records(var records, var _, var _, var _)) {
            if (request instanceof NodeRequest.CheckedRecovery checked) {
                SimStream stream = cluster.stream(checked.recovery().stream());
                stream.recoveryTaken(checked.recovery());
                observe(stream, records.getFirst());
            } else if (request instanceof AdminRequest.ConfirmReset confirm) {
                observe(cluster.stream(confirm.stream()), records.getFirst());
            } else if (request instanceof AdminRequest.RecordRestore restore) {
                observe(cluster.stream(restore.stream()), records.getFirst());
            }
        } else if (reply instanceof RegistryReply.Feed(FeedSetting feed, var _, int _)) {
            for (int index = 0; index < feed.partitions(); index++) {
                var described = (RegistryReply.Records) state.query(new AdminRequest.Describe(feed.partition(index)));
                observe(
                        cluster.stream(feed.partition(index)),
                        described.records().getFirst());
            }
        } else if (request instanceof AdminRequest.CreateStreams(var streams)) {
            for (NewStream created : streams) {
                var described = (RegistryReply.Records) state.query(new AdminRequest.Describe(created.stream()));
                observe(cluster.stream(created.stream()), described.records().getFirst());
            }
        }
    }

    private void observe(SimStream stream, StreamRecord record) {
        StreamRecord old = stream.record();
        if (record.epoch() <= old.epoch()) {
            return;
        }
        world.note(endpoint, stream, "record is now " + Narrator.describe(record));
        versions.computeIfAbsent(stream.name(), _ -> new ArrayList<>()).add(new Version(world.nowNanos(), record));
        stream.recordChanged(record);
        if (old.exists() && !old.quorum().equals(record.quorum())) {
            cluster.durability().promoted(stream);
        }
        listeners.forEach(listener -> listener.accept(stream.name(), record));
    }

    /** Otherwise a cluster could pass by calling a good disk old, and its streams lost. */
    private void requireNoWrongfulRetirement() {
        for (NodeInfo node : view().nodes()) {
            if (node.state() == NodeInfo.State.RETIRED && !cluster.excuses().isHarmed(node.id())) {
                throw new Violation(
                        "P1", "node " + node.id() + " was retired, though nothing had happened to its disk");
            }
        }
    }

    /** A view is immutable, and encoding its slot table would cost more than the rest of a seed. */
    private static RegistryReply encoded(RegistryReply reply) {
        boolean bulky = reply instanceof RegistryReply.Booted
                || (reply instanceof RegistryReply.Pulse pulse
                        && pulse.view() != null
                        && pulse.view().size() > 100);
        return bulky ? reply : overTheWire(reply, RegistryCodec::writeReply, RegistryCodec::readReply);
    }

    private static <T> T overTheWire(T message, BiConsumer<T, WireWriter> writer, Function<WireReader, T> reader) {
        WireWriter out = new WireWriter();
        writer.accept(message, out);
        return reader.apply(new WireReader(out.toByteArray()));
    }
}
