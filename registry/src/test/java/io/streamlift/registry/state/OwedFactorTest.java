package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream gets the replicas that it was given, and counts as degraded until then. */
class OwedFactorTest {
    private static final StreamName STREAM = StreamName.of("chat/1");

    private final Scene scene = new Scene(5);

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 5})
    void aWaveThatIsCancelledLeavesTheStreamOwedItsOldFactor(int goal) {
        createOn(1, 2, 3);
        long wave = startPaused("chat/", goal);
        keepOnly(1, 2);
        assertThat(scene.status().degraded()).isOne();

        scene.ask(new AdminRequest.CancelWave(wave));
        scene.settle();

        assertThat(scene.record(STREAM).factor()).isEqualTo(3);
        assertThat(scene.status().degraded()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void repairGivesBackTheOldFactorDuringAPauseAndTheWaveThenGivesItsOwn(int goal) {
        createOn(1, 2, 3);
        keepOnly(1, 2);
        long wave = startPaused("chat/", goal);

        scene.settle();
        assertThat(scene.record(STREAM).factor()).isEqualTo(3);

        scene.ask(new AdminRequest.ResumeWave(wave));
        scene.settle();
        assertThat(scene.record(STREAM).factor()).isEqualTo(goal);
        assertThat(scene.status().degraded()).isZero();
    }

    @Test
    void aStreamThatHasTheWavesFactorAlreadyIsOwedNothing() {
        createOn(1, 2, 3);
        keepOnly(1, 2);

        scene.startWave(WaveSpec.of(Selection.ofPrefix("chat/"), 2));
        scene.settle();

        assertThat(scene.record(STREAM).factor()).isEqualTo(2);
        assertThat(scene.status().degraded()).isZero();
    }

    @Test
    void aCancelledWaveThatStillContendsDoesNotBlockRepair() {
        createOn(1, 2, 3);
        scene.create(1, "mail/1");
        startPaused("mail/", 3);
        scene.ask(new AdminRequest.CancelWave(startPaused("chat/", 4)));
        scene.pass(40_000);
        keepOnly(1, 2);

        scene.settle();

        assertThat(scene.record(STREAM).factor()).isEqualTo(3);
    }

    @Test
    void withTooFewNodesForItsFactorAStreamStillGetsAThirdReplica() {
        createOn(1, 2, 3, 4, 5);
        keepOnly(1, 2, 3);
        keepOnly(1, 2);
        scene.kill(5);

        scene.settle();
        assertThat(scene.record(STREAM).factor()).isEqualTo(3);
        assertThat(scene.status().degraded()).isOne();

        scene.start(scene.node(5));
        scene.settle();
        assertThat(scene.record(STREAM).factor()).isEqualTo(5);
    }

    @Test
    void aStandbysStreamGrowsAsItsNodesJoin() {
        Scene standby = new Scene(1);
        ForcedRecovery mirrored = ForcedRecovery.NONE.thenRestored(1, ForcedRecovery.STANDBY_CUT, GoneIds.NONE);
        standby.ask(new AdminRequest.CreateStreams(
                List.of(new NewStream(Standby.MARK, 1, Retention.EVERYTHING, mirrored))));
        standby.ask(new AdminRequest.CreateStreams(List.of(new NewStream(STREAM, 3, Retention.EVERYTHING, mirrored))));
        assertThat(standby.record(STREAM).factor()).isOne();
        assertThat(standby.status().degraded()).isOne();

        standby.add();
        standby.add();
        standby.settle();

        assertThat(standby.record(STREAM).factor()).isEqualTo(3);
        assertThat(standby.status().degraded()).isZero();
    }

    private void createOn(int... nodes) {
        scene.create(1, STREAM.toString());
        scene.move(STREAM, nodes);
    }

    private long startPaused(String prefix, int factor) {
        long wave = scene.startWave(WaveSpec.of(Selection.ofPrefix(prefix), factor));
        scene.ask(new AdminRequest.PauseWave(wave));
        scene.pass(1_000);
        return wave;
    }

    /** As after a vouch. */
    private void keepOnly(int... staying) {
        int epoch = scene.record(STREAM).epoch();
        Rank rank = Rank.of(new byte[] {1});
        scene.change(
                1,
                new RecordChange.Exclude(
                        STREAM,
                        IntStream.of(staying)
                                .mapToObj(id -> scene.node(id).disk())
                                .toList(),
                        epoch,
                        new Exclusion(epoch + 1, rank, rank)));
        assertThat(scene.record(STREAM).factor()).isEqualTo(staying.length);
    }
}
