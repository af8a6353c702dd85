package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A wave takes the streams that people are using first, and says how much of their traffic it has taken. */
class ActiveFirstTest {
    private static final int IDLE = 1_500;

    private final SimulatedCluster cluster = SimulatedCluster.of(59, "a", "b", "c");

    @Test
    void activeStreamsGoBesideIdleOnesButAheadWhateverTheirNamesAndTheBusiestGoFirst() {
        List<SimStream> idle = idle(written("chat/a", IDLE));
        List<SimStream> quiet = written("chat/y", 600);
        List<SimStream> busy = written("chat/z", 6);
        List<Traffic> writers = busy.stream()
                .map(stream -> new Traffic(cluster, stream, ofMillis(50)))
                .toList();
        cluster.runFor(ofSeconds(2));

        long wave = startSlowWave();
        cluster.runUntil(() -> countBegun(busy) == busy.size());
        assertThat(countBegun(quiet)).isLessThan(quiet.size() / 2);
        cluster.runUntil(() -> countMoved(quiet) >= quiet.size() / 2);
        assertThat(countMoved(idle)).isBetween(IDLE / 5L, IDLE / 2L);
        cluster.runUntil(() -> countMoved(quiet) >= quiet.size() * 3L / 4);
        assertThat(countMoved(idle)).as("the active streams stay ahead").isLessThan(IDLE * 2L / 3);

        cluster.registry().administer(new AdminRequest.SetWaveCap(wave, 0));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        writers.forEach(Traffic::finishWithNothingLost);
    }

    @Test
    void theyGoBeforeTheIdleStreamsOfAnEarlierWave() {
        List<SimStream> queued = idleOnA();
        List<SimStream> active = writtenOnA("later/", 40);
        startWaveBesideSlowRegistry("queued/");
        cluster.runFor(ofSeconds(10));
        startWaveBesideSlowRegistry("later/");

        cluster.runUntil(() -> countBegun(active) == active.size());
        assertThat(countBegun(queued)).isLessThan(queued.size() / 2);
    }

    @Test
    void aStreamThatWakesUpInTheWaveGoesAhead() {
        List<SimStream> queued = idleOnA();
        startWaveBesideSlowRegistry("queued/");
        cluster.runFor(ofSeconds(3));
        SimStream last = queued.getLast();
        last.appendAndAwaitAck("awake");

        cluster.runUntil(() -> last.record().epoch() > 1);
        assertThat(countBegun(queued)).isLessThan(queued.size() / 2);
    }

    @Test
    void theShareCountsOnlyTheWavesAppendsAndWeighsStreamsByThem() {
        idle(written("chat/a", 300));
        SimStream moved = written("chat/y", 1).getFirst();
        SimStream waiting = written("chat/z", 1).getFirst();
        moved.moveTo("a", "b", "c");
        cluster.runUntil(() -> moved.isSettledOn("a", "b", "c"));
        long wave = startSlowWave();
        cluster.registry().administer(new AdminRequest.PauseWave(wave));
        var _ = new Traffic(cluster, moved, ofMillis(10));
        var _ = new Traffic(cluster, waiting, ofMillis(30));
        var _ = new Traffic(cluster, cluster.stream("other"), ofMillis(10));

        cluster.runFor(ofSeconds(15));
        assertThat(shareAtGoal(wave)).isBetween(0.65, 0.85);

        cluster.registry().administer(new AdminRequest.ResumeWave(wave));
        cluster.runUntil(() -> waiting.record().factor() == 3);
        assertThat(shareAtGoal(wave)).isEqualTo(1.0);
    }

    private @Nullable Double shareAtGoal(long wave) {
        return ((RegistryReply.WaveAppends) cluster.registry().administer(new AdminRequest.GetWaveAppends(wave)))
                .shareAtGoal();
    }

    private long startSlowWave() {
        return cluster.startWave(WaveSpec.of(Selection.ofPrefix("chat/"), 3).withCap(40_000));
    }

    /** A cap holds back copies. This holds back the starts of moves. */
    private void startWaveBesideSlowRegistry(String prefix) {
        cluster.registry().slowBy(ofMillis(400));
        cluster.startWave(WaveSpec.of(Selection.ofPrefix(prefix), 3));
    }

    private List<SimStream> idleOnA() {
        return idle(writtenOnA("queued/", 3_000));
    }

    private List<SimStream> idle(List<SimStream> streams) {
        cluster.runFor(ofSeconds(130));
        return streams;
    }

    private List<SimStream> writtenOnA(String prefix, int count) {
        cluster.runFor(ofSeconds(2));
        int home = cluster.node("a").id();
        return written(
                prefix, count, name -> cluster.registry().view().slotOf(name).get(0) == home);
    }

    private List<SimStream> written(String prefix, int count) {
        return written(prefix, count, _ -> true);
    }

    private List<SimStream> written(String prefix, int count, Predicate<StreamName> wanted) {
        List<SimStream> streams = IntStream.iterate(10_000, number -> number + 1)
                .mapToObj(number -> StreamName.of(prefix + number))
                .filter(wanted)
                .limit(count)
                .map(cluster::stream)
                .toList();
        streams.stream()
                .map(stream -> stream.append("x".repeat(1_000)))
                .toList()
                .forEach(cluster::await);
        return streams;
    }

    private static long countMoved(List<SimStream> streams) {
        return streams.stream().filter(stream -> stream.record().factor() == 3).count();
    }

    private static long countBegun(List<SimStream> streams) {
        return streams.stream().filter(stream -> stream.record().epoch() > 1).count();
    }
}
