package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** {@code stream recover --from-dir}: a lost stream comes back from the disk that its node has set aside. */
class SalvageTest {
    private static final long SEED = 6;
    private static final String LONG = "x".repeat(40_000);

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void whatTheOldDiskHeldComesBackWithItsIds() {
        Append first = stream.prepare(Request.ANY_POSITION, "first", LONG);
        cluster.await(stream.send(first));
        cluster.runFor(ofSeconds(20));
        stream.appendAndAwaitAck("only in the journal");

        stream.salvageOnto("a", loseAllThatFollows(() -> {}));

        assertThat(cluster.await(stream.send(first))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.readAll()).containsExactly("first", LONG, "only in the journal");
        cluster.healAndVerify();
    }

    @Test
    void aSalvageThatBreaksOffShowsNothingAndCanBeRepeated() {
        stream.appendAndAwaitAck(LONG, "one");
        stream.appendAndAwaitAck(LONG, "two");
        OldDisk.Copy copy = loseAllThatFollows(() -> {});
        assertThat(copy.parts()).hasSize(2);

        OldDisk.send(stream, copy.parts().getFirst(), b);
        b.crash();
        b.start();
        cluster.runUntil(b::isServing);
        assertThat(stream.tryReadAll()).isEmpty();
        stream.salvageOnto("b", copy);

        assertThat(stream.readAll()).containsExactly(LONG, "one", LONG, "two");
        cluster.healAndVerify();
    }

    @Test
    void whatWasDeletedSinceDoesNotComeBack() {
        stream.appendAndAwaitAck("secret", "kept");

        stream.salvageOnto("b", loseAllThatFollows(() -> stream.retainAndAwait(new RetentionChange(1, null, false))));

        assertThat(stream.readAll()).containsExactly("kept");
        cluster.healAndVerify();
    }

    /** Rolls the only disk back to now, so far that it is set aside, and reads it in the smallest parts. */
    private OldDisk.Copy loseAllThatFollows(Runnable meanwhile) {
        Backup backup = a.backUp();
        meanwhile.run();
        stream.appendAndAwaitAck("lost");
        cluster.runFor(ofSeconds(3));
        a.restore(backup);
        cluster.healAndVerify();
        assertThat(stream.isLost()).isTrue();
        return requireNonNull(stream.oldDisks().getFirst().copyOf(stream, 1));
    }
}
