package io.streamlift.workload.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.streamlift.workload.Examples;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private static final long SECOND = 1_000_000_000;

    private record Arrival(String kind, long at, int stream, double detail) {}

    @Test
    void theSeedFixesTheSchedule() {
        Workload workload = Examples.quietThen("""
                {"name": "a", "seconds": 1, "append_rate": 500, "read_rate": 100, "subscriptions": 9, "zipf": 1}""");
        assertThat(play(workload, 1)).isEqualTo(play(workload, 1)).isNotEqualTo(play(workload, 2));
        assertThat(play(workload, 1)).isSortedAccordingTo(Comparator.comparingLong(Arrival::at));
    }

    @Test
    void ratesAndSharesComeOutAsWritten() {
        List<Arrival> all = play(Examples.quietThen("""
                {"name": "a", "seconds": 10, "append_rate": 10000, "create_share": 0.1, "conditional_share": 0.2,
                 "read_rate": 2000, "cold_read_share": 0.25,
                 "hot": [{"stream": 0.5, "append_rate": 3000, "conditional_share": 1, "racers": 5}]}"""), 1);
        List<Arrival> creations = only(all, each -> each.stream >= 100);

        assertAbout(only(all, each -> each.kind.equals("append")), 72_000);
        assertAbout(only(all, each -> each.detail == 2 && each.stream < 100), 18_000);
        assertAbout(only(all, each -> each.detail == 5 && each.stream == 50), 30_000);
        assertAbout(only(creations, each -> each.detail == 1), 8_000);
        assertAbout(only(creations, each -> each.detail == 2), 2_000);
        assertAbout(only(all, each -> each.kind.equals("read") && each.detail == Arrivals.TAIL), 15_000);
        assertAbout(only(all, each -> each.kind.equals("read") && each.detail >= 0), 5_000);
        assertThat(creations.stream().map(Arrival::stream))
                .isEqualTo(IntStream.range(100, 100 + creations.size()).boxed().toList());
    }

    @Test
    void gapsAreExponential() {
        List<Arrival> all = play(Examples.quietThen("{\"name\": \"a\", \"seconds\": 50, \"append_rate\": 1000}"), 1);
        long overTheMean = IntStream.range(1, all.size())
                .filter(i -> all.get(i).at - all.get(i - 1).at > SECOND / 1000)
                .count();
        assertThat((double) overTheMean / all.size()).isCloseTo(1 / Math.E, within(0.01));
    }

    @Test
    void theCrowdIsShiftedAndSkewed() {
        Workload workload = Examples.quietThen("""
                {"name": "a", "seconds": 10, "append_rate": 11000, "active_share": 0.03, "rank_shift": 0.99, "zipf": 1}""");
        Population population = new Population(workload, 1);
        List<Arrival> all = play(workload, 1);
        assertAbout(only(all, each -> each.stream == population.ofRank(99)), 60_000);
        assertAbout(only(all, each -> each.stream == population.ofRank(0)), 30_000);
        assertAbout(only(all, each -> each.stream == population.ofRank(1)), 20_000);
        assertThat(population.hottestIn(workload.phases().getLast())).isEqualTo(population.ofRank(99));
    }

    @Test
    void subscriptionsChangeOverTenSecondsAndTheNewestCloseFirst() {
        List<Arrival> all = play(
                Examples.quietThen(
                        """
                        {"name": "a", "seconds": 20, "subscriptions": 10, "hot": [{"stream": 0.5, "subscriptions": 2}]}""",
                        "{\"name\": \"b\", \"seconds\": 20, \"subscriptions\": 8}",
                        "{\"name\": \"c\", \"seconds\": 20, \"hot\": []}"),
                1);
        List<Arrival> opened = only(all, each -> each.kind.equals("open") && each.detail == Arrivals.CROWD);

        assertThat(opened.stream().map(each -> each.at / SECOND))
                .containsExactly(20L, 21L, 22L, 23L, 24L, 25L, 26L, 27L, 28L, 29L);
        assertThat(only(all, each -> each.kind.equals("close")))
                .containsExactly(
                        new Arrival("close", 40 * SECOND, opened.get(9).stream, Arrivals.CROWD),
                        new Arrival("close", 45 * SECOND, opened.get(8).stream, Arrivals.CROWD),
                        new Arrival("close", 60 * SECOND, 50, 50),
                        new Arrival("close", 65 * SECOND, 50, 50));
    }

    private static void assertAbout(List<Arrival> arrivals, int expected) {
        assertThat(arrivals.size()).isCloseTo(expected, withinPercentage(6));
    }

    private static List<Arrival> only(List<Arrival> arrivals, Predicate<Arrival> test) {
        return arrivals.stream().filter(test).toList();
    }

    private static List<Arrival> play(Workload workload, long seed) {
        List<Arrival> all = new ArrayList<>();
        Schedule schedule = new Schedule(seed, new Population(workload, 1), new Arrivals() {
            @Override
            public void append(long at, int stream) {
                all.add(new Arrival("append", at, stream, 0));
            }

            @Override
            public void race(long at, int stream, int racers) {
                all.add(new Arrival("race", at, stream, racers));
            }

            @Override
            public void read(long at, int stream, int pages, double start) {
                all.add(new Arrival("read", at, stream, start));
            }

            @Override
            public void subscribe(long at, int stream, int group) {
                all.add(new Arrival("open", at, stream, group));
            }

            @Override
            public void unsubscribe(long at, int stream, int group) {
                all.add(new Arrival("close", at, stream, group));
            }
        });
        long from = 0;
        for (Phase phase : workload.phases()) {
            long until = from + Math.round(phase.seconds() * SECOND);
            schedule.play(phase, from, until);
            from = until;
        }
        return all;
    }
}
