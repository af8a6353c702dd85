package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream has just left node a, whose copy may yet be the only one that can be read. Only force gives that up. */
class LeftCopyRetirementTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final int idOfA = a.id();

    @BeforeEach
    void fill() {
        Traffic.fill(stream, 1_024);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyOtherCopyIsDamaged(boolean stopped) {
        moveToBAndDamageItThere();
        if (stopped) {
            a.stop();
        }

        requireRefusal();

        if (stopped) {
            a.start();
        }
        cluster.runFor(ofSeconds(60));
        assertThat(b.canReadAllOf(stream)).isTrue();
        assertThat(askToRetireA(false)).isInstanceOf(RegistryReply.Done.class);
    }

    @Test
    void norIsItGivenUpBecauseItsNodeIsASyncNodeAgain() {
        moveToBAndDamageItThere();
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        cluster.cut(a.endpoint(), b.endpoint());
        stream.moveTo("b", "a", "c");
        cluster.runUntil(() -> stream.record().lists(idOfA));
        b.stop();
        cluster.runFor(ofSeconds(2));

        a.stop();
        cluster.runFor(ofSeconds(6));

        requireRefusal();
        assertThat(cluster.statuses().checkRestart(a).isSafe(false)).isFalse();
        assertThat(stream.record().lists(idOfA)).isTrue();

        cluster.heal();
        cluster.runUntil(() -> stream.isSettledOn("b", "a", "c"));
        assertThat(b.canReadAllOf(stream)).isTrue();
        assertThat(cluster.registry().status().nodes().get(idOfA - 1).toDrop()).isZero();
    }

    @Test
    void norDoesAStartOnAnEmptyDiskGiveItUp() {
        moveToBAndDamageItThere();

        Runnable mount = a.unmount();
        a.start();
        cluster.runFor(ofSeconds(30));
        assertThat(cluster.registry().view().isRetired(idOfA)).isFalse();

        mount.run();
        a.start();
        cluster.runFor(ofSeconds(60));
        assertThat(b.canReadAllOf(stream)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"b, 0", "b, 8", "b c d, 0", "b c d, 8"})
    void allItsNewNodesHaveDied(String quorum, int seconds) {
        stream.moveAndAwaitSettled(quorum.split(" "));
        a.stop();
        cluster.runFor(ofSeconds(10));
        stream.quorum().forEach(name -> cluster.node(name).crash());
        cluster.runFor(ofSeconds(seconds));

        requireRefusal();

        assertThat(askToRetireA(true))
                .isInstanceOfSatisfying(
                        RegistryReply.Done.class,
                        done -> assertThat(done.message()).contains("1 streams that had left it"));
    }

    @Test
    void aMajorityOfItsNewNodesRuns() {
        stream.moveAndAwaitSettled("b", "c", "d");
        a.stop();
        b.crash();

        assertThat(askToRetireA(false)).isInstanceOf(RegistryReply.Done.class);
    }

    @Test
    void forceEndsTheWaitAfterAPowerCutThatItDidNotSurvive() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.moveAndAwaitSettled("b", "c", "d");
        cluster.createStreamOn("a").moveAndAwaitSettled("a", "b", "c");
        cluster.nodes().forEach(SimNode::crash);
        cluster.nodes().stream().skip(1).forEach(SimNode::start);
        cluster.runFor(ofSeconds(15));

        assertThat(askToRetireA(true)).isInstanceOf(RegistryReply.Done.class);
    }

    @Test
    void aDiskThatIsSaidToBeLostIsReplaced() {
        stream.moveAndAwaitSettled("b");

        a.wipeDisk();
        a.start();
        cluster.runFor(ofSeconds(15));

        assertThat(a.isServing()).isTrue();
        cluster.healAndVerify();
    }

    private void moveToBAndDamageItThere() {
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofSeconds(22));
        for (int flips = 0; flips < 5; flips++) {
            b.rotHistory();
        }
        assertThat(b.canReadAllOf(stream)).isFalse();
    }

    private void requireRefusal() {
        assertThat(askToRetireA(false))
                .isInstanceOfSatisfying(
                        RegistryReply.Rejected.class,
                        refusal -> assertThat(refusal.reason()).contains("copies of 1 streams that have left it"));
    }

    private RegistryReply askToRetireA(boolean force) {
        RegistryReply reply = a.askToRetire(force);
        for (int tries = 0; tries < 60 && reply instanceof RegistryReply.Unavailable; tries++) {
            cluster.runFor(ofMillis(250));
            reply = a.askToRetire(force);
        }
        return reply;
    }
}
