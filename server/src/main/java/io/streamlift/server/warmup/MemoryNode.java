package io.streamlift.server.warmup;

import io.streamlift.node.Node;
import io.streamlift.node.host.Host;
import io.streamlift.node.host.LocalWatermark;
import io.streamlift.node.host.NodeSettings;
import io.streamlift.node.host.SavedCopies;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.memory.MemoryDisk;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.upkeep.UpkeepTimes;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/** One process of a node, with its disk in memory. Once it has been killed, none of its tasks runs. */
final class MemoryNode implements Host, Node.Listener {
    /** So small that a few seconds of appends are sealed, flushed and merged. */
    private static final EngineSettings STORAGE = new EngineSettings(
            new Geometry(128, 128 << 10, 128 << 10, 2, Long.MAX_VALUE),
            new StoreSizes(1 << 20, 1 << 20, 64 << 10, 256 << 10, 512, 128 << 10, 4, 64 << 10, 4 << 10),
            UpkeepTimes.BRIEF,
            256 << 10,
            5_000,
            10_000,
            0);

    final Node node;

    private final String name;
    private final Timeline time;
    private final MemoryRegistry registry;
    private final MemoryDisk disk;

    /** The latest process of each node, by its name, which is also its address. */
    private final Map<String, MemoryNode> network;

    private UUID cluster = Hello.ANY_CLUSTER;
    private int id;
    private boolean killed;

    /** Starts the process, and puts it on the network. */
    MemoryNode(String name, Timeline time, MemoryRegistry registry, MemoryDisk disk, Map<String, MemoryNode> network) {
        this.name = name;
        this.time = time;
        this.registry = registry;
        this.disk = disk;
        this.network = network;
        Workers workers = Workers.sharing(task -> after(Timeline.HOP_MICROS, task), this::schedule);
        NodeStorage storage =
                disk.open(STORAGE, workers, () -> Instant.ofEpochMilli(time.wallMillis()), time.random, failure -> {
                    throw new IllegalStateException("the storage of " + name + " failed", failure);
                });
        NodeSettings settings = new NodeSettings(name, "zone", name, "http://" + name, 256 << 20, false);
        // Two loops, so that they also hand work to each other.
        node = new Node(settings, storage, LocalWatermark.NONE, List.of(this, this), time::newId, this);
        network.put(name, this);
        node.start();
    }

    boolean isServing() {
        return id != 0 && !killed;
    }

    Hello.Reply greet(Hello hello) {
        return isServing() ? hello.answer(cluster, id) : Hello.Reply.refuse("this node is not serving");
    }

    void kill() {
        killed = true;
        disk.kill();
    }

    void restart() {
        var _ = new MemoryNode(name, time, registry, disk, network);
    }

    @Override
    public void serving(int node, UUID cluster) {
        this.id = node;
        this.cluster = cluster;
    }

    @Override
    public void failed(String reason) {
        throw new IllegalStateException(name + " failed: " + reason);
    }

    @Override
    public void execute(Runnable task) {
        after(1, task);
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        after(1_000 * delayMillis, task);
    }

    @Override
    public long nanoTime() {
        return time.nanoTime();
    }

    @Override
    public long wallMillis() {
        return time.wallMillis();
    }

    @Override
    public void send(NodeInfo peer, ByteView lent) {
        ByteView frame = ByteView.of(lent.copy());
        after(Timeline.HOP_MICROS, () -> {
            MemoryNode receiver = network.get(peer.address());
            if (receiver != null && receiver.isServing()) {
                receiver.node.receive(frame);
            } else {
                node.linkBroke(peer.id());
            }
        });
    }

    @Override
    public void sendHistory(NodeInfo peer, int bytes, Function<WireWriter, ByteView> frame) {
        execute(() -> send(peer, frame.apply(new WireWriter())));
    }

    @Override
    public void redial(int peer) {}

    @Override
    public long backlogBytes(int peer) {
        return 0;
    }

    @Override
    public long historyBacklogBytes(int peer) {
        return 0;
    }

    @Override
    public void ask(RegistryRequest request, Consumer<RegistryReply> reply) {
        registry.receive(request, answer -> execute(() -> reply.accept(answer)));
    }

    @Override
    public SavedCopies savedCopies() {
        return SavedCopies.NOWHERE;
    }

    @Override
    public boolean isDiskHanging() {
        return false;
    }

    private void after(long micros, Runnable task) {
        time.after(micros, () -> {
            if (!killed) {
                task.run();
            }
        });
    }
}
