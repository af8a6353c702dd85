package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.host.NodeSettings;
import io.streamlift.node.peer.Connectivity;
import io.streamlift.node.peer.PeerFrame;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.Sender;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.sim.world.Clock;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.SimProcess;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import io.streamlift.storage.Heard;
import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A machine that runs a node, through all its lives and under whatever ids its disks give it. Every fault may be asked
 * for in any state, and does nothing where it makes no sense. As a service manager would, the machine restarts a node
 * that exits by itself.
 */
public final class SimNode implements CopyHolder {
    private static final Duration RESTART_DELAY = Duration.ofMillis(200);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);

    /** More rounds with a peer than any scenario has really had. */
    private static final long LOST_ROUND = 1 << 30;

    final SimulatedCluster cluster;
    final Hardware hardware;
    final Clock clock;
    final Dice dice;

    /** As in a local cluster, unless a scenario has given the machine a volume to mount. */
    boolean replacesLostDisk = true;

    long wipeWithinMillis = NodeSettings.DEFAULT_WIPE_WITHIN_MILLIS;

    /** The token of the data directory that last asked the registry to start. */
    @Nullable
    UUID directory;

    NodeRequest.@Nullable Heartbeat lastHeartbeat;

    SimScratchpad localWatermark = new SimScratchpad();

    /** What its node is called. That is the machine's own name, unless it runs a copy of another. */
    String nodeName;

    String address;

    private final World world;
    private final String name;
    private final Network.Endpoint endpoint;
    private final SimDisk disk;
    private final SimSavedCopies savedCopies;
    private @Nullable Life life;
    private int slowdown = 1;
    private boolean powered = true;
    private int copiedInHeal = -1;
    private boolean wanted;
    private int id;

    SimNode(SimulatedCluster cluster, String name, Hardware hardware) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.name = name;
        this.nodeName = name;
        this.address = name;
        this.hardware = hardware;
        this.dice = world.forkDice();
        this.clock = new Clock(world, dice);
        this.endpoint = cluster.network().add(name);
        this.disk = new SimDisk(world, hardware);
        this.savedCopies = new SimSavedCopies(this);
    }

    public String name() {
        return name;
    }

    /** The id that the registry last gave this machine, or 0. */
    public int id() {
        return id;
    }

    public Network.Endpoint endpoint() {
        return endpoint;
    }

    public SimDisk disk() {
        return disk;
    }

    public SimSavedCopies savedCopies() {
        return savedCopies;
    }

    public Door door() {
        return new Door(this);
    }

    public boolean isServing() {
        return life != null && life.isServing() && !life.isStopping();
    }

    public boolean isRunning() {
        return life != null;
    }

    public void start() {
        wanted = true;
        powered = true;
        if (life == null) {
            world.note(this, "starts");
            cluster.timeFaults().interrupted(this);
            life = new Life(this);
        }
    }

    /** Cuts the power: unflushed writes are lost or torn, and nobody is told. */
    public void crash() {
        world.note(this, "loses power");
        wanted = false;
        powered = false;
        endLife();
        disk.losePower();
        localWatermark = new SimScratchpad();
    }

    /** As {@link #killProcess}, in a container whose shared memory ends with it. */
    public void kill() {
        killProcess();
        localWatermark = new SimScratchpad();
    }

    /** As {@code kill -9}: what was written stays in the page cache, unflushed, and connections are reset. */
    public void killProcess() {
        world.note(this, "is killed");
        wanted = false;
        endLife();
    }

    /** Asks the node to stop cleanly, and kills it if that takes too long. */
    public void stop() {
        wanted = false;
        Life stopping = life;
        if (stopping != null && !stopping.isStopping()) {
            world.note(this, "is asked to stop");
            stopping.stop(() -> exited(stopping, "stopped cleanly"));
            world.after(STOP_PATIENCE, () -> exited(stopping, "took too long to stop"));
        }
    }

    public void pause() {
        if (life != null) {
            world.note(this, "is paused");
            life.pause();
        }
    }

    /** See {@link SimProcess#stutter}. It lasts until {@link #stopStuttering}, or the end of the process. */
    public void stutter(Duration stop, double share) {
        if (life != null) {
            world.note(this, "is stopped " + Math.round(100 * share) + "% of the time, for " + stop.toMillis() + " ms");
            life.process.stutter(stop, share);
        }
    }

    /** See {@link SimProcess#slowDown}. It lasts through restarts, and no healing ends it. */
    public void staySlow(int times) {
        world.note(this, "stays " + times + " times as slow");
        slowdown = times;
        if (life != null) {
            life.process.slowDown(times);
        }
    }

    int slowdown() {
        return slowdown;
    }

    public void stopStuttering() {
        if (life != null) {
            life.process.stopStuttering();
        }
    }

    public void resume() {
        if (life != null && life.process.isPaused()) {
            world.note(this, "resumes");
            life.resume();
        }
    }

    /** Resets every connection that it has, to clients and to peers. */
    public void resetConnections() {
        if (life != null) {
            world.note(this, "has its connections reset");
            life.resetConnections();
        }
    }

    /** Tells the node that its connection to that peer has closed, and tells the peer nothing. */
    public void loseLinkTo(SimNode peer) {
        if (life != null && !equals(peer)) {
            life.linkBroke(peer.id);
        }
    }

    /** The peer stops reading this node's present connections, and neither is told. New ones work. */
    public void wedgeLinkTo(SimNode peer) {
        if (life != null && !equals(peer)) {
            life.unreadLinks.add(peer.id);
        }
    }

    public void skewClock(Duration skew) {
        long stepMillis = skew.toMillis() - clock.skewMillis();
        if (stepMillis != 0) {
            world.note(this, "has a clock that is off by " + skew);
            clock.skewBy(skew);
            cluster.timeFaults().clockRead(this);
        }
    }

    /** Moves on both the time of day and the monotonic clock, as a timer that runs fast would. */
    public void gainTime(Duration gain) {
        clock.gain(gain);
        skewClock(gain.plusMillis(clock.skewMillis()));
    }

    /** The process that runs now. Its first loop reads the sockets. */
    public SimProcess process() {
        return requireNonNull(life).process;
    }

    /** Makes the monotonic clock run at this rate, where 1 is right. */
    public void runTimerAt(double rate) {
        clock.runTimerAt(rate);
    }

    /** Copies the disk as a power cut would leave it at this moment. */
    public Backup backUp() {
        world.note(this, "has its disk copied");
        copiedInHeal = cluster.heals();
        return disk.backUp();
    }

    /** Whether its disk has been copied since the cluster was last healed, and that copy may yet be put back. */
    public boolean awaitsItsCopy() {
        return copiedInHeal == cluster.heals();
    }

    /** Adds a machine, not yet started, that has a snapshot of this one's disk and will run under its node's name. */
    public SimNode cloneAs(String machine) {
        SimNode clone = cluster.addNode(machine, hardware);
        clone.nodeName = nodeName;
        clone.disk.replaceWith(backUp().image);
        return clone;
    }

    /** From its next start, it gives that machine's address as its own. What is sent there still reaches that machine. */
    public void claimAddressOf(SimNode other) {
        address = other.address;
    }

    /** Cuts the power, and puts that old disk in. */
    public void restore(Backup backup) {
        crash();
        world.note(this, "gets its old disk back");
        copiedInHeal = -1;
        cluster.excuses().diskRestored(id);
        cluster.excuses().harm(this, false, () -> disk.replaceWith(backup.image.copy()));
    }

    /** Kills the process, and puts that old disk in while the machine runs on. */
    public void restoreWithoutReboot(Backup backup) {
        killProcess();
        SimScratchpad kept = localWatermark;
        restore(backup);
        localWatermark = kept;
    }

    /** Takes a snapshot of the disk and the shared memory. Returns what puts both back, with no process running. */
    public Runnable snapshotWithMemory() {
        Backup backup = backUp();
        SimScratchpad memory = localWatermark.copy();
        return () -> {
            restore(backup);
            localWatermark = memory;
        };
    }

    /**
     * As if the running process had gone on for a minute, and its machine had then been put back to this moment with its memory.
     * A process cannot be copied, so this only leaves the traces of that minute with those who would have heard it.
     * Only its heartbeats and its journal show that it had come further.
     */
    public void putBackRunning(boolean heardByRegistry, SimNode... heardBy) {
        leaveTraces(1 << 20, true, false, heardByRegistry, heardBy);
    }

    /** The same, for a minute in which it was answered and its journal grew by so many bytes. Witnesses store those only if they were at factor 1. */
    public void putBackRunning(long bytes, boolean atFactorOne, boolean heardByRegistry, SimNode... heardBy) {
        leaveTraces(bytes, atFactorOne, true, heardByRegistry, heardBy);
    }

    /** The same, for an idle moment in which it sent so many heartbeats, and only the registry heard it. */
    public void putBackRunningBy(int heartbeats) {
        world.note(this, "is put back with its memory");
        NodeRequest.Heartbeat last = Objects.requireNonNull(lastHeartbeat);
        long seenPosition = last.registryPosition();
        for (int lost = 1; lost <= heartbeats; lost++) {
            var pulse = (RegistryReply.Pulse) tellRegistry(last.disk(), last.sequence() + lost, seenPosition);
            seenPosition = pulse.registryPosition();
        }
        cluster.excuses().diskRestored(id);
        cluster.excuses().diskLost(id);
    }

    /** Gives the registry a heartbeat that this process has not sent, and that is otherwise like its last. */
    private RegistryReply tellRegistry(DiskWatermark disk, long beat, long seenPosition) {
        NodeRequest.Heartbeat last = Objects.requireNonNull(lastHeartbeat);
        return cluster.registry()
                .ask(new NodeRequest.Heartbeat(
                        disk,
                        beat,
                        last.shunned(),
                        false,
                        last.compared(),
                        last.health(),
                        last.viewVersion(),
                        seenPosition,
                        last.usedBytes(),
                        last.freeBytes(),
                        last.traffic(),
                        last.activity(),
                        last.panelVersion(),
                        List.of()));
    }

    private void leaveTraces(
            long bytes, boolean atFactorOne, boolean wasAnswered, boolean heardByRegistry, SimNode... heardBy) {
        world.note(this, "is put back with its memory");
        NodeRequest.Heartbeat last = Objects.requireNonNull(lastHeartbeat);
        long beat = last.sequence() + 120;
        DiskWatermark disk =
                new DiskWatermark(id, last.disk().boot(), last.disk().position() + bytes);
        if (heardByRegistry) {
            tellRegistry(disk, beat, last.registryPosition() + (wasAnswered ? 1 : 0));
        }
        for (SimNode peer : heardBy) {
            Sender sender = senderAt(disk, beat, wasAnswered ? LOST_ROUND : 0);
            WireWriter frame = new WireWriter();
            if (atFactorOne) {
                PeerFrame.add(new PeerMessage.Attest(last.panelVersion(), 0, WitnessStatement.of(disk, 0, 0)), frame);
            }
            Objects.requireNonNull(peer.life)
                    .receive(this, PeerFrame.finish(sender, frame).copy());
        }
        cluster.excuses().diskRestored(id);
        cluster.excuses().diskLost(id);
    }

    /** Delivers a statement of this process to a witness, as if its machine had been suspended and still took that one to answer. */
    public void attestLate(SimNode witness, byte[] events) {
        NodeRequest.Heartbeat last = Objects.requireNonNull(lastHeartbeat);
        WireWriter frame = new WireWriter();
        var statement = new WitnessStatement(last.disk(), 0, Integer.MAX_VALUE, events);
        PeerFrame.add(new PeerMessage.Attest(last.panelVersion(), 0, statement), frame);
        Objects.requireNonNull(witness.life)
                .receive(
                        this,
                        PeerFrame.finish(senderAt(last.disk(), last.sequence(), 0), frame)
                                .copy());
    }

    private Sender senderAt(DiskWatermark disk, long beat, long round) {
        return new Sender(
                id,
                disk.boot(),
                disk.position(),
                0,
                1,
                Fitness.FIT,
                false,
                0,
                false,
                true,
                Connectivity.UNKNOWN,
                beat,
                round,
                Heard.NOTHING);
    }

    /** Cuts the power, and leaves a directory that has heard of no later cluster version than that. */
    public void crashKnowingVersion(int version) {
        var storage = Objects.requireNonNull(life).storage;
        var identity = Objects.requireNonNull(storage.identity());
        storage.save(identity.booted(
                Objects.requireNonNull(identity.cluster()), id, identity.boot(), identity.clockMillis(), version));
        crash();
    }

    /** Whether the running process holds events of a node that it witnesses. */
    public boolean holdsOthersEvents() {
        return life != null && !life.storage.heldEvents().isEmpty();
    }

    /** Cuts the power, and takes from the disk all that it knows of other nodes' journals. */
    public void forgetWhatItWitnessed() {
        crash();
        world.note(this, "forgets what it witnessed");
        cluster.vouching().witnessFileLost(id);
        if (disk.files().list().contains("witnessed")) {
            disk.files().delete("witnessed");
        }
    }

    /** Copies what the disk knows of other nodes' journals. Returns what cuts the power and puts that back, as an old disk would. */
    public Runnable snapshotWhatItWitnessed() {
        byte[] witnessed = disk.files().read("witnessed", Integer.MAX_VALUE);
        return () -> {
            crash();
            world.note(this, "gets back what it had witnessed earlier");
            cluster.excuses().diskRestored(id);
            disk.sealJournal();
            disk.files().replace("witnessed", witnessed);
        };
    }

    /** Its later starts have that {@code --wipe-within}. */
    public void wipeWithin(Duration time) {
        wipeWithinMillis = time.toMillis();
    }

    /** Its later starts are without {@code --replace-lost-disk}. */
    public void useDefaultOptions() {
        replacesLostDisk = false;
    }

    /** Cuts the power, and puts an empty disk in. */
    public void wipeDisk() {
        crash();
        world.note(this, "gets an empty disk");
        cluster.excuses().diskLost(id);
        if (directory != null) {
            cluster.excuses().directoryWiped(directory);
        }
        disk.replaceWith(new MemoryDisk());
    }

    /**
     * Cuts the power, and leaves an empty directory where the disk was, with the server's default options.
     *
     * @return cuts the power again, and mounts the disk, which nothing has harmed
     */
    public Runnable unmount() {
        crash();
        world.note(this, "has its volume unmounted");
        Backup volume = disk.backUp();
        useDefaultOptions();
        disk.replaceWith(new MemoryDisk());
        return () -> {
            crash();
            world.note(this, "has its volume mounted");
            disk.replaceWith(volume.image);
        };
    }

    /** Cuts the power, and flips a bit somewhere in that part of the disk, or in a file if that part is empty. */
    public void flipBit(SimDisk.Part part) {
        crash();
        world.note(this, "has a bit flipped in its " + part);
        cluster.excuses().harm(this, true, () -> {
            if (!disk.flipBit(part)) {
                disk.flipBit(SimDisk.Part.FILE);
            }
        });
    }

    /** As {@link #flipBit}, for several at once: after one that is fatal, the disk could not be examined for the next. */
    public void flipBits(List<SimDisk.Part> parts) {
        crash();
        world.note(this, "has bits flipped in its " + parts);
        cluster.excuses().harm(this, true, () -> parts.forEach(disk::flipBit));
    }

    /** Whether all that its disk claims to hold of the stream can be read there. */
    public boolean canReadAllOf(SimStream stream) {
        Autopsy copy = disk.autopsy();
        long floor = copy.floor(stream.name());
        return floor + copy.ids(stream.name(), floor, Long.MAX_VALUE).size() == copy.end(stream.name());
    }

    public boolean canRead(SimStream stream, long position) {
        return !disk.autopsy().ids(stream.name(), position, position + 1).isEmpty();
    }

    /** Flips a bit in the sealed history while the node runs on, none the wiser. */
    public void rotHistory() {
        world.note(this, "has a bit rot in its history");
        cluster.excuses().harm(this, true, () -> disk.flipBit(SimDisk.Part.HISTORY));
    }

    /** Whether its storage has written any history to a file, which is where {@link #rotHistory} strikes. */
    public boolean hasHistoryToRot() {
        return disk.hasHistory();
    }

    /** Whether its disk, under its present id, may lack something that it confirmed. */
    public boolean isHarmed() {
        return cluster.excuses().isHarmed(id);
    }

    /** The operator declares this node's id gone for good, whether or not it still runs. */
    public void retire() {
        cluster.excuses().diskLost(id);
        cluster.registry().administer(new AdminRequest.Retire(name, true, true));
    }

    /** As {@link #retire}, but the operator has the disk, and wants the streams that need it kept for a recovery. */
    public void retireKeepingDisk() {
        RegistryReply reply = askToRetire(true);
        for (int tries = 0; tries < 100 && reply instanceof RegistryReply.Unavailable; tries++) {
            cluster.runFor(Duration.ofMillis(250));
            reply = askToRetire(true);
        }
        if (!(reply instanceof RegistryReply.Done)) {
            throw new Violation("progress", this + " cannot be retired by force: " + reply);
        }
    }

    /** One attempt of {@code node retire}, which accepts no loss of data. */
    public RegistryReply askToRetire(boolean force) {
        cluster.excuses().diskLost(id);
        return cluster.registry().administer(new AdminRequest.Retire(name, force));
    }

    /** What its ports would be told of a request that they read now. */
    public CompletableFuture<Boolean> hasJustStoodStill() {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        requireNonNull(life).node.askIfStoodStillSince(clock.nanoTime(), answer::complete);
        return answer;
    }

    void catchUpWithout(RegistryReply.MissedLeaders missed) {
        if (isServing()) {
            requireNonNull(life).node.catchUpWithout(missed);
        }
    }

    /** The node's counters and gauges in its present life. */
    public Map<String, Long> stats() {
        return life == null ? Map.of() : life.node.stats().snapshot();
    }

    @Override
    public String toString() {
        return name.equals("n" + id) || id == 0 ? name : name + "=" + id;
    }

    @Nullable
    Life life() {
        return life;
    }

    /** A machine with power refuses connections that nothing accepts; one without is silent. */
    boolean isPowered() {
        return powered;
    }

    /** No disk had heard of its id when the registry was lost, so the new one gives that out again. */
    void forgetId() {
        id = 0;
    }

    void wasGivenId(int given) {
        id = Math.max(id, given);
    }

    /** What its present disk has set aside, oldest first. */
    public List<OldDisk> oldDisks() {
        return disk.setAside().stream().map(old -> new OldDisk(old, hardware)).toList();
    }

    void exited(Life exiting, String how) {
        if (exiting.equals(life)) {
            world.note(this, "exits: " + how);
            endLife();
            boolean secondDisk = how.contains("--force") && cluster.excuses().hasLostASecondDisk(id);
            if (replacesLostDisk && (secondDisk || (how.contains("that one is needed") && isHarmed()))) {
                // The registry is right to refuse this start, and the operator does what the refusal says.
                retire();
            }
            world.after(RESTART_DELAY, () -> {
                if (wanted) {
                    start();
                }
            });
        }
    }

    private void endLife() {
        if (life != null) {
            cluster.count(stats());
            cluster.timeFaults().processEnded(this);
            life.end();
            disk.processEnded();
            life = null;
        }
    }
}
