package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Point;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

        OldDisk.send(stream, copy.summary().intact().rank(), copy.parts().getFirst(), b);
        b.crash();
        b.start();
        cluster.runUntil(b::isServing);
        assertThat(stream.tryReadAll()).isEmpty();
        stream.salvageOnto("b", copy);

        assertThat(stream.readAll()).containsExactly(LONG, "one", LONG, "two");
        cluster.healAndVerify();
    }

    @Test
    void aStreamThatKeptNoEventKeepsTheIdsOfThoseThatWereDeleted() {
        Append deleted = stream.prepare(Request.ANY_POSITION, "deleted");
        cluster.await(stream.send(deleted));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));

        stream.salvageOnto("b", loseAllThatFollows(() -> {}));

        assertThat(cluster.await(stream.send(deleted))).isEqualTo(SimClient.Outcome.STORED);
        stream.appendAndAwaitAck("new");
        assertThat(stream.readAll()).containsExactly("new");
    }

    @Test
    void aRetryDoesNotBringBackADeletedEventThatTheOldDiskNeverHad() {
        stream.appendAndAwaitAck("old");
        Append deleted = stream.prepare(Request.ANY_POSITION, "deleted");
        OldDisk.Copy copy = loseAllThatFollows(() -> {
            cluster.await(stream.send(deleted));
            stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        });
        List<CompletableFuture<SimClient.Outcome>> retries = new ArrayList<>();
        cluster.world().after(ofMinutes(1), () -> retries.add(stream.send(deleted)));

        stream.salvageOnto("b", copy);

        assertThat(retries).map(cluster::await).containsExactly(SimClient.Outcome.LOST);
        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void whatWasDeletedSinceDoesNotComeBack() {
        stream.appendAndAwaitAck("secret", "kept");

        stream.salvageOnto("b", loseAllThatFollows(() -> stream.retainAndAwait(new RetentionChange(1, null, false))));

        assertThat(stream.readAll()).containsExactly("kept");
        cluster.healAndVerify();
    }

    @Test
    void aStreamWhoseEventsHaveAllExpiredGoesOnAtItsEnd() {
        stream.appendAndAwaitAck("one", "two", "three");
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(5_000, Retention.UNLIMITED), false));
        cluster.runFor(ofMinutes(4).plusSeconds(90));
        OldDisk.Copy copy = setAside(a);
        assertThat(copy.parts()).isEmpty();

        stream.salvageOnto("b", copy);

        assertThat(cluster.counters()).as("the wait for retries").containsKey("sim_recoveries_put_off_total");
        assertThat(cluster.await(stream.send(stream.prepare(3, "four")))).isEqualTo(SimClient.Outcome.STORED);
        cluster.healAndVerify();
    }

    @Test
    void aDamagedCopyTellsWhereTheStreamEnded() {
        stream.appendAndAwaitAck(LONG, "one");
        stream.appendAndAwaitAck(LONG, "two");
        cluster.runFor(ofSeconds(20));
        // One bit may hit only the ids beside a chunk, which nothing needs.
        IntStream.range(0, 40).forEach(_ -> a.rotHistory());
        var plan = stream.planRecovery(List.of(setAside(a)));
        assertThat(plan.reusesPositions()).isTrue();

        stream.recover(plan.keepingPositions(), b);

        assertThat(cluster.await(stream.send(stream.prepare(4, "three")))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.readAll()).containsExactly("three");
        cluster.healAndVerify();
    }

    @Test
    void aHistoryThatAnEarlierRecoveryGaveUpDoesNotComeBack() {
        stream.appendAndAwaitAck("given", "up");
        // Once sealed, the copy knows them to be committed.
        cluster.runFor(ofSeconds(20));
        OldDisk.Copy abandoned = setAside(a);
        stream.salvageOnto("b");
        stream.appendAndAwaitAck("instead");
        setAside(b);

        stream.salvageOnto("a", abandoned);

        cluster.healAndVerify();
        assertThat(stream.readAll()).containsExactly("healed");
    }

    @Test
    void aSecondRecoveryUsesACopyThatWasOnlyShorterThanTheFirstOneChose() {
        PassedOverCopy twiceLost = PassedOverCopy.create();
        SimStream lost = twiceLost.stream();

        lost.recover(lost.planRecovery(List.of()), twiceLost.cluster().node("b"));

        twiceLost.cluster().healAndVerify();
        assertThat(lost.readAll()).containsExactly("on all three", "healed");
    }

    @Test
    void aNodeWhoseCopyAnEarlierRecoveryPassedOverCanBeTheHeir() {
        PassedOverCopy twiceLost = PassedOverCopy.forAnEmptyOne();
        assertThat(twiceLost.stream().inspectOn("c").end()).isOne();

        twiceLost.stream().salvageOnto("c");

        twiceLost.cluster().healAndVerify();
        assertThat(twiceLost.stream().readAll()).containsExactly("healed");
    }

    @Test
    void theCopyThatARecoveryChoseCanBeSalvagedAgain() {
        stream.appendAndAwaitAck("first");
        OldDisk.Copy copy = setAside(a);
        stream.salvageOnto("b", copy);
        stream.appendAndAwaitAck("lost");
        b.wipeDisk();
        cluster.healAndVerify();

        stream.salvageOnto("a", copy);

        assertThat(stream.readAll()).containsExactly("first");
        cluster.healAndVerify();
    }

    @Test
    void acknowledgedEventsOutrankTheLongerTailOfADeposedLeader() {
        List<OldDisk.Copy> copies = loseAStreamWithAStaleTailOnA();

        stream.salvageOnto("b", copies.getFirst(), copies.getLast());

        assertThat(stream.readAll()).containsExactly("base", "acknowledged");
        cluster.healAndVerify();
    }

    @Test
    void aSalvageThatBreaksOffLeavesNothingInTheNextOneFromAnotherCopy() {
        List<OldDisk.Copy> copies = loseAStreamWithAStaleTailOnA();
        OldDisk.Copy stale = copies.getFirst();
        stale.parts()
                .forEach(part -> OldDisk.send(stream, stale.summary().intact().rank(), part, b));

        stream.salvageOnto("b", copies.getLast());

        assertThat(stream.readAll()).containsExactly("base", "acknowledged");
        cluster.healAndVerify();
    }

    /** The first salvage stands for one from a replica that had already let go of the first append. */
    @Test
    void aSalvageThatBreaksOffDoesNotHideTheBeginningOfALongerCopy() {
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, 100), false));
        stream.appendAndAwaitAck(LONG, "one");
        stream.appendAndAwaitAck(LONG, "two");
        OldDisk.Copy copy = setAside(a);
        OldDisk.Part last = copy.parts().getLast();
        OldDisk.Part alone = new OldDisk.Part(last.run().firstPosition(), last.run(), last.notes());
        OldDisk.send(stream, copy.summary().intact().rank(), alone, b);

        stream.salvageOnto("b", copy);

        assertThat(stream.readAll()).containsExactly(LONG, "one", LONG, "two");
    }

    @Test
    void aSalvagedCopyIsDurableBeforeTheRegistryIsToldOfIt() {
        stream.appendAndAwaitAck("first");
        OldDisk.Copy copy = setAside(a);
        b.disk().slowTo(ofMillis(200));

        stream.salvageOnto("b", copy);

        assertThat(stream.readAll()).containsExactly("first");
    }

    @Test
    void twoSalvagesAtOnceCannotCutEachOtherShort() {
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, 100), false));
        stream.appendAndAwaitAck(LONG, "one");
        stream.appendAndAwaitAck(LONG, "two");
        OldDisk.Copy copy = setAside(a);
        Point end = copy.summary().last();
        byte[] other = new Point(new Ballot(1, false, 99, 1, 1), end.position()).rank();
        OldDisk.Part first = copy.parts().getFirst();
        OldDisk.Part last = copy.parts().getLast();

        OldDisk.send(stream, end.rank(), first, b);
        OldDisk.send(stream, other, first, b);
        assertThatThrownBy(() -> OldDisk.send(stream, end.rank(), last, b)).hasMessageContaining("has begun");

        var plan = stream.planRecovery(List.of(copy));
        plan.read((part, notes) -> OldDisk.send(stream, plan.rank(), new OldDisk.Part(0, part, notes), b));
        assertThatThrownBy(() -> OldDisk.send(stream, other, first, b)).hasMessageContaining("another copy");
        stream.recover(plan, b);

        assertThat(stream.readAll()).containsExactly(LONG, "one", LONG, "two");
    }

    @Test
    void aDamagedStateHidesOnlyTheEndOfItsStream() {
        stream.appendAndAwaitAck(LONG, "one");
        stream.appendAndAwaitAck(LONG, "two");
        cluster.runFor(ofMinutes(1));
        a.flipBit(SimDisk.Part.STATE);
        var plan = stream.planRecovery(List.of(setAside(a)));
        assertThat(plan.isEndHidden()).isTrue();

        stream.recover(plan, b);

        assertThat(stream.readAll()).containsExactly(LONG, "one", LONG, "two");
        cluster.healAndVerify();
    }

    @Test
    void aDirectoryThatIsIntactIsPreferredToADamagedSurvivor() {
        List<OldDisk.Copy> copies = loseAStreamWithDamageOnB();

        var plan = stream.planRecovery(copies);
        assertThat(plan.isDamaged()).isFalse();
        stream.recover(plan, a);

        assertThat(stream.readAll()).hasSize(10);
    }

    @Test
    void aDamagedSurvivorCanKeepWhatFollowsItsHole() {
        loseAStreamWithDamageOnB();

        var plan = stream.planRecovery(List.of());
        assertThat(plan.isDamaged()).isTrue();
        stream.recover(plan.keepingPositions(), a);

        assertThat(cluster.await(stream.send(stream.prepare(10, "next")))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.readAll()).endsWith("in no chunk", "next");
    }

    @Test
    void aRankThatNoJournalCouldHoldIsRefused() {
        stream.appendAndAwaitAck("first");
        OldDisk.Copy copy = setAside(a);
        byte[] rank = new Point(new Ballot(1, false, -1, 1, 1), 1).rank();

        assertThatThrownBy(() -> OldDisk.send(stream, rank, copy.parts().getFirst(), b))
                .hasMessageContaining("not the rank");

        stream.salvageOnto("b", copy);
        assertThat(stream.readAll()).containsExactly("first");
    }

    /** Returns the copy that a has set aside. */
    private List<OldDisk.Copy> loseAStreamWithDamageOnB() {
        stream.moveAndAwaitSettled("a", "b");
        for (int i = 0; i < 9; i++) {
            stream.appendAndAwaitAck(LONG);
        }
        cluster.runFor(ofMinutes(1));
        stream.appendAndAwaitAck("in no chunk");
        OldDisk.Copy copy = setAside(a);
        // A flip may hit a chunk's ids instead, which are not needed. Then the copy must not be called damaged.
        for (int flips = 0; flips < 20 && b.canReadAllOf(stream); flips++) {
            assertThat(stream.planRecovery(List.of()).isDamaged()).isFalse();
            b.rotHistory();
        }
        return List.of(copy);
    }

    /** Returns the copies of a and b. That of c, which is as good as b's, is gone. */
    private List<OldDisk.Copy> loseAStreamWithAStaleTailOnA() {
        SimNode c = cluster.addNode("c", Hardware.ordinary("c", 1));
        c.start();
        cluster.runUntil(c::isServing);
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("base");
        cluster.runFor(ofSeconds(1));
        a.door()
                .appendUntilWritten(
                        stream, stream.prepare(Request.ANY_POSITION, "never", "acknowledged", "at all"), true);
        cluster.isolate("a");
        cluster.runFor(ofSeconds(1));
        a.crash();
        stream.appendAndAwaitAck("acknowledged");
        c.wipeDisk();
        b.crash();
        List.of(a, b, c).forEach(SimNode::retire);
        cluster.healAndVerify();
        List<OldDisk.Copy> copies = stream.oldDisks().stream()
                .map(disk -> requireNonNull(disk.copyOf(stream, 1)))
                .toList();
        assertThat(copies).extracting(copy -> copy.summary().last().position()).containsExactly(4L, 2L);
        return copies;
    }

    /** Retires the node, which then sets its disk aside. No machine after it may have done so before. */
    private OldDisk.Copy setAside(SimNode node) {
        node.crash();
        node.retire();
        cluster.healAndVerify();
        return requireNonNull(stream.oldDisks().getLast().copyOf(stream, 1));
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
