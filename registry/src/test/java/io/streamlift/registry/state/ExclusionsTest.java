package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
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
