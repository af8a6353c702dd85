package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest.ListStreams;
import io.streamlift.protocol.registry.AdminRequest.Recover;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RecordChange.Abort;
import io.streamlift.protocol.registry.RecordChange.Dropped;
import io.streamlift.protocol.registry.RecordChange.Plan;
import io.streamlift.protocol.registry.RecordChange.Retain;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Streams;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordsTest {
    private static final StreamName STREAM = StreamName.of("s");

    private final Scene scene = new Scene(6);

    @Test
    void onlyTheFirstOfRacingChangesApplies() {
        StreamRecord created = scene.create(1, "s");
        assertThat(scene.create(2, "s")).isEqualTo(created);
        StreamRecord planned = new StreamRecord(2, NodeList.of(1), NodeList.of(2));
        StreamRecord aborted = new StreamRecord(3, NodeList.of(1), NodeList.EMPTY);
        assertThat(scene.change(
                        1,
                        new Plan(STREAM, 1, NodeList.of(2)),
                        new Plan(STREAM, 1, NodeList.of(3)),
                        new Abort(STREAM, 2),
                        scene.promotion(STREAM, planned)))
                .containsExactly(planned, planned, aborted, aborted);
    }

    @Test
    void retentionOutlastsEveryOtherChange() {
        Retention limited = new Retention(5, 60_000, 100, false);
        scene.create(1, "s");
        scene.change(1, new Retain(STREAM, 1, limited), new Plan(STREAM, 2, NodeList.of(2)), new Abort(STREAM, 3));
        int epoch = scene.move(STREAM, 2).epoch();
        scene.retireStopped(2);

        assertThat(scene.ask(new Recover(STREAM, epoch, "n3", 7, 0)))
                .isEqualTo(new Records(List.of(new StreamRecord(
                        epoch + 1,
                        NodeList.of(3),
                        NodeList.EMPTY,
                        limited,
                        new ForcedRecovery(epoch + 1, 7).withCuts(0, 0)))));
    }

    @Test
    void aChangeOfRetentionEndsAMoveAndNeverBringsAnythingBack() {
        Retention five = Retention.EVERYTHING.from(5);
        assertThat(scene.change(1, new Retain(STREAM, 0, five))).containsExactly(StreamRecord.NONE);
        scene.create(1, "s");
        scene.change(1, new Plan(STREAM, 1, NodeList.of(2)));
        StreamRecord truncated = new StreamRecord(3, NodeList.of(1), NodeList.EMPTY, five);
        StreamRecord deleted = new StreamRecord(4, NodeList.of(1), NodeList.EMPTY, new Retention(5, 0, 0, true));

        assertThat(scene.change(
                        1,
                        new Retain(STREAM, 2, five),
                        new Retain(STREAM, 2, five.from(6)),
                        new Retain(STREAM, 3, Retention.EVERYTHING.from(4)),
                        new Retain(STREAM, 3, deleted.retention()),
                        new Retain(STREAM, 4, five)))
                .containsExactly(truncated, truncated, truncated, deleted, deleted);
        assertThat(scene.jobKinds(2)).containsExactly(Job.Kind.DROP);
    }

    @Test
    void aPlanThatIsNoQuorumChangesNothing() {
        StreamRecord created = scene.create(1, "s");
        scene.retire(6);
        for (NodeList next :
                List.of(NodeList.EMPTY, NodeList.of(2, 2), NodeList.of(99), NodeList.of(0), NodeList.of(1, 6))) {
            assertThat(scene.change(1, new Plan(STREAM, 1, next))).containsExactly(created);
        }
    }

    @Test
    void aNewStreamNeverHasFewerNodesThanTheDefaultFactor() {
        Scene three = new Scene(3);
        three.ask(new SetDefaultFactor(3));
        three.kill(3);
        assertThat(three.create(2, "a").quorum()).isEqualTo(NodeList.of(2, 1, 3));
        three.retire(3);
        assertThat(three.create(2, "b").exists()).isFalse();
    }

    @Test
    void aLateDroppedDoesNotCoverACopyMadeSince() {
        scene.create(1, "s");
        int firstLeftOut = scene.move(STREAM, 2).epoch();
        assertThat(scene.jobKinds(1)).containsExactly(Job.Kind.DROP);
        scene.move(STREAM, 1);
        assertThat(scene.jobKinds(1)).isEmpty();
        int leftOutAgain = scene.move(STREAM, 3).epoch();

        scene.change(1, new Dropped(STREAM, firstLeftOut));
        assertThat(scene.jobKinds(1)).containsExactly(Job.Kind.DROP);
        scene.change(1, new Dropped(STREAM, leftOutAgain));
        assertThat(scene.jobKinds(1)).isEmpty();
    }

    @Test
    void repairWaitsForTheGracePeriodAndReplacesOnlyTheDeadMember() {
        scene.ask(new SetDefaultFactor(3));
        List<StreamName> streams = scene.createAtHome("s", 300);
        List<NodeList> before = scene.quorums(streams);
        scene.kill(2);
        scene.settle();
        assertThat(scene.quorums(streams)).isEqualTo(before);
        assertThat(scene.status().degraded())
                .isEqualTo(before.stream().filter(quorum -> quorum.contains(2)).count());

        scene.pass(60_000);
        scene.settle();
        List<NodeList> after = scene.quorums(streams);
        for (int i = 0; i < streams.size(); i++) {
            assertThat(after.get(i).stream().map(id -> id % 3).distinct()).hasSize(3);
            assertThat(before.get(i).filter(id -> id != 2).all(after.get(i)::contains))
                    .isTrue();
        }
        assertThat(scene.status().degraded()).isZero();
    }

    @Test
    void noRepairIsListedUntilThereIsANodeToRepairOnto() {
        Scene three = new Scene(3);
        three.ask(new SetDefaultFactor(3));
        three.create(1, "s");
        three.retire(3);
        assertThat(three.jobKinds(1)).isEmpty();
        three.add();
        assertThat(three.jobKinds(1)).containsExactly(Job.Kind.REPAIR);
        assertThat(three.jobKinds(2)).isEmpty();
    }

    @Test
    void theFirstNodesBackFromAnOutageOfAllDoNotRepairTheRest() {
        scene.ask(new SetDefaultFactor(3));
        scene.createAtHome("s", 100);
        scene.nodes.forEach(node -> node.running = false);
        scene.pass(120_000);
        List.of(1, 2, 3, 4, 5).forEach(id -> scene.start(scene.node(id)));
        assertThat(IntStream.rangeClosed(1, 5).mapToObj(scene::jobKinds)).allMatch(List::isEmpty);
    }

    @Test
    void syncingDegradedWaitingAndLostAreCountedApart() {
        List.of("syncing", "degraded").forEach(name -> scene.create(1, name));
        scene.create(5, "waiting");
        scene.create(6, "lost");
        scene.move(StreamName.of("degraded"), 1, 2, 5);
        scene.change(1, new Plan(StreamName.of("syncing"), 1, NodeList.of(1, 2, 3)));
        scene.kill(5);
        scene.retire(6);

        ClusterStatus status = scene.status();
        assertThat(List.of(status.syncing(), status.degraded(), status.waiting(), status.lost()))
                .containsOnly(1L);
        assertThat(status.streamsByFactor()).containsExactly(3L, 0L, 1L, 0L, 0L);
        assertThat(Arrays.stream(StreamCondition.values())
                        .flatMap(condition ->
                                ((Streams) scene.ask(new ListStreams(condition, null, 10))).streams().stream())
                        .map(entry -> entry.stream().toString()))
                .containsExactly("degraded", "waiting", "lost", "syncing");
    }

    @Test
    void onlyALostStreamCanBeForcedOntoANode() {
        scene.create(1, "s");
        int epoch = scene.move(STREAM, 1, 2, 3).epoch();
        scene.retire(1);
        scene.kill(2);
        assertThat(scene.rejection(new Recover(STREAM, epoch, "n3", 7, 0))).contains("not lost");
        assertThat(scene.rejection(new Retire("n2", false))).contains("1 streams would be lost");
        scene.retireStopped(2);
        assertThat(scene.rejection(new Recover(STREAM, epoch - 1, "n3", 7, 0))).contains("is at epoch");

        Records recovered = new Records(List.of(new StreamRecord(
                epoch + 1,
                NodeList.of(3),
                NodeList.EMPTY,
                Retention.EVERYTHING,
                new ForcedRecovery(epoch + 1, 7).withCuts(0, 0))));
        assertThat(scene.ask(new Recover(STREAM, epoch, "n3", 7, 0))).isEqualTo(recovered);
        assertThat(scene.ask(new Recover(STREAM, epoch, "n3", 7, 0))).isEqualTo(recovered);
        assertThat(scene.status().lost()).isZero();
    }

    @Test
    void aRecoveryNeedsItsNodeUpInTheBootThatWasInspected() {
        int epoch = scene.create(1, "s").epoch();
        scene.retire(1);
        scene.kill(2);
        assertThat(scene.rejection(new Recover(STREAM, epoch, "n2", 7, 0, 2, 1)))
                .contains("is down");
        int boot = scene.start(scene.node(2)).boot();
        assertThat(scene.rejection(new Recover(STREAM, epoch, "n2", 7, 0, 2, boot - 1)))
                .contains("has restarted");
        assertThat(scene.rejection(new Recover(STREAM, epoch, "n2", 7, 0, 3, boot)))
                .contains("has restarted");

        assertThat(scene.ask(new Recover(STREAM, epoch, "n2", 7, 0, 2, boot))).isInstanceOf(Records.class);
    }
}
