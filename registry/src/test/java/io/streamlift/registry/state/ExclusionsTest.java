package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Excluded;
import io.streamlift.protocol.registry.RegistryReply.Probe;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.RestartSafety;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream is on five nodes, and the best log of those that stay has the rank 5. */
class ExclusionsTest {
    private static final StreamName STREAM = StreamName.of("s");

    private final Scene scene = new Scene(5);
    private int oldEpoch;

    @BeforeEach
    void createTheStream() {
        scene.create(1, "s");
        oldEpoch = scene.move(STREAM, 1, 2, 3, 4, 5).epoch();
    }

    @Test
    void aMajorityStaysAndTheStreamIsOwedItsFactor() {
        assertThat(exclude(oldEpoch, 1, 2).factor()).isEqualTo(5);

        assertThat(exclude(oldEpoch, 1, 2, 3).quorum()).isEqualTo(NodeList.of(1, 2, 3));
        assertThat(scene.status().degraded()).isOne();
    }

    @Test
    void itIsRefusedOnceAMemberThatStaysHasStartedAgain() {
        RecordChange change = exclusionOf(oldEpoch, 1, 2, 3);
        scene.kill(2);
        scene.start(scene.node(2));

        assertThat(scene.change(1, change).getFirst().epoch()).isEqualTo(oldEpoch);
    }

    @Test
    void aStreamThatIsDeletedForGoodCanStillBeGivenANewEpoch() {
        Retention deleted = new Retention(0, Retention.UNLIMITED, Retention.UNLIMITED, true);
        Retention revived = new Retention(0, Retention.UNLIMITED, Retention.UNLIMITED, false);
        scene.change(1, new RecordChange.Retain(STREAM, oldEpoch, deleted));
        scene.change(1, new RecordChange.Retain(STREAM, oldEpoch + 1, revived));

        var record = scene.change(1, new RecordChange.Retain(STREAM, oldEpoch + 1, deleted))
                .getFirst();

        assertThat(record.epoch()).isEqualTo(oldEpoch + 2);
        assertThat(record.retention()).isEqualTo(deleted);
    }

    @Test
    void itIsRefusedInMidMove() {
        scene.change(1, new RecordChange.Plan(STREAM, oldEpoch, NodeList.of(1, 2, 3)));

        assertThat(exclude(oldEpoch, 1, 2, 3).factor()).isEqualTo(5);
    }

    @Test
    void aSecondOneNeedsAMajorityOfTheFirstQuorumUntilALogHasALaterMark() {
        int epoch = exclude(oldEpoch, 1, 2, 3).epoch();

        assertThat(exclude(oldEpoch, 1, 2).factor()).isEqualTo(3);
        assertThat(exclude(epoch, 1, 2).factor()).isEqualTo(2);
    }

    @Test
    void thatHoldsOnceTheExcludedAreRetiredAndForThoseThatWereRetiredBefore() {
        scene.retire(5);
        exclude(oldEpoch, 1, 2, 3);
        scene.retire(4);

        assertThat(exclude(oldEpoch, 1, 2).factor()).isEqualTo(3);
    }

    @Test
    void repairAsksForTheMarkBeforeItGivesTheFactorBack() {
        int epoch = exclude(oldEpoch, 1, 2, 3).epoch();
        scene.change(1, new RecordChange.MarkCommitted(STREAM, oldEpoch));
        scene.registry = new Registry(scene.store);
        assertThat(lastExclusion()).isEqualTo(new LastExclusion(epoch, 5));
        assertThat(repairTarget()).isEqualTo(NodeList.of(1, 2, 3));

        scene.change(1, new RecordChange.MarkCommitted(STREAM, epoch));
        scene.registry = new Registry(scene.store);

        assertThat(lastExclusion()).isEqualTo(new LastExclusion(epoch, 0));
        assertThat(repairTarget().size()).isEqualTo(5);
    }

    @Test
    void aPromotionShowsThatTheMarkIsCommittedAndTheEpochIsRemembered() {
        int epoch = exclude(oldEpoch, 1, 2, 3).epoch();

        scene.move(STREAM, 1, 2, 3, 4, 5);

        assertThat(lastExclusion()).isEqualTo(new LastExclusion(epoch, 0));
    }

    /** No heartbeat has said yet that the others wait for it. */
    @Test
    void untilThenTheStreamWaitsForARetiredMemberWhateverIsVouchedFor() {
        exclude(oldEpoch, 1, 2, 3);
        scene.kill(3);

        assertThat(scene.askUntilAnswered(new AdminRequest.Retire("n3", true))).isInstanceOf(Done.class);
        scene.vouch();

        assertThat(scene.view().needsRecovery(scene.record(STREAM))).isTrue();
    }

    @Test
    void ifThatLossIsAcceptedEveryExcludedCopyMustBeSaved() {
        int epoch = exclude(oldEpoch, 1, 2, 3).epoch();

        scene.retire(3);

        assertThat(mayFree(oldEpoch, rank(5))).isFalse();
        scene.change(1, new RecordChange.MarkCommitted(STREAM, epoch));
        assertThat(mayFree(oldEpoch, rank(5))).isFalse();
        assertThat(mayFree(oldEpoch, Rank.LOWEST)).isTrue();
    }

    @Test
    void onlyACopyFromBeforeItThatOutranksTheLogMustBeSaved() {
        int epoch = exclude(oldEpoch, 1, 2, 3).epoch();

        assertThat(mayFree(oldEpoch, rank(5))).isTrue();
        assertThat(mayFree(oldEpoch, rank(200))).isFalse();
        assertThat(mayFree(0, Rank.UNKNOWN)).isFalse();
        assertThat(mayFree(epoch + 1, rank(200))).isTrue();
    }

    @Test
    void thatHoldsAfterAPlanHasListedTheNodeAgainAndBeenAborted() {
        int epoch = exclude(oldEpoch, 1, 2, 3).epoch();
        scene.change(4, new RecordChange.Left(STREAM, epoch));
        scene.change(1, new RecordChange.Plan(STREAM, epoch, NodeList.of(1, 2, 3, 4, 5)));
        assertThat(scene.change(1, new RecordChange.Abort(STREAM, epoch + 1))
                        .getFirst()
                        .epoch())
                .isEqualTo(epoch + 2);

        assertThat(mayFree(oldEpoch, rank(6))).isFalse();
        assertThat(scene.ask(new NodeRequest.GetExclusion(4, STREAM)))
                .isEqualTo(new Excluded(new Exclusion(epoch, rank(5), rank(4))));
    }

    @Test
    void aRetirementSaysHowManyStreamsGoOnWithoutTheNode() {
        int epoch = exclude(oldEpoch, 1, 2, 3).epoch();
        scene.move(STREAM, 2, 1, 3);
        scene.change(5, new RecordChange.Dropped(STREAM, epoch));
        scene.kill(4);
        scene.kill(5);

        assertThat(retire("n4")).contains("1 streams go on without it after a vouch");
        assertThat(retire("n5")).doesNotContain("vouch");
    }

    @Test
    void aRestartOfOneOfTwoMembersThatStayedPutsAReplicatedStreamAtRisk() {
        exclude(exclude(oldEpoch, 1, 2, 3).epoch(), 1, 2);

        var probe = (Probe) scene.ask(new AdminRequest.ProbePeers("n1"));
        var safety = (RestartSafety) scene.ask(new AdminRequest.CheckRestart("n1", probe.number()));

        assertThat(safety.atRisk()).isOne();
        assertThat(safety.unreplicated()).isZero();
    }

    @Test
    void anEmptyDiskDoesNotReplaceOneOfThem() {
        exclude(exclude(oldEpoch, 1, 2, 3).epoch(), 1, 2);
        scene.kill(1);
        Scene.Node replacement = new Scene.Node(scene.token(), "n1", "");
        replacement.replacesLostDisk = true;

        assertThat(scene.rejection(scene.bootOf(replacement))).contains("1 streams have no majority", "--force");
    }

    private LastExclusion lastExclusion() {
        return ((RegistryReply.ExcludedLast) scene.ask(new AdminRequest.GetLastExclusion(STREAM))).exclusion();
    }

    private NodeList repairTarget() {
        scene.tick();
        Job repair = scene.beat(scene.node(1)).jobs().getFirst();
        return scene.work(scene.node(1), repair).getFirst().target();
    }

    private String retire(String node) {
        return ((Done) scene.askUntilAnswered(new AdminRequest.Retire(node, false))).message();
    }

    private StreamRecord exclude(int markEpoch, int... staying) {
        return scene.change(1, exclusionOf(markEpoch, staying)).getFirst();
    }

    private RecordChange exclusionOf(int markEpoch, int... staying) {
        return new RecordChange.Exclude(
                STREAM,
                IntStream.of(staying).mapToObj(id -> scene.node(id).disk()).toList(),
                markEpoch,
                new Exclusion(scene.record(STREAM).epoch() + 1, rank(5), rank(4)));
    }

    private boolean mayFree(int copyEpoch, Rank last) {
        var question = new NodeRequest.Change(
                scene.node(4).disk(), List.of(new RecordChange.MayFree(STREAM, copyEpoch, last)));
        return ((Records) scene.ask(question)).unmade().isEmpty();
    }

    private static Rank rank(int value) {
        return Rank.of(new byte[] {(byte) value});
    }
}
