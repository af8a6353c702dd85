package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.sim.cluster.CopyHolder;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bits flip anywhere on the only disk of some streams. A recovery keeps every acknowledged event, or asks first. */
class DamagedSalvageTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsGivenUpUnasked(long seed) {
        Random random = new Random(seed);
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b");
        SimNode a = cluster.node("a");
        List<SimStream> streams = List.of(cluster.createStreamOn("a"), cluster.createStreamOn("a"));
        List<List<String>> written = List.of(new ArrayList<>(), new ArrayList<>());
        for (int i = 0; i < 24; i++) {
            int which = i < 2 ? i : random.nextInt(2);
            String text = i + "x".repeat(random.nextBoolean() ? 10 : random.nextInt(40_000));
            streams.get(which).appendAndAwaitAck(text);
            written.get(which).add(text);
            if (random.nextInt(12) == 0) {
                cluster.runFor(ofSeconds(30));
            }
        }
        a.crash();
        a.retire();
        SimDisk.Part[] parts = SimDisk.Part.values();
        a.flipBits(random.ints(random.nextInt(1, 8), 0, parts.length)
                .mapToObj(i -> parts[i])
                .toList());
        cluster.healAndVerify();

        for (int which = 0; which < streams.size(); which++) {
            SimStream stream = streams.get(which);
            List<String> events = written.get(which);
            OldDisk.Copy copy = stream.oldDisks().getFirst().copyOf(stream, 1);
            if (copy == null) {
                // Both manifests are damaged, and the command refuses the directory.
                continue;
            }
            RecoveryPlan<CopyHolder> plan = stream.planRecovery(List.of(copy));
            plan = random.nextBoolean() ? plan : plan.keepingPositions();
            assertThat(plan.isEndHidden() || plan.knownEnd() == events.size()).isTrue();
            assertThat(plan.isDamaged() || plan.end() - plan.firstPosition() == events.size())
                    .isTrue();

            stream.recover(plan, cluster.node("b"));

            assertThat(stream.readAll()).isEqualTo(events.subList((int) plan.firstPosition(), (int) plan.end()));
        }
    }
}
