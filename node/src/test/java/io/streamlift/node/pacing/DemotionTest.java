package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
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
            node.judge(50, new int[] {0, 0}, true);
        }
        assertThat(node.isInForce()).isFalse();
    }

    /** Returns the nodes that were demoted at any time. */
    private BitSet run(int seconds, double lateShare, int... stopped) {
        BitSet demoted = new BitSet();
        for (int tick = 0; tick < seconds * TICKS_A_SECOND; tick++) {
            int[] jitter = nodes.stream().mapToInt(Demotion::jitterPerMille).toArray();
            for (int i = 0; i < nodes.size(); i++) {
                int self = i;
                double share = IntStream.of(stopped).anyMatch(node -> node == self) ? STOPPED : lateShare;
                Demotion node = nodes.get(self);
                node.ticked(0, random.nextDouble() < share ? LATE_NANOS : 0);
                int[] peers = IntStream.of(1, 2, 3, 7, 8, 9)
                        .map(step -> jitter[(self + step) % 10])
                        .toArray();
                node.judge(50, peers, true);
                demoted.set(self, demoted.get(self) || node.isInForce());
            }
        }
        return demoted;
    }
}
