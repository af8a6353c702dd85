package io.streamlift.faults.nemesis;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.faults.load.Extensions;
import io.streamlift.faults.load.Load;
import io.streamlift.faults.load.Operator;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Deals episodes from a shuffled deck, and shuffles it again only when it is empty. The seed fixes their order,
 * victims and lengths; what the cluster is doing at that moment is left to chance.
 */
public final class Nemesis {
    /** Short, so that an outage can outlast it and start repairs. */
    static final long GRACE_MILLIS = 15_000;

    private static final Duration TESTIMONY_PATIENCE = Duration.ofSeconds(20);

    private final Stage stage;
    private final LocalCluster cluster;
    private final Recorder recorder;
    private final Salvage salvage;
    private final DiskFaults disks;
    private final Restarts restarts;
    private final Maintenance maintenance;
    private final Map<String, Integer> ids = new TreeMap<>();

    /** It takes the copies that will come back as old disks, pausing each process to do so. */
    public Nemesis(LocalCluster cluster, Operator operator, Load load, Recorder recorder, long seed)
            throws InterruptedException, IOException {
        this.stage = new Stage(cluster, operator, load, recorder, seed);
        this.cluster = cluster;
        this.recorder = recorder;
        this.salvage = new Salvage(stage);
        this.disks = new DiskFaults(stage, salvage);
        this.restarts = new Restarts(stage, disks);
        this.maintenance = new Maintenance(stage, disks, salvage);
        operator.ask(new AdminRequest.SetGracePeriod(GRACE_MILLIS), RegistryReply.Done.class);
        checkIdentities();
    }

    /**
     * Plays every episode once, and goes on until the time is up. Stops early if the cluster does not recover.
     *
     * @param extensions if given, one of the {@link Ambushes} comes before the first episode and every fourth after it
     */
    public void run(List<Episode> episodes, Duration duration, SplittableRandom random, @Nullable Extensions extensions)
            throws InterruptedException, IOException {
        long until = recorder.now() + duration.toMillis() * 1000;
        Ambushes ambushes = extensions == null ? null : new Ambushes(stage, extensions);
        Deque<Episode> deck = new ArrayDeque<>();
        for (int played = 0; played < episodes.size() || recorder.now() < until; played++) {
            if (ambushes != null && played % 4 == 0) {
                ambushes.playNext();
                if (!recovers()) {
                    return;
                }
            }
            if (deck.isEmpty()) {
                deck.addAll(Stage.some(episodes, episodes.size(), random));
            }
            Thread.sleep(random.nextInt(1_000, 3_000));
            Episode episode = deck.remove();
            recorder.announce("episode", episode.name());
            play(episode, random.split());
            if (!recovers()) {
                return;
            }
        }
        stage.load.survey().lostStreams();
    }

    /** No process may have exited since the last episode. */
    public void checkSurvivors() {
        cluster.processes().forEach(stage::expectDown);
    }

    private boolean recovers() throws InterruptedException, IOException {
        if (!stage.heal(disks::retireIfRefused)) {
            return false;
        }
        vouchIfTestimonyIsLost();
        if (!stage.operator.awaitHealth()) {
            return false;
        }
        checkIdentities();
        salvage.recoverLostStreams();
        recorder.add(new Entry.Downtime(recorder.now(), false));
        return true;
    }

    /** Only a disk that this episode has retired can have taken testimony with it. Any other wait must end by itself. */
    private void vouchIfTestimonyIsLost() throws InterruptedException, IOException {
        Operator.Condition noneAwaitsTestimony = () -> stage.operator.shows(status -> status.nodes().stream()
                .noneMatch(node -> node.info().state() == NodeInfo.State.UP && node.lacksWitnesses()));
        if (stage.operator.nodes().stream()
                        .anyMatch(node -> node.state() == NodeInfo.State.RETIRED && ids.containsValue(node.id()))
                && !Operator.within(TESTIMONY_PATIENCE, noneAwaitsTestimony)) {
            stage.vouch();
        }
    }

    private void play(Episode episode, SplittableRandom random) throws InterruptedException, IOException {
        LocalProcess node = Stage.one(cluster.nodes(), random);
        LocalProcess member = Stage.one(cluster.registry(), random);
        int millis = random.nextInt(3) == 0 ? random.nextInt(100, 2_500) : random.nextInt(5_500, 9_000);
        switch (episode) {
            case CALM -> stage.span(true, 10_000, () -> {});
            case KILL_NODE -> stage.span(false, millis, () -> stage.kill(List.of(node)));
            case STOP_NODE -> stage.span(false, millis, () -> stage.stop(node));
            case PAUSE_NODE -> stage.span(false, millis, () -> stage.pause(node));
            case PARTITION_NODE -> stage.span(false, millis, () -> stage.partition(node));
            case ONE_WAY_LINKS -> stage.span(false, millis, () -> cutOneWay(node, random));
            case SPLIT -> hold(millis, () -> split(random));
            case CUT_FROM_REGISTRY -> stage.span(false, millis, () -> cutFromRegistry(node, random));
            case SLOW_DISK -> hold(millis, () -> slowDisk(node, random));
            case KILL_REGISTRY_LEADER -> stage.span(false, millis, () -> stage.kill(List.of(stage.registryLeader())));
            case PAUSE_REGISTRY_LEADER -> stage.span(false, millis, () -> stage.pause(stage.registryLeader()));
            case KILL_REGISTRY -> stage.span(false, millis, () -> stage.kill(cluster.registry()));
            case KILL_QUORUM -> {
                List<LocalProcess> quorum = stage.busyQuorum();
                hold(millis / 3, () -> stage.kill(quorum));
            }
            case KILL_EVERYTHING -> hold(millis / 3, () -> stage.cutPower(cluster.processes()));
            case LONG_OUTAGE -> longOutage(random);
            case STORM -> storm(random);
            case EMPTY_DISK -> disks.empty(node);
            case OLD_DISK -> disks.old(node);
            case SLIGHTLY_OLD_DISK -> disks.slightlyOld(random);
            case FULL_DISK -> disks.full(node);
            case FLIPPED_BITS -> disks.flipBits(node, random);
            case EMPTY_REGISTRY_DISK -> disks.harmMember(member, false, random);
            case OLD_REGISTRY_DISK -> disks.harmMember(member, true, random);
            case FLIPPED_REGISTRY_BITS -> disks.flipBits(member, random);
            case CLOCK_STEPS -> new ClockFaults(stage).step(node, random);
            case WRONG_CLOCK_AT_BOOT -> new ClockFaults(stage).bootWrong(node, random);
            case ROLLING_RESTART -> restarts.rolling(millis, random);
            case RESTART_AFTER_CRASH -> restarts.afterFault(true, random);
            case RESTART_AFTER_OUTAGE -> restarts.afterFault(false, random);
            case REPLACE_DISK -> restarts.replaceDisk(random);
            case FAULT_WHEN_PROVEN -> restarts.faultWhenProven(random);
            case FAULT_WHEN_HEALTHY -> restarts.faultWhenHealthy(random);
            case ROLLING_REGISTRY_RESTART -> restarts.rollingRegistry(random);
            case WAITING_STREAMS -> maintenance.listWaiting(random);
            case UPGRADE -> maintenance.upgrade(false, node);
            case CANCELLED_UPGRADE -> maintenance.upgrade(true, node);
            case ADD_AND_DRAIN -> maintenance.addAndDrain();
            case RETIRE_DEAD_NODE -> maintenance.retireDead(node);
            case SWAP_REGISTRY_MEMBERS -> maintenance.swapMembers(random);
            case BACKUP -> new Backups(stage).whileANodeFails(node, random);
            case UNMOUNTED_VOLUME -> disks.unmounted(random);
        }
    }

    private static void hold(int millis, Runnable fault) throws InterruptedException {
        fault.run();
        Thread.sleep(millis);
    }

    private void longOutage(SplittableRandom random) throws InterruptedException, IOException {
        List<LocalProcess> two = Stage.some(cluster.nodes(), 2, random);
        stage.span(false, random.nextInt(11_000, 18_000), () -> stage.kill(List.of(two.getFirst())));
        stage.kill(List.of(two.getLast()));
        hold(8_000, () -> stage.launch(two.getLast()));
    }

    private void storm(SplittableRandom random) throws InterruptedException {
        for (int blows = random.nextInt(8, 16); blows > 0; blows--) {
            LocalProcess node = Stage.one(cluster.nodes(), random);
            LocalProcess any = Stage.one(cluster.processes(), random);
            switch (random.nextInt(11)) {
                case 0, 1 -> {
                    stage.kill(List.of(any));
                    stage.launch(any);
                }
                case 2 -> stage.kill(List.of(any));
                case 3 -> stage.pause(any);
                case 4 -> stage.partition(node);
                case 5 -> cutOneWay(node, random);
                case 6 -> cutFromRegistry(node, random);
                case 7 -> slowDisk(node, random);
                case 8 -> stage.stop(any);
                default -> {
                    stage.say("mend the network and the disks, and resume the paused");
                    cluster.faults().healAll();
                    cluster.processes().stream().filter(LocalProcess::isPaused).forEach(LocalProcess::resume);
                }
            }
            Thread.sleep(random.nextInt(2_000));
        }
    }

    private void cutOneWay(LocalProcess node, SplittableRandom random) {
        List<LocalProcess> others =
                cluster.nodes().stream().filter(other -> !other.equals(node)).toList();
        List<LocalProcess> peers = Stage.some(others, 1 + random.nextInt(others.size()), random);
        boolean outward = random.nextBoolean();
        stage.say("lose what " + (outward ? node + " sends to " + peers : peers + " send to " + node));
        peers.forEach(peer -> stage.cutOneWay(outward ? node : peer, outward ? peer : node));
    }

    private void split(SplittableRandom random) {
        List<LocalProcess> side = Stage.some(cluster.nodes(), cluster.nodes().size() / 2, random);
        stage.say("split " + side + " from the other nodes");
        for (LocalProcess other : cluster.nodes()) {
            if (!side.contains(other)) {
                side.forEach(node -> stage.cutOneWay(node, other));
                side.forEach(node -> stage.cutOneWay(other, node));
            }
        }
    }

    private void cutFromRegistry(LocalProcess node, SplittableRandom random) {
        if (random.nextBoolean()) {
            stage.say("cut " + node + " from the registry");
            cluster.faults().cutFromRegistry(node);
        } else {
            stage.say("lose the registry's replies to " + node);
            cluster.faults().cutRegistryReplies(node);
        }
    }

    private void slowDisk(LocalProcess node, SplittableRandom random) {
        double mibPerSecond = Stage.one(List.of(0.02, 0.1, 0.5), random);
        stage.say("slow the disk of " + node + " to " + mibPerSecond + " MiB/s");
        stage.noteHindered(List.of(node));
        cluster.faults().slowDisk(node, mibPerSecond);
    }

    /** A node has a new id exactly if its disk was emptied or is plainly old. For lesser harm, either is right. */
    private void checkIdentities() throws InterruptedException {
        for (LocalProcess node : cluster.nodes()) {
            int id = stage.operator.idOf(node.name());
            int before = ids.getOrDefault(node.name(), id);
            ids.put(node.name(), id);
            if (disks.mustBeRetired(before)) {
                recorder.expect(Promise.P5, id != before, node + " gave up id " + before + " with its disk");
            } else if (!disks.mayBeRetired(before)) {
                recorder.expect(Promise.PROCESSES, id == before, node + " kept id " + before + "; it has " + id);
            }
        }
    }
}
