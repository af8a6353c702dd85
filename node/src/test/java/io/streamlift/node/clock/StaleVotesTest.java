package io.streamlift.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.ClusterTime;
import io.streamlift.protocol.registry.KeptTime;
import org.junit.jupiter.api.Test;

class StaleVotesTest {
    private final StaleVotes votes = new StaleVotes();

    @Test
    void aSuddenLossIsDoubtedThoughAnEarlierOneHasBeenBelieved() {
        for (int second = 0; second < 10; second++) {
            assertThat(isDoubted(second, 3)).isEqualTo(second < 7);
        }

        assertThat(isDoubted(10, 23)).isTrue();
    }

    private boolean isDoubted(long second, long secondsBehind) {
        long now = 1_000 * second;
        var time = new ClusterTime(1, now, now, now, now, true, true, now, now, now, true, now, KeptTime.NONE, 0);
        return votes.mayBeBehindKeptTime(time, now + 1_000 * secondsBehind);
    }
}
