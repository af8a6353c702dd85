package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.CopyHolder;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * P6: a recovery that loses the ids of deleted events waits until none of them can be retried. The simulator's operator asks every
 * second, and every such recovery is checked against the true time.
 */
class RecoveryWaitTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode b = cluster.node("b");

    @ParameterizedTest
    @ValueSource(doubles = {1, 10})
    void aRetryDoesNotBringADeletedEventBackHoweverFastTheRegistrysTimerRuns(double rate) {
        Append deleted = deleteAndLose();
        cluster.registry().runTimerAt(rate);
        cluster.registry().skewClock(ofMinutes(rate == 1 ? -10 : 10));

        assertThatRetriesFailDuring(deleted, () -> stream.recoverOn("b"));
    }

    @Test
    void norIfTheNodesAllJumpForward() {
        Append deleted = deleteAndLose();
        cluster.nodes().forEach(node -> node.gainTime(ofSeconds(250)));

        assertThatRetriesFailDuring(deleted, () -> stream.recoverOn("b"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfTheWaitIsOverByTheRegistrysTimerBeforeTheOperatorAsks(boolean heirRestarts) {
        Append deleted = deleteAndLose();
        cluster.registry().runTimerAt(10);
        cluster.runFor(ofSeconds(100));
        cluster.registry().runTimerAt(1);
        if (heirRestarts) {
            b.stop();
            b.start();
        }
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.registry().administer(new AdminRequest.GetRecoveryWait(stream.name())))
                .isEqualTo(new RegistryReply.RecoveryWait(0));

        assertThatRetriesFailDuring(deleted, () -> stream.recoverOn("b"));
    }

    @ParameterizedTest
    @ValueSource(longs = {Request.ANY_POSITION, 1})
    void anEventThatACountHasHiddenStaysHidden(long expected) {
        stream.moveAndAwaitSettled("a", "b", "c");
        limit(Retention.UNLIMITED, 1);
        stream.appendAndAwaitAck("hidden");
        cluster.runFor(ofSeconds(3));
        cluster.isolate("b");
        Append hiddenAndLost = stream.prepare(expected, "hidden and lost");
        assertThat(cluster.await(stream.send(hiddenAndLost))).isEqualTo(SimClient.Outcome.STORED);
        stream.appendAndAwaitAck("last");
        assertThat(stream.readAll()).containsExactly("last");
        for (String lost : List.of("a", "c")) {
            cluster.node(lost).wipeDisk();
            cluster.node(lost).retire();
        }
        cluster.healAndVerify();
        RecoveryPlan<CopyHolder> plan = stream.planRecovery(List.of());
        assertThat(plan.mayShowHidden()).as("the operator is asked").isTrue();

        assertThatRetriesFailDuring(hiddenAndLost, () -> stream.recover(plan.hidingAll(), cluster.node("a")));
    }

    @ParameterizedTest
    @CsvSource({"3000, 0, false", "3000, 0, true", "0, 1, false", "0, 1, true"})
    void aRetryDoesNotShowWhatALimitHadHiddenOnALostDisk(long maxAgeMillis, long maxCount, boolean positioned) {
        limit(maxAgeMillis, maxCount);
        Append hidden = stream.prepare(positioned ? 0 : Request.ANY_POSITION, "hidden");
        cluster.await(stream.send(hidden));
        stream.appendAndAwaitAck("last");
        cluster.runFor(ofSeconds(4));
        assertThat(stream.readAll()).doesNotContain("hidden");
        lose();

        assertThatRetriesFailDuring(hidden, () -> stream.recover(stream.planRecovery(List.of()), b));
    }

    @Test
    void aRecoveryLongAfterTheLossDoesNotWait() {
        var _ = deleteAndLose();
        cluster.runFor(ofSeconds(242));
        long asked = cluster.world().nowNanos();

        stream.recoverOn("b");
        stream.appendAndAwaitAck("new");

        assertThat(Duration.ofNanos(cluster.world().nowNanos() - asked)).isLessThan(ofSeconds(1));
    }

    @Test
    void aRecoveredStreamWithACountTakesAppendsAtOnceWhateverTheClocksAndWithoutTheRegistry() {
        limit(Retention.UNLIMITED, 1);
        stream.appendAndAwaitAck("hidden", "last");
        lose();
        b.skewClock(Duration.ofHours(-1));
        stream.recover(stream.planRecovery(List.of()), b);

        stream.appendAndAwaitAck("new");
        cluster.registry().stop();
        stream.appendAndAwaitAck("newer");

        assertThat(stream.readAll()).containsExactly("newer");
    }

    @Test
    void theWitnessesOfARetiredNodeShowThatACopyFromAfterItsLastHeartbeatIsOld() {
        SimNode a = cluster.node("a");
        var question = new AdminRequest.GetWitnessedPosition(a.id());
        stream.appendAndAwaitAck("reported");
        cluster.runFor(ofSeconds(3));
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        cluster.registry().stop();
        stream.appendAndAwaitAck("x".repeat(50_000));
        cluster.runFor(ofSeconds(1));
        a.crash();
        cluster.registry().start();
        cluster.runFor(ofSeconds(10));
        assertThat(((RegistryReply.WitnessedPosition) cluster.registry().administer(question)).position())
                .isLessThan(50_000);

        a.retire();
        cluster.runFor(ofSeconds(3));

        assertThat(((RegistryReply.WitnessedPosition) cluster.registry().administer(question)).position())
                .isGreaterThan(50_000);
    }

    private void assertThatRetriesFailDuring(Append append, Runnable recovery) {
        List<CompletableFuture<SimClient.Outcome>> retries = new ArrayList<>();
        for (int seconds : new int[] {1, 60, 110}) {
            cluster.world().after(ofSeconds(seconds), () -> retries.add(stream.send(append)));
        }

        recovery.run();

        assertThat(retries).map(cluster::await).hasSize(3).containsOnly(SimClient.Outcome.LOST);
        assertThat(stream.readAll()).isEmpty();
        stream.appendAndAwaitAck("new");
        assertThat(stream.readAll()).containsExactly("new");
    }

    private Append deleteAndLose() {
        Append append = stream.prepare(Request.ANY_POSITION, "deleted");
        cluster.await(stream.send(append));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        lose();
        return append;
    }

    private void lose() {
        cluster.node("a").wipeDisk();
        cluster.healAndVerify();
    }

    private void limit(long maxAgeMillis, long maxCount) {
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(maxAgeMillis, maxCount), false));
    }
}
