package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What an operator is told. */
class OperatorTest {
    private static final String WARNING = "1 of its streams wait for `streamlift stream recover`";

    @Test
    void aStreamThatServesIsNotCountedAsWaitingUntilItsNodeDies() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");

        cluster.cut(cluster.node("a").endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofSeconds(20));
        assertThat(cluster.await(stream.append("second"))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(cluster.registry().status().waiting()).as("waiting streams").isZero();
        assertThat(cluster.registry().status().unknown()).isOne();

        cluster.node("a").pause();
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.registry().status().waiting()).isOne();
        assertThat(cluster.registry().status().unknown()).isZero();
    }

    @Test
    void aStreamOnADeadNodeWithAnIdleLinkIsNeverCalledUnknown() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        cluster.createStreamOn("a").appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(30));

        cluster.node("a").pause();
        for (int looks = 0; looks < 100; looks++) {
            cluster.runFor(ofMillis(100));
            assertThat(cluster.registry().status().unknown()).isZero();
        }
        assertThat(cluster.registry().status().waiting()).isOne();
    }

    @Test
    void aRetirementByForceWaitsForAPeerThatHasJustDiedToo() {
        assertThat(retireOneOfTwoDead(ofSeconds(3))).contains(WARNING);
        assertThat(retireOneOfTwoDead(ofMillis(500))).contains(WARNING);
    }

    @Test
    void aStreamIsNotLostWhileAMajorityOfItsQuorumHasItsDisks() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("on every disk");
        cluster.runFor(ofSeconds(10));
        cluster.node("c").kill();
        cluster.node("b").kill();
        cluster.node("b").start();
        cluster.runFor(ofSeconds(10));

        cluster.node("c").retireKeepingDisk();
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.await(stream.append("second"))).isEqualTo(SimClient.Outcome.REFUSED);
        assertThat(cluster.registry().status().lost()).isZero();
        assertThat(cluster.registry().status().waiting()).isOne();

        stream.salvageOnto("d");
        stream.appendAndAwaitAck("third");
        assertThat(stream.readAll()).containsExactly("on every disk", "third");
    }

    /** The last event is only on the two that die, so once c is retired nobody can vouch that a still has it. */
    private static String retireOneOfTwoDead(Duration delay) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(10));
        cluster.cut(cluster.node("a").endpoint(), cluster.node("b").endpoint());
        stream.appendAndAwaitAck("not on b");
        cluster.node("a").crash();
        cluster.node("c").crash();
        cluster.node("c").wipeDisk();
        cluster.runFor(delay);

        for (int tries = 0; tries < 30; tries++) {
            if (cluster.registry().administer(new AdminRequest.Retire("c", true)) instanceof RegistryReply.Done done) {
                return done.message();
            }
            cluster.runFor(ofSeconds(1));
        }
        throw new IllegalStateException("c cannot be retired");
    }
}
