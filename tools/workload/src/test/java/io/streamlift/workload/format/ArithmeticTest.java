package io.streamlift.workload.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.Examples;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the code against the examples and formulas of workloads/FORMAT.md. */
class ArithmeticTest {
    private static final double MEAN_EVENT_BYTES = 426;

    private final Workload hearthline = Examples.file("hearthline");

    @ParameterizedTest
    @CsvSource({
        "0.002,  1,   5,  3,    76000,   8436, 0.9",
        "0.01,  10,   5,  3,   380000,  10180,  30",
        "0.1,    1,  14,  3,  3800000,  29800,  26",
        "1,      1, 140, 20, 38000000, 250000, 262"
    })
    void scalesAsTheTableSays(
            double scale, double depth, int nodes, int added, int streams, double appendRate, double gigabytes) {
        Workload scaled = new Scaling(scale, depth, null).apply(hearthline);
        Phase last = scaled.phases().getLast();
        Population population = new Population(scaled, depth);
        long events = IntStream.range(0, streams)
                .parallel()
                .mapToLong(population::historyOf)
                .sum();

        assertThat(scaled.nodes()).isEqualTo(nodes);
        assertThat(scaled.actions().getFirst()).isEqualTo(new Action.AddNodes(20, added));
        assertThat(scaled.streams()).isEqualTo(streams);
        assertThat(last.appendRate()
                        + last.hot().stream().mapToDouble(Phase.Hot::appendRate).sum())
                .isCloseTo(appendRate, within(1e-6));
        assertThat(events * MEAN_EVENT_BYTES / 1e9).isCloseTo(gigabytes, within(gigabytes < 1 ? 0.05 : 0.5));
    }

    @Test
    void theWaveOfHearthlineHasFiveMillionStreams() {
        assertThat(new Population(hearthline, 1)
                        .portion(hearthline.waves().getFirst().high()))
                .isEqualTo(5_000_000);
    }

    @Test
    void theNodesParameterCarriesTheAddedNodesAlong() {
        assertThat(new Scaling(1, 1, 70).apply(hearthline).actions()).contains(new Action.AddNodes(20, 10));
        assertThat(new Scaling(1, 1, 7).apply(hearthline).actions()).contains(new Action.AddNodes(20, 3));
        assertThat(Scaling.DEFAULT.apply(Examples.file("saturate")).nodes()).isEqualTo(5);
        assertThat(new Scaling(1, 1, 3).apply(Examples.file("saturate")).nodes())
                .isEqualTo(3);
    }

    @Test
    void ranksFollowTheStrideAndCanBeUndone() {
        // For 100 streams the stride is floor(61.8034), which is prime.
        Population population = new Population(WorkloadFile.parse(Examples.QUIET), 1);
        assertThat(IntStream.range(0, 3).map(population::ofRank)).containsExactly(61, 22, 83);
        // For 10,000 it is 6,180 and up: 6,181 is the first that is odd and no multiple of five.
        Population larger = new Population(Scaling.DEFAULT.apply(WorkloadFile.parse(Examples.QUIET)), 1);
        assertThat(larger.ofRank(0)).isEqualTo(6181);
        assertThat(IntStream.range(0, 10_000)).allMatch(rank -> larger.rankOf(larger.ofRank(rank)) == rank);
    }

    @Test
    void placesRoundHalvesUpAndNamesArePadded() {
        Population population = new Population(WorkloadFile.parse(Examples.QUIET), 0.1);
        assertThat(population.at(0.145)).isEqualTo(15);
        assertThat(population.at(0.999)).isEqualTo(99);
        assertThat(population.name(1234)).hasToString("q/0000001234/log");
        assertThat(population.indexOf(StreamName.of("q/0000001234/log"))).isEqualTo(1234);
        assertThat(population.indexOf(StreamName.of("x/0000001234/log"))).isEqualTo(-1);
        assertThat(population.historyOf(5)).as("depth never empties a stream").isEqualTo(1);
    }

    @Test
    void distributionsAreGeometricBetweenRows() {
        Distribution table = Distribution.table(new double[][] {{0, 1}, {0.5, 100}, {1, 400}});
        assertThat(DoubleStream.of(0, 0.25, 0.5, 0.75, 1).mapToInt(table::at)).containsExactly(1, 10, 100, 200, 400);
    }

    @Test
    void payloadsHaveTheMeanSizeOfTheTable() {
        Payloads payloads = new Payloads(hearthline);
        double mean = IntStream.range(0, 500_000)
                .map(i -> payloads.bytes(i % 1000, i).length)
                .average()
                .orElseThrow();
        assertThat(mean).isCloseTo(MEAN_EVENT_BYTES, withinPercentage(1));
    }

    @Test
    void payloadsAreWhatAnotherSplitMixMakesOfTheFormula() {
        // The JDK's SplittableRandom is SplitMix64.
        long serial = Long.MIN_VALUE + 5;
        long start = new SplittableRandom(new SplittableRandom(1 + 42).nextLong() + serial).nextLong();
        SplittableRandom reference = new SplittableRandom(start);
        int size = hearthline.eventBytes().at((reference.nextLong() >>> 11) / Math.pow(2, 53));
        ByteBuffer expected = ByteBuffer.allocate(size + Long.BYTES).putLong(42).putLong(serial);
        while (expected.position() < size) {
            expected.putLong(reference.nextLong());
        }
        assertThat(size % Long.BYTES).as("the last output is cut short").isNotZero();
        assertThat(HexFormat.of().formatHex(new Payloads(hearthline).bytes(42, serial)))
                .isEqualTo(HexFormat.of().formatHex(expected.array(), 0, size));
    }

    @Test
    void sharesDealEveryStreamOnceAndScatterRoundPlaces() {
        List<Share> shares =
                IntStream.range(0, 4).mapToObj(i -> new Share(i, 4)).toList();
        assertThat(shares.stream()
                        .flatMapToInt(share -> share.streamsBelow(1001))
                        .sorted())
                .isEqualTo(IntStream.range(0, 1001).boxed().toList());
        for (Share share : shares) {
            assertThat(share.streamsBelow(1001)).allMatch(share::owns);
            assertThat(IntStream.range(0, 400).filter(i -> share.owns(i * 1000)).count())
                    .isBetween(70L, 130L);
        }
    }
}
