package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Node c is being retired at about the time when it acknowledges an event with b alone, and b then comes back on an older disk.
 * Whatever the registry has heard of the two, and whenever, the stream has the event or does not serve.
 */
class HastyRetirementTest {
    private static final Duration RETRY = ofMillis(250);

    enum Way {
        UNFORCED,
        FORCED,
        EMPTY_DISK
    }

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("b");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final int idOfC = c.id();

    @ParameterizedTest
    @EnumSource
    void cHadServedOnWithoutTheRegistry(Way way) {
        replicateToCButNotToA();
        cutFromRegistry(c);

        dieTogetherAndRetireC(way);
    }

    @ParameterizedTest
    @EnumSource
    void theHeartbeatsOfBAreSteadilyLate(Way way) {
        replicateToCButNotToA();
        for (int millis = 200; millis <= 4_000; millis += 200) {
            cluster.registry().delayHeartbeats(b, ofMillis(millis));
            cluster.runFor(ofMillis(500));
        }

        dieTogetherAndRetireC(way);
    }

    @Test
    void cStillServesWithoutTheRegistry() {
        replicateToCButNotToA();
        cutFromRegistry(c);

        assertThat(ask(false, ofSeconds(10)))
                .isInstanceOfSatisfying(
                        RegistryReply.Rejected.class,
                        refusal -> assertThat(refusal.reason()).contains("still answers its peers"));
    }

    @Test
    void cIsRetiredByForceAndServesOnWithBUntilTheyHearOfIt() {
        replicateToCButNotToA();
        cutFromRegistry(c);
        assertThat(ask(true, ofSeconds(10))).isInstanceOf(RegistryReply.Done.class);
        cluster.cut(b.endpoint(), cluster.registry().endpoint());

        var old = b.backUp();
        stream.appendAndAwaitAck("only on b and c");
        c.crash();
        b.restore(old);

        requireTheEventOrNoAnswer();
    }

    @Test
    void aCrashOnceBHasHeardOfThatCostsNoRecovery() {
        stream.moveAndAwaitSettled("b", "c", "a");
        stream.appendAndAwaitAck("first");
        c.retireKeepingDisk();
        cluster.runFor(ofSeconds(2));

        b.crash();
        b.start();

        assertThat(stream.readAll()).containsExactly("first");
    }

    /** Either witness alone lets a node of a cluster of three acknowledge. */
    @Test
    void cHoldsNothingButIsStillAWitnessOfB() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        assertThat(ask(false, ofSeconds(10))).isInstanceOf(RegistryReply.Done.class);
        cluster.isolate("a");
        cluster.cut(b.endpoint(), cluster.registry().endpoint());
        cluster.cut(c.endpoint(), cluster.registry().endpoint());

        var outcome = stream.append("witnessed by nobody whose word still counts");
        cluster.runFor(ofSeconds(3));

        assertThat(outcome.isDone() && outcome.join() == SimClient.Outcome.STORED)
                .isFalse();
    }

    private void replicateToCButNotToA() {
        stream.moveAndAwaitSettled("b", "c", "a");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        cluster.cut(cluster.node("a").endpoint(), b.endpoint());
        cluster.cut(cluster.node("a").endpoint(), c.endpoint());
    }

    private void cutFromRegistry(SimNode node) {
        cluster.cut(node.endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofSeconds(8));
    }

    private void dieTogetherAndRetireC(Way way) {
        var old = b.backUp();
        stream.appendAndAwaitAck("only on b and c");
        b.restore(old);
        c.crash();
        cluster.network().heal();
        if (way == Way.EMPTY_DISK) {
            var _ = c.unmount();
            c.start();
            cluster.runFor(ofSeconds(15));
        } else {
            // It is refused, and asked again, for as long as c looks up.
            for (int tries = 0; tries < 60 && !cluster.registry().view().isRetired(idOfC); tries++) {
                var _ = c.askToRetire(way == Way.FORCED);
                cluster.runFor(RETRY);
            }
        }
        assertThat(cluster.registry().view().isRetired(idOfC)).isEqualTo(way == Way.FORCED);
        requireTheEventOrNoAnswer();
    }

    private RegistryReply ask(boolean force, Duration patience) {
        RegistryReply reply = c.askToRetire(force);
        for (long tries = patience.dividedBy(RETRY); tries > 0 && reply instanceof RegistryReply.Unavailable; tries--) {
            cluster.runFor(RETRY);
            reply = c.askToRetire(force);
        }
        return reply;
    }

    private void requireTheEventOrNoAnswer() {
        cluster.network().heal();
        cluster.registry().delayHeartbeats(b, Duration.ZERO);
        b.start();
        cluster.runFor(ofSeconds(15));

        assertThat(b.isServing()).isTrue();
        assertThat(stream.tryReadAll().orElse(List.of("only on b and c"))).contains("only on b and c");
    }
}
