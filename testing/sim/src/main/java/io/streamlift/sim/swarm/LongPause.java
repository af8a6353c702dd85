package io.streamlift.sim.swarm;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;

/**
 * Pauses a node for longer than ids are remembered, with appends in its sockets and at every stage inside it. Their
 * writers store them through other nodes meanwhile, so the node must not store them again when it wakes.
 */
final class LongPause {
    private static final int APPENDS = 12;
    private static final int SPREAD_MICROS = 8_000;

    private LongPause() {}

    static void play(SimulatedCluster cluster, Dice dice) {
        List<SimStream> replicated = cluster.streams().stream()
                .filter(stream -> stream.record().factor() >= 3 && !stream.isLost() && !stream.isDeleted())
                .toList();
        if (replicated.isEmpty()) {
            return;
        }
        SimStream stream = dice.pick(replicated);
        SimNode sleeper = cluster.node(dice.pick(stream.quorum()));
        cluster.world().note("seed", "a long pause of " + sleeper);
        // Its peers' old frames would look like slow clocks, for which it remembers ids for longer.
        if (dice.chance(0.6)) {
            cluster.isolate(sleeper.name());
        }
        cluster.world().afterNanos(1_000L * dice.between(0, SPREAD_MICROS), sleeper::pause);
        for (int i = 0; i < APPENDS; i++) {
            Append append = stream.prepare(Request.ANY_POSITION, "paused " + i);
            boolean insist = dice.chance(0.7);
            cluster.world().afterNanos(1_000L * dice.between(0, SPREAD_MICROS), () -> {
                sleeper.door().append(stream, append, insist);
                cluster.world()
                        .after(Duration.ofSeconds(1), () -> cluster.client().append(stream, append, _ -> {}));
            });
        }
        cluster.runFor(Duration.ofMillis(Limits.ID_MEMORY_MILLIS).plusSeconds(dice.between(5, 60)));
        cluster.network().heal();
        // With the leader gone, the sleeper can win the election that its old requests start.
        if (dice.chance(0.7)) {
            stream.quorum().stream()
                    .map(cluster::node)
                    .filter(node -> !node.equals(sleeper))
                    .findFirst()
                    .ifPresent(SimNode::kill);
            cluster.runFor(Duration.ofSeconds(3));
        }
        sleeper.resume();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.healAndVerify();
    }
}
