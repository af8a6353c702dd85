package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.node.recovery.ExpiryDoubt;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Clock;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two nodes of three hide an event as expired, and are then lost. */
class ExpiryDoubtTest {
    private static final Duration AGE = ofMinutes(10);

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode survivor = cluster.node("c");
    private final List<SimNode> lost = List.of(cluster.node("a"), cluster.node("b"));

    @Test
    void aSurvivorThatHasLostNoTimeLeavesNoDoubt() {
        expireAndLoseTheOthers(Duration.ZERO);

        assertThat(doubt()).isEqualTo(ExpiryDoubt.NONE);
        stream.salvageOnto("c");

        assertThat(stream.readAll()).containsExactly("young");
    }

    @Test
    void oneThatHasLostTimeHidesTheEventOnceTheDoubtHasEnded() {
        expireAndLoseTheOthers(ofMinutes(3));

        long lastsMillis = doubt().lastsMillis();
        cluster.runFor(ofMillis(lastsMillis));
        stream.salvageOnto("c");

        assertThat(lastsMillis).isBetween(50_000L, 70_000L);
        assertThat(stream.readAll()).containsExactly("young");
    }

    @Test
    void onlyTheEventsInDoubtAreDeletedToEndItSooner() {
        expireAndLoseTheOthers(ofMinutes(5));

        stream.recover(stream.planRecovery(List.of()).deletingBelow(doubt().endExclusive()), survivor);

        assertThat(stream.readAll()).containsExactly("young");
    }

    @Test
    void oneThatStoodStillForAllOfTheEventsLifeIsInDoubtForAsLong() {
        appendOneThatExpires();
        cluster.runFor(ofSeconds(5));
        suspendTheSurvivor();
        cluster.runFor(ofMinutes(11));
        assertThat(stream.readAll()).isEmpty();
        resumeTheSurvivor();
        loseTheOthers();

        ExpiryDoubt doubt = doubt();
        cluster.runFor(ofMillis(doubt.lastsMillis()));
        stream.salvageOnto("c");

        assertThat(doubt.endExclusive()).isEqualTo(1);
        assertThat(doubt.lastsMillis()).isBetween(500_000L, AGE.toMillis());
        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void waitingDoesNotAgeAnEventThatADirectoryStoredAfterTheLastReportOfItsClock() {
        appendOneThatExpires();
        cluster.nodes().forEach(SimNode::crash);
        cluster.runFor(ofMinutes(11));
        cluster.nodes().forEach(SimNode::retire);
        cluster.nodes().forEach(SimNode::start);
        cluster.runFor(ofSeconds(30));
        OldDisk.Copy copy = requireNonNull(stream.oldDisks().getFirst().copyOf(stream, 1));

        assertThat(doubt(List.of(copy))).isEqualTo(new ExpiryDoubt(1, ExpiryDoubt.UNTIL_RECOVERED));
    }

    private void expireAndLoseTheOthers(Duration standstill) {
        appendOneThatExpires();
        cluster.runFor(ofMinutes(5));
        stream.appendAndAwaitAck("young");
        cluster.runFor(ofSeconds(2));

        suspendTheSurvivor();
        cluster.runFor(standstill);
        resumeTheSurvivor();
        cluster.runFor(ofMinutes(6).minus(standstill));
        assertThat(stream.readAll()).containsExactly("young");

        loseTheOthers();
    }

    private void appendOneThatExpires() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(AGE.toMillis(), Retention.UNLIMITED), false));
        stream.appendAndAwaitAck("expires");
    }

    private void suspendTheSurvivor() {
        lost.forEach(node -> cluster.cut(node.endpoint(), survivor.endpoint()));
        survivor.pause();
        survivor.runTimerAt(0);
    }

    private void resumeTheSurvivor() {
        survivor.runTimerAt(1);
        survivor.resume();
    }

    private void loseTheOthers() {
        lost.forEach(SimNode::crash);
        cluster.runFor(ofSeconds(30));
        lost.forEach(SimNode::retire);
        cluster.runFor(ofSeconds(30));
    }

    private ExpiryDoubt doubt() {
        return doubt(List.of());
    }

    private ExpiryDoubt doubt(List<OldDisk.Copy> directories) {
        long now = new Clock(cluster.world(), new Dice(1)).wallMillis();
        return ExpiryDoubt.of(
                stream.planRecovery(directories),
                false,
                now,
                now,
                notes -> ((RegistryReply.LastClock) cluster.await(
                                survivor.door().administer(new AdminRequest.GetAgeClock(notes.clockQuestion()))))
                        .clock());
    }
}
