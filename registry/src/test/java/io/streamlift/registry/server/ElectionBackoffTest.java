package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
    private final ElectionBackoff patience = new ElectionBackoff();
    private long nowMillis;
    private long index;

    @Test
    void timeoutsGrowWhileAMajorityCommitsNothingAndShrinkAfterACalm() {
        pass(10, true, true);
        assertThat(patience.slowness()).isEqualTo(1);
        pass(15, false, true);
        assertThat(patience.slowness()).isEqualTo(4);
        pass(600, false, true);
        assertThat(patience.slowness()).isEqualTo(ElectionBackoff.MAX_SLOWNESS);
        pass(600, true, true);
        assertThat(patience.slowness()).isEqualTo(1);
    }

    @Test
    void timeoutsShrinkSoonOnceCommandsFlowButNotAgainAfterARelapse() {
        pass(60, false, true);
        pass(25, true, true);
        assertThat(patience.slowness()).isEqualTo(1);

        pass(15, false, true);
        pass(200, true, true);
        assertThat(patience.slowness()).isEqualTo(4);
    }

    @Test
    void timeoutsStayLongWhileCommandsComeInFits() {
        pass(15, false, true);
        for (int fit = 0; fit < 40; fit++) {
            pass(4, true, true);
            pass(1, false, true);
        }
        assertThat(patience.slowness()).isEqualTo(4);
    }

    @Test
    void anOutageOfTheMajorityDoesNotSlowTheElectionThatEndsIt() {
        pass(600, false, false);
        pass(3, false, true);
        pass(1, true, true);
        assertThat(patience.slowness()).isEqualTo(1);
    }

    @Test
    void aLeaderThatLastsIsLeftToFinishItsReplayButOneThatKeepsChangingIsNot() {
        for (int second = 0; second < 60; second++) {
            patience.sawLeader(true, 7, nowMillis);
            pass(1, false, true);
        }
        assertThat(patience.slowness()).isEqualTo(1);
        for (int term = 8; term < 16; term++) {
            patience.sawLeader(true, term, nowMillis);
            pass(2, false, true);
        }
        assertThat(patience.slowness()).isEqualTo(4);
    }

    @Test
    void oneSlowElectionDoesNotPutOffEverySuspension() {
        pass(10, true, true);
        pass(15, false, true);

        assertThat(patience.slowness()).isEqualTo(4);
        assertThat(patience.suspendAfterMillis(10_000)).isEqualTo(10_000);
    }

    private void pass(int seconds, boolean committing, boolean majority) {
        for (int second = 0; second < seconds; second++) {
            nowMillis += 1000;
            index += committing ? 5 : 0;
            if (patience.observe(index, nowMillis) && majority) {
                patience.sawMajority(nowMillis);
            }
            patience.adjust(false, nowMillis);
        }
    }
}
