package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** P7: streams lack a majority for some seconds. Once they take appends again, their tails follow. */
class TailsAfterOutageTest {
    private static final int STREAMS = 40;
    private static final int STEP_MILLIS = 50;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noAcknowledgedEventReachesItsTailMuchLater(long seed) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SplittableRandom random = new SplittableRandom(seed);
        List<SimStream> streams = IntStream.range(0, STREAMS)
                .mapToObj(number -> cluster.stream("room/" + number))
                .toList();
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        SimClient subscriber = cluster.addPatientClient();
        List<List<Response>> heard =
                streams.stream().map(stream -> subscriber.listen(stream, 0)).toList();
        cluster.runFor(ofSeconds(2));

        SimNode first = cluster.node("c");
        SimNode second = cluster.node("a");
        boolean firstStaysDead = seed % 3 == 0;
        first.crash();
        cluster.runFor(firstStaysDead ? ofSeconds(14) : ofMillis(1_400));
        second.crash();
        cluster.world().after(ofMillis(random.nextInt(500, 3_000)), second::start);
        if (!firstStaysDead) {
            cluster.world().after(ofMillis(random.nextInt(3_000, 12_000)), first::start);
        }

        List<Integer> lateMillis = new ArrayList<>(streams.stream().map(_ -> 0).toList());
        int worstMillis = 0;
        for (int step = 0; step < 25_000 / STEP_MILLIS; step++) {
            for (int i = 0; i < STREAMS; i++) {
                if ((step + i) % 20 == 0) {
                    var _ = streams.get(i).append("later");
                }
                boolean isBehind =
                        endOf(heard.get(i)) < streams.get(i).history().knownEnd();
                lateMillis.set(i, isBehind ? lateMillis.get(i) + STEP_MILLIS : 0);
                worstMillis = Math.max(worstMillis, lateMillis.get(i));
            }
            cluster.runFor(ofMillis(STEP_MILLIS));
        }

        assertThat(streams).allMatch(stream -> stream.history().knownEnd() > 1);
        assertThat(worstMillis).isLessThan(1_000);
    }

    private static long endOf(List<Response> heard) {
        return heard.getLast() instanceof Response.Delivery last
                ? last.firstPosition() + last.events().count()
                : 0;
    }
}
