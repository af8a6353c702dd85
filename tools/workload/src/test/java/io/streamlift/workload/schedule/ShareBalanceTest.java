package io.streamlift.workload.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.workload.Examples;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.format.Share;
import io.streamlift.workload.format.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShareBalanceTest {
    @ParameterizedTest
    @CsvSource({"0.05, 2", "0.05, 3", "0.1, 4", "1, 32"})
    void hotStreamsFallToDifferentRunnersAndTheRestEvensThemOut(double scale, int runners) {
        Workload workload = new Scaling(scale, 1, null).apply(Examples.file("hearthline"));
        Population population = new Population(workload, 1);
        Phase phase = workload.phases().getFirst();
        Share first = new Share(0, runners).balancedFor(workload, population);
        List<Share> shares = IntStream.range(0, runners)
                .mapToObj(i -> new Share(i, runners, first.turns()))
                .toList();

        Crowd crowd = new Crowd(population, phase);
        double[] weights = IntStream.range(0, crowd.size())
                .mapToDouble(rank -> Math.pow(rank + 1, -phase.zipf()))
                .toArray();
        double ratePerWeight = phase.appendRate() / Arrays.stream(weights).sum();
        double mean = (phase.appendRate()
                        + phase.hot().stream()
                                .mapToDouble(Phase.Hot::appendRate)
                                .sum())
                / runners;
        for (Share share : shares) {
            double[] hot = phase.hot().stream()
                    .filter(each -> share.owns(population.at(each.place())))
                    .mapToDouble(Phase.Hot::appendRate)
                    .toArray();
            double rate = Arrays.stream(hot).sum()
                    + ratePerWeight
                            * IntStream.range(0, weights.length)
                                    .filter(rank -> share.owns(crowd.stream(rank)))
                                    .mapToDouble(rank -> weights[rank])
                                    .sum();

            assertThat(hot).hasSizeLessThanOrEqualTo(1);
            assertThat(rate).isBetween(0.8 * mean, 1.2 * mean);
        }
        assertThat(shares.stream()
                        .flatMapToInt(share -> share.streamsBelow(50_001))
                        .sorted()
                        .toArray())
                .isEqualTo(IntStream.range(0, 50_001).toArray());
    }
}
