package io.streamlift.sim.swarm;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Has the registry's answer about a quiet stream reach a node whose leader has resigned, and whose full cache has evicted
 * and loaded the replica meanwhile. In a storm the streams are too busy to be evicted within one question.
 */
final class LateAnswers {
    private static final int ROUNDS = 3;

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final Dice dice;

    LateAnswers(SimulatedCluster cluster, Operator operator, Dice dice) {
        this.cluster = cluster;
        this.operator = operator;
        this.dice = dice;
    }

    void play() {
        for (int round = 0; round < ROUNDS; round++) {
            List<SimStream> replicated = cluster.streams().stream()
                    .filter(stream -> stream.record().factor() >= 3 && !stream.isLost() && !stream.isDeleted())
                    .toList();
            if (replicated.isEmpty()) {
                return;
            }
            cluster.runFor(Simulation.TIME_TO_SEAL);
            playOn(dice.pick(replicated));
            cluster.healAndVerify();
        }
    }

    private void playOn(SimStream stream) {
        List<SimNode> members = stream.quorum().stream().map(cluster::node).toList();
        SimNode asker = members.stream()
                .filter(member -> stream.inspectOn(member.name()).leading())
                .findFirst()
                .orElse(members.getFirst());
        List<SimNode> others = dice.some(
                members.size(),
                members.stream().filter(member -> !member.equals(asker)).toList());
        cluster.world().note("seed", "late answers to " + asker + " about " + stream);
        cluster.count("late_answer_drills");
        // A replica with tails is never evicted.
        stream.closeTails();

        Wire registry = dice.chance(0.7)
                ? asker.endpoint().to(cluster.registry().endpoint())
                : cluster.registry().endpoint().to(asker.endpoint());
        registry.cut(Wire.Cut.HOLDS);
        at(2_000, 3_000, registry::mend);
        involveTheRegistry(stream);

        List<Wire> links = others.stream()
                .map(SimNode::endpoint)
                .flatMap(peer -> Stream.of(asker.endpoint().to(peer), peer.to(asker.endpoint())))
                .toList();
        at(10, 40, () -> {
            links.forEach(link -> link.cut(Wire.Cut.HOLDS));
            asker.door().readLast(stream, false);
        });
        at(1_100, 1_500, () -> truncate(stream, Request.ANY_POSITION));
        at(1_300, 1_900, () -> links.forEach(Wire::mend));
        // With the others a bare majority, every one of their disks counts.
        List<SimNode> away = others.subList(0, (members.size() - 1) / 2);
        at(1_500, 2_200, () -> away.forEach(SimNode::stop));
        for (int appends = dice.between(1, 3); appends > 0; appends--) {
            at(1_800, 2_600, () -> {
                var _ = stream.append("beside a late answer");
            });
        }
        cluster.runFor(Simulation.TIME_TO_SEAL);

        others.getLast().stop();
        cluster.runFor(Duration.ofSeconds(3));
        away.forEach(SimNode::start);
        cluster.runFor(Duration.ofSeconds(3));
        var _ = stream.tryReadAll();
    }

    private void involveTheRegistry(SimStream stream) {
        if (dice.chance(0.2)) {
            operator.moveSomewhere(stream);
        }
        truncate(stream, dice.chance(0.7) ? stream.history().knownEnd() : Request.ANY_POSITION);
    }

    private void truncate(SimStream stream, long expected) {
        long first = Math.min(
                stream.record().retention().firstPosition() + 1,
                stream.history().knownEnd());
        var _ = stream.retain(expected, new RetentionChange(first, null, false));
    }

    private void at(int fromMillis, int toMillis, Runnable action) {
        cluster.world().after(Duration.ofMillis(dice.between(fromMillis, toMillis)), action);
    }
}
