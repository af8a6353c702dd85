package io.streamlift.registry.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.streamlift.local.Ports;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Cluster;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Unavailable;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.MarkFile;
import io.streamlift.registry.link.RegistryLink;
import io.streamlift.registry.raft.VoteWatermarkFile;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** A registry of real members in this process, and one node's link to it. */
final class Members implements AutoCloseable {
    /** If the root has a directory of this name, it stands for the memory of a machine. If not, every start follows a reboot. */
    static final String MEMORY = "memory";

    static final String BOOT = "the kernel's boot";

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final long SNAPSHOT_ENTRIES = 40;

    final List<String> failures = new CopyOnWriteArrayList<>();
    final RegistryLink link;

    private final Path root;
    private final UnaryOperator<RegistrySettings> tuning;
    private final Map<String, String> addresses = new TreeMap<>();
    private final List<String> founders;
    private final Map<String, RegistryServer> running = new TreeMap<>();
    private final DiskWatermark node;

    /** With frequent snapshots, so that every test meets them. */
    Members(Path root, String... names) throws IOException {
        this(root, true, names);
    }

    Members(Path root, boolean awaitsAll, String... names) throws IOException {
        this(root, settings -> settings.withSnapshotEntries(SNAPSHOT_ENTRIES), awaitsAll, names);
    }

    Members(Path root, UnaryOperator<RegistrySettings> tuning, String... names) throws IOException {
        this(root, tuning, true, names);
    }

    private Members(Path root, UnaryOperator<RegistrySettings> tuning, boolean awaitsAll, String... names)
            throws IOException {
        this.tuning = tuning;
        this.root = root;
        founders = Arrays.stream(names).map(this::address).toList();
        for (String name : names) {
            start(settings(name, true));
        }
        link = new RegistryLink(founders);
        Booted booted = (Booted) ask(new NodeRequest.Boot(
                UUID.randomUUID(), UUID.randomUUID(), null, "n", "z", "n:1", "", 0, 0, false, 0, false));
        node = new DiskWatermark(booted.node(), booted.boot(), 0);
        if (awaitsAll) {
            awaitAllVoting();
        }
    }

    DiskWatermark node() {
        return node;
    }

    String address(String name) {
        return addresses.computeIfAbsent(name, _ -> "127.0.0.1:" + Ports.nextPair());
    }

    /** Gives the name another address. Only that member is told of it. */
    void move(String name) {
        addresses.remove(name);
    }

    RegistrySettings settings(String name, boolean create) {
        return tuning.apply(RegistrySettings.of(name, root.resolve(name), address(name), founders, create));
    }

    void start(RegistrySettings settings) throws IOException {
        startOn(root.resolve(MEMORY), settings);
    }

    /** On the machine that has that memory. */
    void startOn(Path memory, RegistrySettings settings) throws IOException {
        VoteWatermarkFile kept =
                Files.exists(memory) ? VoteWatermarkFile.under(memory, BOOT) : VoteWatermarkFile.none();
        running.put(settings.name(), RegistryServer.start(settings, kept, failures::add));
    }

    void start(String... names) throws IOException {
        for (String name : names) {
            start(settings(name, false));
        }
    }

    void stop(String... names) throws IOException {
        for (String name : names) {
            requireNonNull(running.remove(name)).close();
        }
    }

    RegistryServer server(String name) {
        return requireNonNull(running.get(name));
    }

    String leader() {
        await("a leader", () -> running.values().stream().anyMatch(RegistryServer::isLeader));
        return running.keySet().stream()
                .filter(name -> server(name).isLeader())
                .findAny()
                .orElseGet(this::leader);
    }

    List<String> followers() {
        String leader = leader();
        return running.keySet().stream().filter(name -> !name.equals(leader)).toList();
    }

    void awaitAllVoting() {
        await(
                "every member to vote",
                () -> running.values().stream()
                        .allMatch(server -> server.obstacle().isEmpty()));
    }

    /** Asks the leader to add a member, as its process would, and then never answers. */
    void beginToJoinAndDie(String name) {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            Peer peer = Peer.fresh(name, address(name));
            MemberRpc neighbours = new MemberRpc(loops, null, founders);
            MemberState leader = neighbours.probe(MemberState.withoutData(peer, MemberState.Phase.BLANK)).stream()
                    .filter(other -> other.phase() == MemberState.Phase.LEADING)
                    .findAny()
                    .orElseThrow();
            String address = leader.peer().address();
            assertThat(neighbours.join(address, new Call.Join(leader.group(), peer, false)))
                    .isInstanceOf(RegistryReply.Done.class);
            assertThat(neighbours.join(address, new Call.Join(leader.group(), peer, true)))
                    .isInstanceOf(Unavailable.class);
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    MemberState standing(String name) {
        List<Answer> answers = new ArrayList<>();
        await(name + " to tell its state", () -> {
            answers.add(call(name, new Call.Probe()));
            return answers.getLast() instanceof MemberState;
        });
        return (MemberState) answers.getLast();
    }

    Answer call(String name, Call call) {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            return new MemberRpc(loops, null, List.of())
                    .call(address(name), call, PATIENCE.toMillis())
                    .join()
                    .orElseThrow();
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    /** As far as the member has saved it. */
    long committedPosition(String name) {
        return new MarkFile(root.resolve(name).resolve("committed.mark"))
                .latest()
                .position();
    }

    void wipe(String name) throws IOException {
        FileUtils.deleteFully(root.resolve(name));
    }

    void backUp(String name) throws IOException {
        Path from = root.resolve(name);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, root.resolve(name + ".old").resolve(from.relativize(file)));
            }
        }
    }

    void rollBack(String name) throws IOException {
        wipe(name);
        Files.move(root.resolve(name + ".old"), root.resolve(name));
    }

    /** Asks until there is an answer. */
    RegistryReply ask(RegistryRequest request) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        RegistryReply reply = link.ask(request).join();
        while (reply instanceof Unavailable && System.nanoTime() - deadline < 0) {
            pause();
            reply = link.ask(request).join();
        }
        return reply;
    }

    /** Creates numbered streams, each in a command of its own. */
    void create(String prefix, int count) {
        for (StreamName stream : names(prefix, count)) {
            assertThat(ask(new NodeRequest.Change(node, List.of(new RecordChange.Create(stream)))))
                    .isInstanceOf(Records.class);
        }
    }

    void assertExist(String prefix, int count) {
        assertThat(ask(new NodeRequest.Lookup(names(prefix, count), true)))
                .isInstanceOfSatisfying(
                        Records.class,
                        reply -> assertThat(reply.records()).hasSize(count).allMatch(StreamRecord::exists));
    }

    ClusterStatus status() {
        return ((Cluster) ask(new AdminRequest.Status())).status();
    }

    static List<StreamName> names(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> StreamName.of(prefix + i))
                .toList();
    }

    void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline)
                    .withFailMessage(() -> "waited in vain for " + what + ": "
                            + running.values().stream()
                                    .map(RegistryServer::obstacle)
                                    .toList() + failures)
                    .isNegative();
            pause();
        }
    }

    private static void pause() {
        LockSupport.parkNanos(20_000_000);
    }

    @Override
    public void close() throws IOException {
        link.close();
        stop(running.keySet().toArray(String[]::new));
    }
}
