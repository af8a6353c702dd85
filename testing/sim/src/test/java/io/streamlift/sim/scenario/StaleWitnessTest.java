package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node b comes back on an old disk that the registry admits, while a joint ballot that it has answered lingers. What b
 * acknowledges after that must survive a clean restart. In the controls the move has ended before b's disk is put back.
 */
class StaleWitnessTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aDiskThatWasAdmittedIsNotCalledOldAfterACleanRestart(long seed, boolean inMidMove) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        SimNode b = cluster.node("b");
        SimNode d = cluster.node("d");
        SimStream moved = cluster.createStreamOn("a");
        SimStream busy = cluster.createStreamOn("a");
        SimStream own = cluster.createStreamOn("b");
        moved.appendAndAwaitAck("0");
        moved.moveAndAwaitSettled("a", "b", "c");
        busy.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(2));
        int id = b.id();

        Wire heartbeats = b.endpoint().to(cluster.registry().endpoint());
        if (!inMidMove) {
            moved.moveAndAwaitSettled("a", "c", "d");
            cluster.runFor(ofSeconds(2));
        }
        heartbeats.cut(Wire.Cut.DROPS);
        // A node that has crashed may start again only once the registry has not heard from it for this long.
        cluster.runFor(ofSeconds(2));
        Backup backup = b.backUp();
        // Catching up on these appends takes less of the journal than taking them one by one did.
        for (int i = 0; i < 200; i++) {
            busy.appendAndAwaitAck("event " + i);
        }

        if (inMidMove) {
            Move move = new Move(cluster, moved, "a", "c", "d");
            cluster.runUntil(() -> move.steps().contains(Move.Step.JOINT));
            d.disk().stall();
            cluster.runFor(ofMillis(50));
        }
        b.restore(backup);
        heartbeats.mend();
        b.start();
        cluster.runFor(ofMillis(1500));
        d.disk().recover();
        cluster.runUntil(() -> moved.isSettledOn("a", "c", "d"));
        assertThat(b.id()).isEqualTo(id);

        own.appendAndAwaitAck("acknowledged after the old disk was admitted");
        b.stop();
        cluster.runFor(ofSeconds(3));
        b.start();
        cluster.runFor(ofSeconds(10));

        assertThat(own.tryReadAll()).hasValue(List.of("acknowledged after the old disk was admitted"));
    }
}
