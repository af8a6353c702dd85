package io.streamlift.sim.swarm;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.cluster.Wiping;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One seed, start to finish: build a cluster, then for each storm let it rage, heal it and require full recovery. */
public final class Simulation {
    /**
     * How a seed went.
     *
     * @param failure the broken promise, or the exception that escaped from the code under test; null if it passed
     * @param counters how often each counted branch was taken, over all nodes and all their lives
     */
    public record Result(
            long seed,
            @Nullable Throwable failure,
            Duration simulated,
            long steps,
            long fingerprint,
            Map<String, Long> counters) {}

    private static final double SHARE_WITH_A_DRILL = 0.05;

    private static final double SHARE_WITH_A_LONG_PAUSE = 0.05;
    private static final double SHARE_WITH_FULL_DISKS = 0.1;
    private static final double SHARE_WITH_SLOW_FLUSHES = 0.4;
    private static final double SHARE_WITH_A_LASTING_CUT = 0.15;
    private static final Duration TIME_TO_FIND_A_RELAY = Duration.ofSeconds(65);
    private static final int TINY_JOURNAL_EVENT_BYTES = 1_000;

    /** Until a quiet stream is sealed, and the store has written it to a file. */
    static final Duration TIME_TO_SEAL = Duration.ofSeconds(15);

    private Simulation() {}

    public static Result run(long seed, Trace trace) {
        World world = new World(seed, trace);
        SimulatedCluster cluster = new SimulatedCluster(world);
        Throwable failure = null;
        try {
            play(cluster, world.forkDice(), seed);
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            world.note("checker", "FAILED " + e);
            failure = e;
        }
        Duration simulated = Duration.ofNanos(world.nowNanos());
        return new Result(seed, failure, simulated, world.steps(), world.fingerprint(), cluster.counters());
    }

    private static void play(SimulatedCluster cluster, Dice dice, long seed) {
        Dice ownDice = new Dice(Long.reverse(seed));
        Hardships hardships = Hardships.draw(ownDice);
        Mix mix = Mix.draw(dice, hardships);
        cluster.world().note("seed", mix.toString());
        if (hardships.fullCaches()) {
            cluster.keepCachesFull();
        }
        if (seed % 2 == 0) {
            cluster.relayRegistryTraffic();
        }
        if (seed % 3 == 1) {
            cluster.countAsManyIds(2 << (seed % 7));
        }
        if (seed % 5 == 3) {
            cluster.shortenIdPrints(4 + (int) (seed % 7));
        }
        for (int i = 1; i <= mix.nodes(); i++) {
            cluster.addNode("n" + i, drawHardware(mix, dice));
        }
        cluster.startAll();
        for (int i = 0; i < mix.clients(); i++) {
            cluster.addClient();
        }
        Operator operator = new Operator(cluster, mix);
        Load load = new Load(cluster, mix);
        Nemesis nemesis = new Nemesis(cluster, mix, load);
        Deleter deleter = new Deleter(cluster, mix, load, seed);
        Eraser eraser = new Eraser(cluster, mix, load, seed);
        Indexer indexer = new Indexer(cluster, mix, seed);
        MaintenanceWindows windows = new MaintenanceWindows(cluster, mix, seed);
        shareOpenMovesInSomeSeeds(cluster, seed);
        Maintenance maintenance = new Maintenance(cluster, mix, load, operator.spare());
        Vouches vouches = new Vouches(cluster, mix, load, seed);
        RegistryLoss registryLoss = new RegistryLoss(cluster, mix, load, indexer, seed);
        SlowMachines slowMachines = new SlowMachines(cluster, mix, seed);
        load.preload();
        Runnable rageAndHeal = () -> {
            slowMachines.beforeStorm();
            cluster.registry().answerLate(hardships.lateShare());
            operator.beginStorm();
            load.beginStorm();
            deleter.beginStorm();
            eraser.beginStorm();
            indexer.beginStorm();
            windows.beginStorm();
            nemesis.beginStorm();
            vouches.beginStorm();
            registryLoss.beginStorm();
            cluster.runFor(mix.storm());
            cluster.nodes().forEach(node -> node.disk().unfill());
            nemesis.endStorm();
            load.endStorm();
            deleter.endStorm();
            eraser.endStorm();
            indexer.endStorm();
            maintenance.sometimes();
            operator.endStorm();
            cluster.healAndVerify();
        };
        for (int storm = 1; storm <= mix.storms(); storm++) {
            if (hardships.needsSealedStreams()) {
                cluster.runFor(TIME_TO_SEAL);
            }
            indexer.prepareStorm();
            cluster.world().note("seed", "storm " + storm);
            rageAndHeal.run();
            deleter.restSometimes();
            eraser.wipeSometimes();
            // A recovery is left for the next storm to disturb, if there is one.
            if (operator.recoverSome() && storm == mix.storms()) {
                cluster.healAndVerify();
            }
        }
        Wiping.requireEnded(cluster);
        indexer.finish();
        SimNode rotting = nemesis.rotting();
        if (rotting != null) {
            new RotAfterMoves(cluster, operator, ownDice).play(rotting);
        }
        if (hardships.fullCaches() && hardships.lateShare() > 0) {
            new LateAnswers(cluster, operator, ownDice).play();
        }
        vouches.drillSometimes();
        vouches.vouchFalselySometimes();
        if (drillSometimes(cluster, mix, dice)) {
            return;
        }
        if (!hardships.rot() && countTakingStreams(cluster) >= 3) {
            slowMachines.drillSometimes();
        }
        if (dice.chance(SHARE_WITH_A_LONG_PAUSE)) {
            LongPause.play(cluster, dice);
        }
        if (dice.chance(SHARE_WITH_FULL_DISKS) && !hardships.rot()) {
            fillADiskDuring(mix.storm(), cluster, dice);
            rageAndHeal.run();
            if (canReplicateLargeAppends(cluster, mix)) {
                new FullDisk(cluster, dice).play();
            }
        }
        if (dice.chance(SHARE_WITH_A_LASTING_CUT) && !hardships.rot() && cutTwoMembersApart(cluster, dice)) {
            rageAndHeal.run();
        }
        if (dice.chance(SHARE_WITH_SLOW_FLUSHES) && !hardships.rot() && canReplicateLargeAppends(cluster, mix)) {
            SlowFlushes.play(cluster, dice);
        }
        boolean brokeOff = vouches.breakOffACatchUpSometimes(operator);
        if (!brokeOff && !hardships.rot() && slowMachines.staySlowSometimes()) {
            rageAndHeal.run();
        }
    }

    private static boolean canReplicateLargeAppends(SimulatedCluster cluster, Mix mix) {
        return !mix.tinyMemory() && mix.maxEventBytes() > TINY_JOURNAL_EVENT_BYTES && countTakingStreams(cluster) >= 3;
    }

    /** Waits until their frames are relayed. Returns false if no stream could serve meanwhile. */
    private static boolean cutTwoMembersApart(SimulatedCluster cluster, Dice dice) {
        List<SimStream> replicated = cluster.streams().stream()
                .filter(stream -> stream.record().factor() >= 3 && !stream.needsRecovery())
                .toList();
        if (replicated.isEmpty()) {
            return false;
        }
        SimStream stream = dice.pick(replicated);
        SimNode first = cluster.node(stream.quorum().get(0));
        SimNode second = cluster.node(stream.quorum().get(1));
        cluster.world().note("seed", first + " and " + second + " are cut apart for long");
        cluster.cut(first.endpoint(), second.endpoint());
        var _ = stream.append("across the cut");
        cluster.runFor(TIME_TO_FIND_A_RELAY);
        return true;
    }

    /** The disk has room again when the storm is over. */
    private static void fillADiskDuring(Duration storm, SimulatedCluster cluster, Dice dice) {
        SimNode node = dice.pick(cluster.nodes());
        cluster.world().after(storm.multipliedBy(dice.between(0, 9)).dividedBy(10), () -> {
            cluster.world().note(node, "has its disk filled");
            cluster.count("disks_filled");
            node.disk().fill();
        });
    }

    private static long countTakingStreams(SimulatedCluster cluster) {
        return cluster.registry().status().nodes().stream()
                .filter(node -> node.info().state() == NodeInfo.State.UP && !node.draining())
                .count();
    }

    /** It comes last, because its many streams would slow the storms down. The nodes need room for all its tails. */
    private static boolean drillSometimes(SimulatedCluster cluster, Mix mix, Dice dice) {
        ClusterView view = cluster.registry().view();
        List<SimNode> homes = cluster.nodes().stream()
                .filter(node -> view.slots().stream().anyMatch(slot -> !slot.isEmpty() && slot.get(0) == node.id()))
                .toList();
        if (dice.chance(SHARE_WITH_A_DRILL) && homes.size() >= 3 && !mix.tinyMemory()) {
            HalfUpgraded.draw(dice).play(cluster, dice.pick(homes));
            return true;
        }
        return false;
    }

    static Hardware drawHardware(Mix mix, Dice dice) {
        String zone = "zone" + dice.between(1, mix.zones());
        int shards = dice.between(1, mix.maxShards());
        // However tiny, a node has room for a few of the largest appends that it will be sent.
        long memoryBytes = mix.tinyMemory()
                ? shards * Math.max(dice.spread(64 << 10, 512 << 10), 32L * mix.maxEventBytes())
                : Hardware.ordinary(zone, shards).memoryBytes();
        return new Hardware(
                zone,
                shards,
                memoryBytes,
                mix.maxEventBytes() <= TINY_JOURNAL_EVENT_BYTES && dice.chance(0.8),
                shards % 2 == 1);
    }

    /** The dice are not the world's, so that the other seeds run as they would without this. */
    private static void shareOpenMovesInSomeSeeds(SimulatedCluster cluster, long seed) {
        Dice own = new Dice(seed ^ 0x09E4_0000_0000L);
        if (own.chance(0.15)) {
            cluster.registry().shareOpenMoves(own.between(8, 64));
        }
    }
}
