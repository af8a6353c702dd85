package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The table "What must wait" of the guarantees. Each stream waits instead of risking a wrong answer, and serves again, with all its
 * events and no operator, once its fault has ended. {@link FullAndBehindTest} has the row of full disks.
 */
class ForcedWaitsTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aClusterOfOneNodeWaitsForTheRegistry() {
        var one = SimulatedCluster.of(1, "a");
        SimStream alone = one.createStreamOn("a");
        alone.appendAndAwaitAck("first");

        one.registry().stop();
        assertThat(alone.tryReadAll()).isEmpty();
        requireWaiting(one, alone);

        one.registry().start();
        requireServing(one, alone);
    }

    @Test
    void aSlowRegistryDelaysItsAppendsButFailsNoneThoughCreationsWaitToo() {
        var one = SimulatedCluster.of(1, "a");
        SimStream alone = one.createStreamOn("a");
        alone.appendAndAwaitAck("first");
        one.registry().slowBy(ofSeconds(1));

        List<CompletableFuture<SimClient.Outcome>> appends = new ArrayList<>();
        for (int round = 0; round < 200; round++) {
            for (int number = 0; number < 12; number++) {
                var _ = one.stream("new/" + round + "/" + number).append("first");
            }
            appends.add(alone.append("next " + round));
            one.runFor(ofMillis(31));
        }
        one.runFor(ofSeconds(3));
        assertThat(appends).allSatisfy(append -> assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED));

        one.registry().slowBy(ofSeconds(0));
        one.runFor(ofSeconds(3));
        var prompt = alone.append("prompt");
        one.runFor(ofMillis(30));
        assertThat(prompt).isCompletedWithValue(SimClient.Outcome.STORED);
        one.healAndVerify();
    }

    @Test
    void aSoleOwnerThatReachesOnlyItsClientsWaitsForItsWitnesses() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));

        cluster.registry().stop();
        cluster.isolate("a");
        requireWaiting(cluster, stream);

        cluster.network().heal();
        requireServing(cluster, stream);
    }

    @Test
    void aSoleOwnerWhoseWitnessesHaveDiedWaitsForTheRegistry() {
        var six = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f");
        SimStream alone = six.createStreamOn("a");
        alone.appendAndAwaitAck("first");
        six.runFor(ofSeconds(3));

        six.registry().stop();
        Stream.of("b", "c", "d", "e").forEach(name -> six.node(name).crash());
        six.runFor(ofSeconds(10));
        requireWaiting(six, alone);

        six.registry().start();
        requireServing(six, alone);
    }

    @Test
    void aSoleOwnerWhoseProcessHasRestartedWaitsForItsWitnesses() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));

        Stream.of("b", "c", "d").forEach(name -> cluster.node(name).crash());
        cluster.node("a").killProcess();
        cluster.node("a").start();
        cluster.runFor(ofSeconds(20));
        assertThat(stream.tryReadAll()).isEmpty();

        Stream.of("b", "c", "d").forEach(name -> cluster.node(name).start());
        requireServing(cluster, stream);
    }

    @Test
    void aSoleOwnerThatHasRebootedWaitsForTheNodeThatItWasBeingCopiedTo() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.JOINT);

        Stream.of("a", "c").map(cluster::node).forEach(SimNode::crash);
        Stream.of("b", "d").map(cluster::node).forEach(SimNode::pause);
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);
        Stream.of("b", "d").map(cluster::node).forEach(SimNode::resume);
        cluster.runFor(ofSeconds(10));
        requireWaiting(cluster, stream);

        cluster.node("c").start();
        requireServing(cluster, stream);
    }

    @Test
    void aStreamInAConditionalDeletionWaitsForTheRegistry() {
        replicate();
        var hasStopped = new AtomicBoolean();
        cluster.registry().onAsked(_ -> {
            if (!hasStopped.getAndSet(true)) {
                cluster.world().afterNanos(1, cluster.registry()::stop);
            }
        });

        var _ = stream.retain(1, new RetentionChange(Request.END, null, false));
        cluster.runFor(ofSeconds(30));
        requireWaiting(cluster, stream);

        cluster.registry().start();
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("after");
        assertThat(stream.readAll()).endsWith("after");
    }

    @Test
    void soDoesOneWhoseLeaderRestartedInATruncation() {
        stream.appendAndAwaitAck("deleted", "first");
        SimNode a = cluster.node("a");
        var asked = new AtomicBoolean();
        cluster.registry().onAsked(_ -> asked.set(true));
        var _ = stream.retain(Request.ANY_POSITION, new RetentionChange(1, null, false));
        cluster.runUntil(asked::get);

        a.killProcess();
        cluster.cut(cluster.client().endpoint(), a.endpoint());
        a.start();
        cluster.runUntil(a::isServing);
        cluster.registry().stop();
        cluster.network().heal();
        assertThat(stream.tryReadAll()).isEmpty();

        cluster.registry().start();
        requireServing(cluster, stream);
    }

    @Test
    void aMemberThatWasLongAwayCountsOnlyOnceTheRegistryIsBack() {
        replicate();
        cluster.node("c").pause();
        cluster.runFor(ofSeconds(20));
        cluster.registry().stop();
        cluster.node("c").resume();
        cluster.runFor(ofSeconds(20));

        cluster.node("b").kill();
        cluster.runFor(ofSeconds(20));
        requireWaiting(cluster, stream);

        cluster.registry().start();
        requireServing(cluster, stream);
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }

    private static void requireWaiting(SimulatedCluster cluster, SimStream stream) {
        assertThat(cluster.await(stream.append("meanwhile")))
                .isIn(SimClient.Outcome.REFUSED, SimClient.Outcome.UNKNOWN);
    }

    private static void requireServing(SimulatedCluster cluster, SimStream stream) {
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("after");
        assertThat(stream.readAll()).contains("first").endsWith("after");
    }
}
