package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ten nodes of one loop, each of whose ticks is late by chance. One that is stopped a quarter of the time has an eighth late. */
class DemotionTest {
    private static final int TICKS_A_SECOND = 20;
    private static final double CALM = 0.003;
    private static final double STOPPED = 0.125;
    private static final long LATE_NANOS = 6_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Demotion> nodes =
            Stream.generate(() -> new Demotion(1)).limit(10).toList();

    @Test
    void aNodeThatChangesEveryMinuteIsFoundWithinTwentySecondsEachTime() {
        run(60, CALM);
        for (int minute = 0; minute < 50; minute++) {
            int slow = minute % 10;
            run(20, CALM, slow);
            assertThat(nodes.get(slow).isInForce()).as("in minute %d", minute).isTrue();
            run(40, CALM, slow);
            assertThat(nodes.stream().filter(Demotion::isInForce).count()).isLessThanOrEqualTo(2);
        }
    }

    @Test
    void threeInTenAreDemotedAndNoOther() {
        assertThat(run(600, CALM, 0, 1, 2).stream()).containsExactly(0, 1, 2);
    }

    @Test
    void anEvenlySlowClusterDemotesNobodyInHours() {
        for (double share : List.of(CALM, 0.02, CALM, 0.03, 0.05, CALM, STOPPED, CALM, 0.5)) {
            assertThat(run(1_800, share).stream()).as("with %s late", share).isEmpty();
        }
    }

    @Test
    void norDoesOneThatIsEvenlyOverloaded() {
        run(60, CALM);
        nodes.forEach(node -> node.setHoldsClientsBack(true));
        for (double share : List.of(0.9, CALM, 0.5, CALM, 0.3)) {
            assertThat(run(600, share).stream()).as("with %s late", share).isEmpty();
        }
    }

    @Test
    void aNodeThatIsCalmOnlyWhileDemotedStaysSoForLongerEachTime() {
        Demotion node = nodes.getFirst();
        int demotions = 0;
        for (int second = 0; second < 3_600; second++) {
            boolean before = node.isInForce();
            run(1, CALM, before ? 9 : 0);
            demotions += !before && node.isInForce() ? 1 : 0;
        }
        assertThat(demotions).isBetween(5, 8);
    }

    @Test
    void oneBusyLoopDoesNotDemoteItsNode() {
        Demotion node = new Demotion(2);
        for (int tick = 0; tick < 120 * TICKS_A_SECOND; tick++) {
            node.ticked(0, LATE_NANOS);
            node.ticked(1, 0);
            node.judge(50, Collections.nCopies(2, new Demotion.Reading(0, false)), true);
        }
        assertThat(node.isInForce()).isFalse();
    }

    /**
     * As in journal/demotion.md, a third of the machines are disturbed at any time, and which ones changes about every minute. A loop is also
     * later the more it leads, and a demoted node's share goes to its peers.
     */
    @Test
    void aLargeAndNoisyClusterDemotesItsWorstFewAndNoMore() {
        List<Demotion> cluster =
                Stream.generate(() -> new Demotion(1)).limit(160).toList();
        double[] noise = new double[cluster.size()];
        int mostDemoted = 0;
        int worstSeconds = 0;
        int worstSecondsDemoted = 0;
        for (int second = 0; second < 900; second++) {
            List<Demotion.Reading> readings = readingsOf(cluster);
            for (int i = 0; i < cluster.size(); i++) {
                if (second == 0 || random.nextInt(60) == 0) {
                    noise[i] = 0.01 + 0.6 * Math.pow(random.nextDouble(), 6);
                }
                Demotion node = cluster.get(i);
                List<Demotion.Reading> peers = neighbours(readings, i, 6);
                double shed = peers.stream().filter(Demotion.Reading::demoted).count() / 12.0;
                double share = node.isInForce() ? noise[i] / 3 : noise[i] + shed * shed / 3;
                for (int tick = 0; tick < TICKS_A_SECOND; tick++) {
                    node.ticked(0, random.nextDouble() < share ? LATE_NANOS : 0);
                }
                node.judge(1_000, peers, true);
                worstSeconds += noise[i] > 0.45 ? 1 : 0;
                worstSecondsDemoted += noise[i] > 0.45 && node.isInForce() ? 1 : 0;
            }
            mostDemoted = Math.max(mostDemoted, (int)
                    cluster.stream().filter(Demotion::isInForce).count());
        }
        assertThat(mostDemoted).isLessThanOrEqualTo(cluster.size() / 4);
        assertThat(worstSecondsDemoted).isGreaterThan(worstSeconds / 4);
    }

    private static List<Demotion.Reading> readingsOf(List<Demotion> cluster) {
        return cluster.stream()
                .map(node -> new Demotion.Reading(node.jitterPerMille(), node.isInForce()))
                .toList();
    }

    /** So many on either side, in a ring. */
    private static List<Demotion.Reading> neighbours(List<Demotion.Reading> all, int self, int each) {
        return IntStream.rangeClosed(-each, each)
                .filter(step -> step != 0)
                .mapToObj(step -> all.get(Math.floorMod(self + step, all.size())))
                .toList();
    }

    /** Returns the nodes that were demoted at any time. */
    private BitSet run(int seconds, double lateShare, int... stopped) {
        BitSet demoted = new BitSet();
        for (int tick = 0; tick < seconds * TICKS_A_SECOND; tick++) {
            List<Demotion.Reading> readings = readingsOf(nodes);
            for (int i = 0; i < nodes.size(); i++) {
                int self = i;
                double share = IntStream.of(stopped).anyMatch(node -> node == self) ? STOPPED : lateShare;
                Demotion node = nodes.get(self);
                node.ticked(0, random.nextDouble() < share ? LATE_NANOS : 0);
                node.judge(50, neighbours(readings, self, 3), true);
                demoted.set(self, demoted.get(self) || node.isInForce());
            }
        }
        return demoted;
    }
}
