package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.ConfirmReset;
import io.streamlift.protocol.registry.AdminRequest.Recover;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.NodeRequest.CheckedRecovery;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryCommandsTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final Recover LOSING_IDS = new Recover(STREAM, 1, "n2", 7, 0, 0, 0, Rank.UNKNOWN, true);

    private final Scene scene = new Scene(5);

    @Test
    void aRecoveryThatLosesIdsNeedsTheRegistrysTimeAndANodes() {
        scene.create(1, "s");
        scene.retireStopped(1);
        var timedByANode = new CheckedRecovery(LOSING_IDS, scene.view().version(), 0, 0);

        scene.pass(239_000);
        assertThat(scene.rejection(timedByANode)).contains("too early");
        scene.pass(2_000);
        assertThat(scene.rejection(LOSING_IDS)).contains("too early");
        assertThat(scene.ask(timedByANode)).isInstanceOf(Records.class);
        assertThat(scene.ask(LOSING_IDS)).as("a repeat").isEqualTo(new Records(List.of(scene.record(STREAM))));
    }

    @Test
    void aStreamWaitsWhileARestoreThatKeepsAppendsOutHasNotEnded() {
        StreamName plain = StreamName.of("plain");
        ForcedRecovery restore = ForcedRecovery.NONE.thenRestored(1_000, 10, GoneIds.NONE);
        scene.ask(new AdminRequest.CreateStreams(List.of(
                new NewStream(STREAM, 3, Retention.EVERYTHING, restore),
                new NewStream(plain, 3, Retention.EVERYTHING, ForcedRecovery.NONE))));

        scene.ask(new AdminRequest.NoteUnfinished(List.of(STREAM, plain), true));
        scene.move(STREAM, 1, 2);
        scene.registry = new Registry(scene.store);

        assertThat(scene.status().waiting()).isOne();
        scene.ask(new AdminRequest.NoteUnfinished(List.of(STREAM), false));
        assertThat(scene.status().waiting()).isZero();
    }

    @Test
    void oneInALogOfTheFirstReleaseIsStillMadeAtOnce() {
        scene.create(1, "s");
        scene.retire(1);
        scene.ask(LOSING_IDS);

        Registry replayed = new Registry(new MemoryStore());
        for (Command each : scene.log) {
            replayed.apply(
                    replayed.position() + 1,
                    new Command(
                            each.cluster(),
                            each.wallMillis(),
                            each.timerMillis(),
                            each.requests(),
                            VersionRange.FIRST_RELEASE));
        }

        assertThat(((Records) replayed.query(new AdminRequest.Describe(STREAM))).records())
                .map(StreamRecord::recovery)
                .containsExactly(new ForcedRecovery(2, 7));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordWithTheFirstReleasesHoldIsReadWithoutIt(boolean withTimeOfDay) {
        WireWriter out = new WireWriter();
        // The epoch, a quorum of one with a recovery, no next quorum, and the mark of a hold.
        IntStream.of(2, 0x81, 3, 0, 0, 0).forEach(out::u8);
        if (withTimeOfDay) {
            out.u8(0);
            out.fixed64(1_799_000_000_000L);
        }
        out.varint(300_000);
        out.varint(2);
        out.fixed64(7);

        assertThat(StreamRecord.read(new WireReader(out.toByteArray())))
                .isEqualTo(new StreamRecord(
                        2, NodeList.of(3), NodeList.EMPTY, Retention.EVERYTHING, new ForcedRecovery(2, 7)));
    }

    @Test
    void streamsThatOneNodeSurvivedWithGetTheirFactorBackAndOtherLeaders() {
        List<StreamName> streams = scene.createAtHome("s", 90);
        streams.forEach(stream -> scene.move(stream, 1, 2, 3));
        scene.retireStopped(1);
        scene.retireStopped(2);
        streams.forEach(
                stream -> scene.ask(new Recover(stream, scene.record(stream).epoch(), "n3", 7, 0)));
        assertThat(scene.status().degraded()).isEqualTo(90);

        scene.pass(31_000);
        scene.settle();

        assertThat(scene.status().degraded()).isZero();
        assertThat(scene.quorums(streams)).allMatch(quorum -> quorum.size() == 3);
        for (int node : new int[] {3, 4, 5}) {
            assertThat(scene.quorums(streams))
                    .filteredOn(quorum -> quorum.get(0) == node)
                    .hasSizeBetween(15, 45);
        }
    }

    @Test
    void aMajorityThatWasRetiredOutOfReachMustBeKnownToHaveStopped() {
        scene.create(1, "s");
        Recover recover = new Recover(STREAM, scene.move(STREAM, 1, 2, 3).epoch(), "n3", 7, 0);
        scene.retire(1);
        scene.retire(2);
        scene.pass(10_000);

        assertThat(scene.rejection(new AdminRequest.GetRecoveryWait(STREAM))).contains("confirm-stopped 1 2");
        assertThat(scene.rejection(recover)).contains("confirm-stopped 1 2");

        scene.ask(new AdminRequest.ConfirmStopped(1));
        assertThat(scene.ask(recover)).isInstanceOf(Records.class);
    }

    @ParameterizedTest
    @CsvSource({"10.0.0.1, false", "[fd00::1], false", "n5.test, false", "127.0.0.1, true", "[::1], true"})
    void aSuccessorAtAnAddressThatCanMoveShowsNothing(String host, boolean cannotMove) {
        int old = scene.add(host, "z0").id;
        scene.create(2, "s");
        scene.move(STREAM, old, 2, 3);
        scene.pass(1_000);
        scene.retire(old);
        scene.retire(2);
        scene.add(host, "z0");
        scene.pass(10_000);

        assertThat(scene.ask(new AdminRequest.GetRecoveryWait(STREAM)))
                .isInstanceOf(cannotMove ? RegistryReply.RecoveryWait.class : RegistryReply.Rejected.class);
    }

    @Test
    void aMemberThatHadHeardOfTheOthersRetirementCannotServeWithIt() {
        scene.create(1, "s");
        Recover recover = new Recover(STREAM, scene.move(STREAM, 1, 2, 3).epoch(), "n3", 7, 0);
        scene.retire(1);
        scene.pass(1_000);
        scene.retire(2);

        assertThat(scene.ask(recover)).as("while n3 may go on with n2").isInstanceOf(RegistryReply.Unavailable.class);
        assertThat(scene.askUntilAnswered(recover)).isInstanceOf(Records.class);
    }

    @Test
    void aSoleMemberIsFencedByItsWitnessesUnlessTheyAreOutOfReachToo() {
        scene.create(1, "s");
        scene.pass(2_000);
        NodeList witnesses = scene.node(1).panel.members();
        scene.node(witnesses.get(0)).running = false;
        scene.node(witnesses.get(1)).running = false;
        scene.retire(1);
        scene.pass(10_000);
        Recover recover = new Recover(STREAM, 1, scene.node(witnesses.get(2)).name, 7, 0);

        assertThat(scene.rejection(recover)).contains("confirm-stopped 1`");

        scene.node(witnesses.get(0)).running = true;
        scene.pass(1_000);
        assertThat(scene.ask(recover)).isInstanceOf(Records.class);
    }

    @Test
    void aFollowerThatHadHeardOfAnothersRetirementDoesNotFenceTheirLeader() {
        scene.create(1, "s");
        Recover recover = new Recover(STREAM, scene.move(STREAM, 1, 2, 3, 4, 5).epoch(), "n5", 7, 0);
        scene.node(1).running = false;
        scene.retire(2);
        scene.pass(2_000);
        scene.retire(3);
        scene.retire(1);
        scene.pass(10_000);

        assertThat(scene.rejection(recover)).contains("confirm-stopped 1 2 3");
    }

    @Test
    void aSoleMemberInAMoveCanServeWithItsNextQuorumInPlaceOfItsWitnesses() {
        scene.create(1, "s");
        scene.pass(2_000);
        scene.change(1, new RecordChange.Plan(STREAM, 1, NodeList.of(1, 2), 0));
        scene.node(2).running = false;
        scene.retire(1);
        scene.pass(10_000);

        assertThat(scene.rejection(new Recover(STREAM, 2, "n3", 7, 0))).contains("confirm-stopped 1`");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theWaitForRetriesBeginsOnlyOnceTheOldNodesAreFenced(boolean byTheOperator) {
        scene.create(1, "s");
        scene.pass(2_000);
        NodeList witnesses = scene.node(1).panel.members();
        witnesses.stream().forEach(id -> scene.node(id).running = false);
        scene.retire(1);
        scene.pass(300_000);
        var timedFromBefore = new CheckedRecovery(LOSING_IDS, scene.view().version(), 0, 0);

        if (byTheOperator) {
            scene.ask(new AdminRequest.ConfirmStopped(1));
        } else {
            witnesses.stream().forEach(id -> scene.node(id).running = true);
        }

        scene.pass(239_000);
        assertThat(scene.ask(new AdminRequest.GetRecoveryWait(STREAM))).isNotEqualTo(new RegistryReply.RecoveryWait(0));
        scene.pass(3_000);
        assertThat(scene.rejection(timedFromBefore)).contains("too early");
        assertThat(scene.ask(new CheckedRecovery(LOSING_IDS, scene.view().version(), 0, 0)))
                .isInstanceOf(Records.class);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 4"})
    void anUncommittedEndIsBelowTheCutOnlyIfTheLastBootWroteIt(int endBoot, long cut) {
        scene.start(scene.node(1));
        scene.create(1, "s");
        scene.retireStopped(1);

        scene.ask(new CheckedRecovery(new Recover(STREAM, 1, "n2", 7, 0), 0, 3, 4, endBoot));

        assertThat(scene.record(STREAM).recovery().cut()).isEqualTo(cut);
    }

    @Test
    void aSalvageGivesACutOnlyToWhatApplicationsCreateWhileItIsRestored() {
        scene.ask(new AdminRequest.MarkRestored("a/backup/"));
        scene.ask(new AdminRequest.MarkSalvage("a/", true));
        List.of("a/during", "b").forEach(name -> scene.create(1, name));
        scene.ask(new AdminRequest.CreateStreams(
                List.of(new NewStream(StreamName.of("a/saved"), 1, Retention.EVERYTHING))));
        scene.ask(new AdminRequest.MarkSalvage("a/", false));
        List.of("a/after", "a/backup/after").forEach(name -> scene.create(1, name));

        assertThat(List.of("a/after", "a/backup/after", "a/during", "a/saved", "b"))
                .filteredOn(name -> scene.record(StreamName.of(name)).recovery().awaitsReset())
                .containsExactly("a/backup/after", "a/during");
    }

    @Test
    void onlyStreamsThatAreCreatedUnderARestoredPrefixStartWithACut() {
        List.of("a/b", "a/", "c").forEach(prefix -> scene.ask(new AdminRequest.MarkRestored(prefix)));
        List.of("a", "a/c", "b", "c").forEach(name -> scene.create(1, name));
        scene.ask(new AdminRequest.CreateStreams(
                List.of(new NewStream(StreamName.of("a/imported"), 1, Retention.EVERYTHING))));
        scene.ask(new AdminRequest.UnmarkRestored());
        scene.create(1, "a/d");

        assertThat(List.of("a", "a/c", "a/d", "a/imported", "b", "c"))
                .filteredOn(name -> scene.record(StreamName.of(name)).recovery().awaitsReset())
                .containsExactly("a/c", "a/imported", "c");
    }

    @Test
    void aLateRestoreUndoesNeitherAResetNorARecovery() {
        scene.create(1, "s");
        var restore = new AdminRequest.RecordRestore(STREAM, 1, ForcedRecovery.UNSAVED);
        scene.ask(restore);
        assertThat(scene.record(STREAM).recovery()).isEqualTo(ForcedRecovery.UNSAVED);
        scene.ask(new ConfirmReset(STREAM, 1));

        scene.ask(restore);
        assertThat(scene.record(STREAM).recovery().awaitsReset()).isFalse();

        scene.retireStopped(1);
        scene.ask(new CheckedRecovery(new Recover(STREAM, 3, "n2", 7, 0), 0, 3, 4));
        ForcedRecovery forced = scene.record(STREAM).recovery();
        scene.ask(new AdminRequest.RecordRestore(STREAM, 4, ForcedRecovery.UNSAVED));
        assertThat(scene.record(STREAM).recovery()).isEqualTo(forced.withCuts(forced.cut(), 0));
    }

    @Test
    void aRestoreOrARecoveryGivesWayOnlyToARestoreOfItsOwnEpoch() {
        ForcedRecovery first = ForcedRecovery.NONE.thenRestored(9, 2, GoneIds.NONE);
        ForcedRecovery later = ForcedRecovery.NONE.thenRestored(9, 5, GoneIds.NONE);
        StreamName restored = StreamName.of("restored");
        scene.ask(new AdminRequest.CreateStreams(List.of(new NewStream(restored, 1, Retention.EVERYTHING, first))));
        scene.ask(new AdminRequest.RecordRestore(restored, 9, later));
        scene.ask(new AdminRequest.RecordRestore(restored, 9, first));
        assertThat(scene.record(restored).recovery()).isEqualTo(later);

        scene.create(1, "s");
        scene.retireStopped(1);
        scene.ask(new CheckedRecovery(new Recover(STREAM, 1, "n2", 7, 0), 0, 3, 4));
        ForcedRecovery other = ForcedRecovery.NONE.thenRestored(2, 5, GoneIds.NONE);
        assertThat(scene.rejection(new AdminRequest.RecordRestore(restored, 10, other)))
                .contains("takes only");
        assertThat(scene.rejection(new AdminRequest.RecordRestore(STREAM, 2, later)))
                .contains("takes only");
        scene.ask(new AdminRequest.RecordRestore(
                STREAM, 2, scene.record(STREAM).recovery().restoringTo(9)));
        assertThat(scene.record(STREAM).recovery().modeAt(4)).isEqualTo(new StreamMode.Restoring(9));
        assertThat(scene.record(STREAM).recovery().modeAt(9)).isEqualTo(new StreamMode.AwaitingReset(4));
    }

    @ParameterizedTest
    @ValueSource(longs = {10, ForcedRecovery.STANDBY_CUT})
    void recoveriesKeepAStreamShutUntilItsRestoreOrMirrorIsGivenUp(long owedEnd) {
        StreamName stream = restoredTo(owedEnd);
        StreamMode shut = scene.record(stream).recovery().modeAt(4);

        recoverLosingEvents(stream, 4);
        assertThat(scene.record(stream).recovery().modeAt(4)).isEqualTo(shut);
        recoverLosingEvents(stream, 3);
        StreamRecord recovered = scene.record(stream);
        assertThat(recovered.recovery().modeAt(3)).isEqualTo(shut);

        scene.ask(new AdminRequest.RecordRestore(
                stream, recovered.epoch(), recovered.recovery().givenUpAt(3)));
        assertThat(scene.record(stream).recovery().modeAt(3)).isEqualTo(new StreamMode.AwaitingReset(3));
        assertThat(scene.record(stream).recovery().epoch())
                .isEqualTo(recovered.recovery().epoch());
    }

    @Test
    void aStreamThatHasAllItsRestoredEventsIsOpenAfterARecovery() {
        StreamName stream = restoredTo(10);

        recoverLosingEvents(stream, 12);

        assertThat(scene.record(stream).recovery().modeAt(12)).isEqualTo(new StreamMode.AwaitingReset(10));
    }

    private StreamName restoredTo(long end) {
        StreamName stream = end == ForcedRecovery.STANDBY_CUT ? Standby.MARK : STREAM;
        ForcedRecovery restore = ForcedRecovery.NONE.thenRestored(9, end, GoneIds.NONE);
        scene.ask(new AdminRequest.CreateStreams(List.of(new NewStream(stream, 1, Retention.EVERYTHING, restore))));
        return stream;
    }

    private void recoverLosingEvents(StreamName stream, long end) {
        StreamRecord lost = scene.record(stream);
        int owner = lost.quorum().get(0);
        scene.retireStopped(owner);
        var recover =
                new Recover(stream, lost.epoch(), "n" + (owner % 5 + 1), end, 0, 0, 0, Rank.of(new byte[2]), false);
        assertThat(scene.ask(new CheckedRecovery(recover, 0, end, end))).isInstanceOf(Records.class);
    }

    @Test
    void aLateConfirmationDoesNotCoverALaterRecovery() {
        scene.create(1, "s");
        scene.retireStopped(1);
        scene.ask(new CheckedRecovery(new Recover(STREAM, 1, "n2", 7, 0), 0, 3, 4));
        scene.retireStopped(2);
        scene.ask(new CheckedRecovery(new Recover(STREAM, 2, "n3", 8, 0), 0, 9, 9));

        assertThat(scene.rejection(new ConfirmReset(STREAM, 2))).contains("epoch 3");
        assertThat(scene.record(STREAM).recovery().unconfirmedCut()).isEqualTo(4);
        scene.ask(new ConfirmReset(STREAM, 3));
        assertThat(scene.record(STREAM).recovery().awaitsReset()).isFalse();
    }
}
