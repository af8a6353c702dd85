package io.streamlift.sim.swarm;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a mix's faults strike, where and when. Faults at random moments on random nodes mostly hit nothing
 * that matters, so it also aims at the replicas of busy streams, lies in ambush for moves and elections, and sees to it
 * that requests are in flight when a fault begins and ends.
 */
final class Nemesis {
    private static final List<Fault> WAYS_TO_SILENCE =
            List.of(Fault.DESERTION, Fault.ISOLATION, Fault.KILL, Fault.PAUSE);

    private static final int MAX_ROTS_PER_STORM = 3;

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Load load;
    private final Dice dice;
    private final Saboteur saboteur;
    private boolean storming;
    private int ambushesLeft;
    private @Nullable DiskLoss pendingLoss;
    private boolean damageMayLinger;
    private @Nullable SimNode rotting;
    private int rotsLeft;

    Nemesis(SimulatedCluster cluster, Mix mix, Load load) {
        this.cluster = cluster;
        this.mix = mix;
        this.load = load;
        this.dice = cluster.world().forkDice();
        this.saboteur = new Saboteur(cluster, mix, this::inStorm);
        cluster.registry()
                .onChange((name, record) -> ambush(mix.moveAmbush(), name, record.nodes(), Duration.ofMillis(100)));
        if (mix.hardships().rot()) {
            cluster.registry().onChange((_, record) -> rotBeside(record));
        }
        if (mix.electionAmbush() > 0) {
            cluster.onSentTo(this::watchForElections);
        }
    }

    void beginStorm() {
        storming = true;
        ambushesLeft = 2 * mix.faultsPerStorm();
        for (int i = 0; i < mix.faultsPerStorm(); i++) {
            inStorm(mix.moment(dice), this::strike);
        }
        if (mix.hardships().rot()) {
            beginRot();
        } else if (!mix.diskLosses().isEmpty() && !damageMayLinger) {
            pendingLoss = dice.pick(mix.diskLosses());
            inStorm(mix.moment(dice), () -> {
                SimStream stream = load.pickStream();
                loseDisk(aimAt(stream), stream);
            });
        }
    }

    void endStorm() {
        storming = false;
    }

    /** The one node whose history rots, in a seed that has one. */
    @Nullable
    SimNode rotting() {
        return rotting;
    }

    private void beginRot() {
        if (rotting == null) {
            rotting = aimAt(load.pickStream());
        }
        rotsLeft = MAX_ROTS_PER_STORM;
        inStorm(dice.chance(0.5) ? Duration.ZERO : mix.moment(dice), this::rot);
    }

    /** Damage matters most on a copy that a plan or a promotion is about to rely on. So does a power cut after its mend. */
    private void rotBeside(StreamRecord record) {
        SimNode victim = rotting;
        if (victim != null && record.lists(victim.id()) && dice.chance(0.3)) {
            inStorm(dice.spread(Duration.ofMillis(1), mix.storm()), this::rot);
        }
    }

    private void rot() {
        SimNode victim = rotting;
        if (victim == null || rotsLeft == 0) {
            return;
        }
        rotsLeft--;
        cluster.count("rots");
        for (int flips = dice.between(1, 3); flips > 0; flips--) {
            victim.rotHistory();
        }
        if (dice.chance(0.3)) {
            inStorm(mix.moment(dice), () -> inflictForAWhile(Fault.POWER_CUT, victim, load.pickStream()));
        }
    }

    private void watchForElections(SimNode voter, StreamMessage message) {
        if (message.body() instanceof StreamMessage.Prepare(Ballot ballot)) {
            NodeList victim = NodeList.of(dice.chance(0.7) ? ballot.node() : voter.id());
            ambush(mix.electionAmbush(), message.stream(), victim, Duration.ofMillis(20));
        }
    }

    private void ambush(double chance, StreamName name, NodeList nodes, Duration within) {
        if (!storming || ambushesLeft == 0 || !dice.chance(chance)) {
            return;
        }
        ambushesLeft--;
        SimStream stream = cluster.stream(name);
        SimNode victim = oneOf(nodes);
        Runnable attack = pendingLoss != null && dice.chance(0.2)
                ? () -> loseDisk(victim, stream)
                : () -> inflictForAWhile(dice.pick(mix.faults()), victim, stream);
        inStorm(dice.spread(Duration.ofNanos(200_000), within), attack);
    }

    private void strike() {
        SimStream stream = load.pickStream();
        load.burst(stream);
        inStorm(blink(), () -> inflictForAWhile(dice.pick(mix.faults()), aimAt(stream), stream));
    }

    private void inflictForAWhile(Fault fault, SimNode victim, SimStream stream) {
        Runnable end = saboteur.inflict(fault, victim);
        load.burst(stream);
        Duration length = mix.faultLength(dice);
        inStorm(length.multipliedBy(9).dividedBy(10), () -> load.burst(stream));
        inStorm(length, () -> {
            end.run();
            load.burst(stream);
        });
    }

    /**
     * A lost disk matters most when a second replica has missed what it held, and the third is away once it is back.
     * Chance alone seldom arranges that, so half the time this does.
     */
    private void loseDisk(SimNode victim, SimStream stream) {
        DiskLoss loss = pendingLoss;
        if (loss == null) {
            return;
        }
        pendingLoss = null;
        damageMayLinger = loss == DiskLoss.BIT_FLIP;
        List<SimNode> others = stream.record().nodes().stream()
                .mapToObj(cluster::machineOf)
                .filter(node -> !node.equals(victim))
                .toList();
        List<SimNode> accomplices = dice.chance(0.5) ? dice.some(others.size(), others) : List.of();
        List<SimNode> behind = accomplices.subList(0, accomplices.size() / 2);
        List<SimNode> away = accomplices.subList(behind.size(), accomplices.size());
        List<Runnable> returns = behind.stream()
                .map(node -> saboteur.inflict(dice.pick(WAYS_TO_SILENCE), node))
                .toList();
        Runnable harm = saboteur.prepare(loss, victim);
        load.burst(stream);
        inStorm(age(loss), () -> {
            harm.run();
            away.forEach(node -> inflictForAWhile(dice.pick(WAYS_TO_SILENCE), node, stream));
            inStorm(blink(), () -> returns.forEach(Runnable::run));
            inStorm(dice.chance(0.5) ? blink() : mix.faultLength(dice), victim::start);
        });
    }

    private Duration age(DiskLoss loss) {
        return loss == DiskLoss.ROLLBACK
                ? dice.spread(Duration.ofMillis(500), mix.storm())
                : dice.spread(Duration.ofMillis(2), Duration.ofMillis(loss == DiskLoss.SHORT_ROLLBACK ? 500 : 2_000));
    }

    /** The stream's preferred leader, another of its nodes, or any node at all. */
    private SimNode aimAt(SimStream stream) {
        StreamRecord record = stream.record();
        if (!record.exists() || dice.chance(0.3)) {
            return dice.pick(cluster.nodes());
        }
        return dice.chance(0.3) ? cluster.machineOf(record.quorum().get(0)) : oneOf(record.nodes());
    }

    private SimNode oneOf(NodeList nodes) {
        return cluster.machineOf(nodes.get(dice.between(0, nodes.size() - 1)));
    }

    /** About as long as an append takes. */
    private Duration blink() {
        return dice.spread(Duration.ofNanos(300_000), Duration.ofMillis(10));
    }

    private void inStorm(Duration delay, Runnable action) {
        int heals = cluster.heals();
        cluster.world().after(delay, () -> {
            if (storming && cluster.heals() == heals) {
                action.run();
            }
        });
    }
}
