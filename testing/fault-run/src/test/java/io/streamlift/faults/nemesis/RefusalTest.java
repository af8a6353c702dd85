package io.streamlift.faults.nemesis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RefusalTest {
    private static final String DOOMED = "3 streams would be lost with node 'a'";
    private static final String UNVOUCHED =
            "7 streams may have events that are only on 'a', which has yet to vouch for b after a crash";
    private static final String WITNESSED =
            "4 streams at factor 1 are on nodes that are down, and only their witness 'a' can tell whether those nodes' disks have all their events";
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
    void onlyTheLastWaitForWitnessesCounts() {
        assertThat(Refusal.awaitsOnly(waitFor("b, c") + waitFor("b"), List.of("b")))
                .isTrue();

        assertThat(Refusal.awaitsOnly(waitFor("b") + waitFor("b, c"), List.of("b")))
                .isFalse();
        assertThat(Refusal.awaitsOnly("", List.of("b"))).isFalse();
    }

    private static String waitFor(String peers) {
        return "only its witnesses can tell whether this disk has all their events. It starts once more of these are running,"
                + " or have been retired: " + peers + "\n";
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
