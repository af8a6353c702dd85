package io.streamlift.faults.nemesis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RefusalTest {
    private static final String DOOMED = "3 streams would be lost with node 'a'";
    private static final String UNVOUCHED =
            "7 streams may have events that are only on 'a', which has yet to vouch for b after a crash";
    private static final String WITNESSED =
            "4 streams at factor 1 are on nodes that are down or have just restarted, and only their witness 'a' can tell whether those nodes' disks have all their events";
    private static final String UNCONFIRMED =
            "'a' still has copies of 2 streams that have left it, and whose new nodes are down";
    private static final String LEFT_OVER = "'a' may have the last copy of 1 lost streams that had left it";

    @Test
    void onlyAPausedPeerExcusesARefusal() {
        assertThat(Refusal.isOnlyFor(log(DOOMED, UNVOUCHED), List.of("b"))).isTrue();
        assertThat(Refusal.isOnlyFor(log(DOOMED, UNVOUCHED, WITNESSED), List.of("b")))
                .isTrue();

        assertThat(Refusal.isOnlyFor(log(DOOMED, UNVOUCHED, WITNESSED, UNCONFIRMED), List.of("b")))
                .isTrue();

        assertThat(Refusal.isOnlyFor(log(DOOMED, UNCONFIRMED), List.of("b"))).isFalse();
        assertThat(Refusal.isOnlyFor(log(UNVOUCHED, LEFT_OVER, UNCONFIRMED), List.of("b")))
                .isFalse();
        assertThat(Refusal.isOnlyFor(log(UNVOUCHED), List.of())).isFalse();
        assertThat(Refusal.isOnlyFor(log(UNVOUCHED), List.of("c"))).isFalse();
        assertThat(Refusal.isOnlyFor(log(UNVOUCHED, LEFT_OVER), List.of("b"))).isFalse();
        assertThat(Refusal.isOnlyFor(log(DOOMED), List.of("b"))).isFalse();
        assertThat(Refusal.isOnlyFor(log(DOOMED, WITNESSED), List.of("b"))).isFalse();
        assertThat(Refusal.isOnlyFor("OutOfMemoryError", List.of("b"))).isFalse();
    }

    @Test
    void onlyAStopForItsOldDiskShowsThatARunningNodeWasExposed() {
        assertThat(Refusal.isExposed("Stopping: the disk of node 'a' is old: it ends at boot 1"))
                .isTrue();
        assertThat(Refusal.isExposed("This disk cannot be trusted (the disk of node 'a' is old)\nStopping: no room"))
                .isFalse();
    }

    private static String log(String... reasons) {
        return "and that one is needed: " + String.join("; ", reasons) + ". If its volume is not mounted, mount it";
    }

    @Test
    void onlyTheLastCopyOfALostStreamLetsTheOperatorRetireByForce() {
        String lost =
                "that one is needed: 3 streams would be lost with node 'n'; 2 streams are lost, and 'n' may have their"
                        + " last copy, which `streamlift stream recover` can use";
        String unproven =
                "; 1 streams may have events that are only on 'n', which has yet to vouch for m after a crash";

        assertThat(Refusal.isOnlyForLostStreams(lost + ". If its volume")).isTrue();
        assertThat(Refusal.isOnlyForLostStreams(lost + unproven + ". If its volume"))
                .isFalse();
        assertThat(Refusal.isOnlyForLostStreams("out of memory")).isFalse();
    }
}
