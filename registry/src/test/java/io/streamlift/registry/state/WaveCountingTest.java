package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.CountMoves;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RegistryReply.Moves;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.RecordTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How long a wave takes to count its streams, in ticks of {@link RecordTable#SCAN_ROWS} records, and that the count is exact. */
class WaveCountingTest {
    private static final int STREAMS = 5 * RecordTable.SCAN_ROWS;

    @Test
    void aWaveOfEverythingIsCountedAsItStarts() {
        Scene scene = new Scene(3);
        List<StreamName> streams = scene.createAtHome("s", STREAMS);
        scene.move(streams.getFirst(), 1, 2, 3);

        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));

        assertThat(scene.wave(wave))
                .extracting(WaveStatus::counted, WaveStatus::selected, WaveStatus::upgraded)
                .containsExactly(true, (long) STREAMS, 1L);
        assertThat(scene.running().stream()
                        .flatMap(node -> scene.beat(node).jobs().stream())
                        .mapToLong(Job::streamsLeft)
                        .sum())
                .isEqualTo(STREAMS - 1);
    }

    @Test
    void itsMovesLeaveOutStreamsThatWereAtItsGoalOrAreCreatedThere() {
        Scene scene = new Scene(3);
        List<StreamName> streams = scene.createAtHome("s", 10);
        streams.subList(0, 7).forEach(stream -> scene.move(stream, 1, 2, 3));

        long wave = scene.startWave(WaveSpec.of(Selection.ofPrefix("s"), 3));
        scene.move(streams.getLast(), 1, 2, 3);
        scene.tick();
        scene.create(1, "s, created meanwhile");
        long recounting = scene.startWave(WaveSpec.of(Selection.ofPrefix("s, none"), 3));
        scene.registry = new Registry(scene.store);
        scene.settle();

        assertThat(scene.wave(wave).upgraded()).isEqualTo(11);
        assertThat(scene.ask(new CountMoves())).isEqualTo(new Moves(Map.of(wave, 3L, recounting, 0L)));
    }

    @Test
    void aWaveOfOneNodeScansOnlyItsStreams() {
        Scene scene = new Scene(10);
        List<StreamName> streams = scene.createAtHome("s", STREAMS);
        long onNode = scene.quorums(streams).stream()
                .filter(quorum -> quorum.contains(4))
                .count();

        long wave = scene.startWave(WaveSpec.of(Selection.ofNode("n4"), 3));
        scene.tick();

        assertThat(scene.wave(wave))
                .extracting(WaveStatus::counted, WaveStatus::selected)
                .containsExactly(true, onNode);
    }

    @Test
    void streamsThatComeToItsNodeOrLeaveItDuringTheSweepAreCountedOnce() {
        Scene scene = new Scene(6);
        scene.ask(new SetDefaultFactor(2));
        List<StreamName> streams = scene.createAtHome("s", STREAMS);
        List<StreamName> on =
                streams.stream().filter(stream -> scene.record(stream).lists(4)).toList();
        List<StreamName> off = streams.stream()
                .filter(stream -> !scene.record(stream).lists(4))
                .toList();

        long wave = scene.startWave(WaveSpec.of(Selection.ofNode("n4"), 3));
        scene.tick();
        assertThat(scene.wave(wave).counted()).isFalse();
        for (List<StreamName> some : List.of(on.subList(0, 2), on.reversed().subList(0, 2))) {
            some.forEach(stream -> scene.move(stream, 1, 2, 3));
            scene.move(some.getFirst(), 4, 5, 6);
        }
        scene.registry = new Registry(scene.store);
        assertThat(List.of(scene.move(off.getFirst(), 4, 5), scene.move(off.getLast(), 5, 4)))
                .extracting(StreamRecord::factor)
                .containsOnly(2);
        while (!scene.wave(wave).counted()) {
            scene.tick();
        }

        assertThat(scene.wave(wave))
                .extracting(WaveStatus::selected, WaveStatus::upgraded)
                .containsExactly(on.size() + 2L, 4L);
    }

    @Test
    void aNewWaveDoesNotWaitForAnEarlierOneToBeCounted() {
        Scene scene = new Scene(3);
        scene.createAtHome("long", 4 * STREAMS);
        scene.createAtHome("short", 10);
        long earlier = scene.startWave(WaveSpec.of(Selection.ofPrefix("long"), 3));

        long later = scene.startWave(WaveSpec.of(Selection.ofPrefix("short"), 3));
        while (!scene.wave(later).counted()) {
            scene.tick();
        }

        assertThat(scene.wave(earlier).counted()).isFalse();
    }

    @Test
    void aWaveThatIsTakenOverWholeKeepsItsCounts() {
        Scene scene = new Scene(4);
        List<StreamName> streams = scene.createAtHome("s", 10);
        scene.createAtHome("t", 5);
        long earlier = scene.startWave(WaveSpec.of(Selection.ofPrefix("s"), 3));
        scene.tick();
        streams.subList(0, 4).forEach(stream -> scene.move(stream, 1, 2, 3));

        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));

        assertThat(scene.wave(earlier))
                .extracting(WaveStatus::counted, WaveStatus::selected, WaveStatus::upgraded)
                .containsExactly(true, 10L, 4L);
        assertThat(scene.wave(earlier).obstacle())
                .isEqualTo("6 streams are short of its goal, and " + WaveStatus.TAKEN_OVER);
        scene.settle();
        assertThat(scene.wave(earlier))
                .extracting(WaveStatus::state, WaveStatus::upgraded)
                .containsExactly(WaveStatus.State.DONE, 10L);
    }

    @Test
    void theNodesThatHaveWorkShareTheClustersOpenMoves() {
        Scene scene = new Scene(6);
        scene.createAtHome("s", 200);

        long ofOne = scene.startWave(WaveSpec.of(Selection.ofNode("n4"), 3));
        scene.tick();
        assertThat(scene.beat(scene.node(4)).jobs())
                .extracting(Job::mostOpenMoves)
                .containsExactly(150_000);

        scene.ask(new AdminRequest.CancelWave(ofOne));
        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        assertThat(scene.beat(scene.node(4)).jobs())
                .extracting(Job::mostOpenMoves)
                .containsExactly(25_000);
    }
}
