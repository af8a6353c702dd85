package io.streamlift.sim.cluster;

import io.streamlift.node.Node;
import io.streamlift.node.host.Host;
import io.streamlift.node.host.NodeSettings;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.sim.world.SimProcess;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.NodeStorage;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;

/** One process of a node, from its start to its death: the real {@link Node}, and all that the server would give it. */
final class Life implements Node.Listener {
    final NodeStorage storage;
    final SimNode machine;
    final SimProcess process;
    final Node node;
    /** Stands for the threads that read sockets. */
    final Executor input;

    /** The connections that it relays to other nodes. */
    final Set<Connection> relayed = new LinkedHashSet<>();

    final RegistryPath registryPath;

    /** The peers whose ends of its connections stay open, but are no longer read. */
    final Set<Integer> unreadLinks = new LinkedHashSet<>();

    private final World world;
    private final Set<Connection> connections = new LinkedHashSet<>();
    private final Set<SimNode> callers = new LinkedHashSet<>();
    private UUID clusterId = Hello.ANY_CLUSTER;
    private final int rebuilds;
    private int id;
    private boolean stopping;
    private long runningSinceNanos;

    Life(SimNode machine) {
        this.machine = machine;
        this.world = machine.cluster.world();
        this.rebuilds = machine.cluster.registry().rebuilds();
        this.process = new SimProcess(world, machine.dice.fork(), this::escaped);
        process.slowDown(machine.slowdown());
        this.input = process.newLoop();
        this.registryPath = new RegistryPath(machine);
        List<Host> hosts = new ArrayList<>();
        for (int shard = 0; shard < machine.hardware.shards(); shard++) {
            hosts.add(new SimHost(this, process.newLoop()));
        }
        String address = machine.address;
        NodeSettings settings = new NodeSettings(
                        machine.nodeName,
                        machine.hardware.zone(),
                        address,
                        "http://" + address,
                        machine.hardware.memoryBytes(),
                        machine.replacesLostDisk)
                .withWipeWithin(machine.wipeWithinMillis)
                .withIds(machine.cluster.idPrintBits(), machine.cluster.manyIds());
        storage = machine.disk().open(process, machine.clock, this::escaped);
        this.node = new Node(
                machine.cluster.cachesAreFull() ? settings.withCacheBytes(0) : settings,
                storage,
                machine.localWatermark,
                hosts,
                machine.dice::uuid,
                this);
        node.start();
    }

    @Override
    public void serving(int node, UUID cluster) {
        world.note(machine, "serves as node " + node);
        id = node;
        clusterId = cluster;
        runningSinceNanos = world.nowNanos();
    }

    @Override
    public void failed(String reason) {
        world.after(Duration.ZERO, () -> machine.exited(this, reason));
    }

    boolean isServing() {
        return id != 0 && process.isAlive();
    }

    /** A real connection is for one cluster id, so nothing that was sent before a rebuild arrives after it. */
    boolean isOfThisRegistry() {
        return rebuilds == machine.cluster.registry().rebuilds();
    }

    boolean isStopping() {
        return stopping;
    }

    int id() {
        return id;
    }

    long healthySinceNanos() {
        return !isServing() || stopping || process.isPaused() ? Long.MAX_VALUE : runningSinceNanos;
    }

    void pause() {
        process.pause();
    }

    void resume() {
        runningSinceNanos = world.nowNanos();
        process.resume();
    }

    void stop(Runnable done) {
        stopping = true;
        input.execute(() -> node.stop(() -> world.after(Duration.ZERO, done)));
    }

    void end() {
        process.kill();
        if (machine.isPowered()) {
            resetConnections();
        }
    }

    void resetConnections() {
        List.copyOf(connections).forEach(Connection::reset);
        relayed.forEach(connection -> connection.resetAtRelay(machine));
        relayed.clear();
        for (SimNode caller : callers) {
            Life other = caller.life();
            if (other != null) {
                other.refusedBy(machine, id);
                refusedBy(caller, other.id);
            }
        }
        callers.clear();
    }

    /** Sends word from that machine that the connection to that peer is no more. */
    void refusedBy(SimNode other, int peer) {
        long sentNanos = world.nowNanos();
        other.endpoint().to(machine.endpoint()).carry(0, () -> {
            machine.cluster.excuses().brokenLinkNoticed(sentNanos);
            linkBroke(peer);
        });
    }

    void linkBroke(int peer) {
        input.execute(() -> {
            if (isServing() && peer != 0) {
                world.note(machine, Trace.NO_STREAM, "link to " + peer + " broke");
                node.linkBroke(peer);
            }
        });
    }

    void receive(SimNode from, byte[] frame) {
        callers.add(from);
        input.execute(() -> {
            Narrator.peerFrame(world, machine, "<- ", from, frame);
            // A server reads its next frame into the same array.
            byte[] lent = Arrays.copyOf(frame, frame.length + 1);
            node.receive(new ByteView(lent, frame.length));
            Arrays.fill(lent, (byte) -1);
        });
    }

    Hello.Reply greet(Hello hello) {
        return isServing() ? hello.answer(clusterId, id) : Hello.Reply.refuse("this node is starting");
    }

    void opened(Connection connection) {
        connections.add(connection);
    }

    void closed(Connection connection) {
        connections.remove(connection);
    }

    void patrol() {
        connections.forEach(Connection::patrol);
    }

    /** A node may stop over what was really done to its disk. Anything else that escapes is a broken invariant. */
    private void escaped(Throwable failure) {
        boolean earned = (failure instanceof DamagedException
                        && machine.cluster.excuses().mayFindDamage(machine))
                || (failure instanceof UncheckedIOException && machine.disk().isFailing());
        if (!earned) {
            world.note(machine, "throws " + failure);
            throw failure instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(failure);
        }
        process.kill();
        failed(failure.toString());
    }
}
