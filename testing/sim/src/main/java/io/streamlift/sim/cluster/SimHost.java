package io.streamlift.sim.cluster;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.node.host.Host;
import io.streamlift.node.host.SavedCopies;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.sim.world.SimProcess;
import io.streamlift.sim.world.World;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** One shard's world. Frames outlive their sender, and may reach a later life of the same id, as queued bytes can. */
final class SimHost implements Host {
    private static final long REGISTRY_PATIENCE_MILLIS = 3_000;

    private static final int HISTORY_SPREAD_MILLIS = 5;

    private final Queue<Runnable> historyFrames = new ArrayDeque<>();
    private final Life life;
    private final SimNode machine;
    private final SimulatedCluster cluster;
    private final World world;
    private final SimProcess.Loop loop;

    SimHost(Life life, SimProcess.Loop loop) {
        this.life = life;
        this.machine = life.machine;
        this.cluster = machine.cluster;
        this.world = cluster.world();
        this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        loop.schedule(delayMillis, task);
    }

    @Override
    public long nanoTime() {
        return machine.clock.nanoTime();
    }

    @Override
    public long wallMillis() {
        return machine.clock.wallMillis();
    }

    @Override
    public void send(NodeInfo peer, ByteView lent) {
        byte[] frame = lent.copy();
        check(frame.length <= Limits.MAX_FRAME_BYTES, "a frame must fit the limit", frame.length, peer);
        if (life.unreadLinks.contains(peer.id())) {
            return;
        }
        SimNode target = cluster.node(peer.address());
        world.mix(Arrays.hashCode(frame));
        cluster.sentTo(target, frame);
        cluster.timeFaults().sending(machine, target);
        Narrator.peerFrame(world, machine, "-> ", target, frame);
        machine.endpoint().to(target.endpoint()).carry(frame.length, () -> {
            Life receiver = target.life();
            if (receiver != null && receiver.isServing() && receiver.id() == peer.id() && life.isOfThisRegistry()) {
                receiver.receive(machine, frame);
            } else if (target.isPowered()) {
                life.refusedBy(target, peer.id());
            }
        });
    }

    /** The wait for the other thread keeps the frames' order, and lets those of the first connection overtake them. */
    @Override
    public void sendHistory(NodeInfo peer, int bytes, Function<WireWriter, ByteView> frame) {
        cluster.count("history_frames");
        historyFrames.add(() -> send(peer, frame.apply(new WireWriter())));
        loop.schedule(
                bytes % HISTORY_SPREAD_MILLIS, () -> historyFrames.remove().run());
    }

    @Override
    public long historyBacklogBytes(int peer) {
        return backlogBytes(peer);
    }

    @Override
    public void redial(int peer) {
        if (life.unreadLinks.remove(peer)) {
            life.linkBroke(peer);
        }
    }

    @Override
    public long backlogBytes(int peer) {
        return machine.endpoint().to(cluster.machineOf(peer).endpoint()).heldBytes();
    }

    @Override
    public void ask(RegistryRequest request, Consumer<RegistryReply> reply) {
        Narrator.registry(world, machine, request, null);
        if (request instanceof NodeRequest.Heartbeat beat) {
            machine.lastHeartbeat = beat;
        }
        if (request instanceof NodeRequest.Boot boot) {
            machine.directory = boot.token();
        }
        if (request instanceof NodeRequest.FindWork find
                && find.after() == null
                && find.only().isEmpty()) {
            cluster.count("passes_over_jobs");
        }
        Question question = new Question(request, reply);
        loop.schedule(REGISTRY_PATIENCE_MILLIS, () -> question.answer(new RegistryReply.Unavailable("timed out")));
        life.registryPath.carry(loop, back -> {
            if (life.isOfThisRegistry()) {
                cluster.registry()
                        .receive(request, answer -> back.execute(() -> loop.execute(() -> question.answer(answer))));
            }
        });
    }

    @Override
    public boolean isDiskHanging() {
        return machine.disk().hasHung();
    }

    @Override
    public SavedCopies savedCopies() {
        return machine.savedCopies();
    }

    @Override
    public void freeing(StreamName stream) {
        cluster.otherCopies().freeing(machine, cluster.stream(stream));
    }

    @Override
    public void adviceFailed(RuntimeException failure) {
        throw failure;
    }

    /** The first answer counts, and it may be the timeout while the request is still on its way. */
    private final class Question {
        private final RegistryRequest request;
        private final Consumer<RegistryReply> reply;
        private boolean answered;

        Question(RegistryRequest request, Consumer<RegistryReply> reply) {
            this.request = request;
            this.reply = reply;
        }

        void answer(RegistryReply answer) {
            if (!answered) {
                answered = true;
                Narrator.registry(world, machine, request, answer);
                reply.accept(answer);
            }
        }
    }
}
