package io.streamlift.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.server.loop.Loop;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class InterruptLoadTest {
    private final InterruptLoad load = new InterruptLoad();
    private long seconds;
    private long fromDisk = 9_000_000;

    @Test
    void aCoreIsAvoidedFromWhenADeviceKeepsItBusyUntilItIsCalm() {
        assertThat(avoidsAfterASecondOf(0, 8)).isFalse();
        assertThat(avoidsAfterASecondOf(2_000, 8)).isFalse();
        assertThat(avoidsAfterASecondOf(20_000, 8)).isTrue();
        assertThat(avoidsAfterASecondOf(2_000, 8)).isTrue();
        assertThat(avoidsAfterASecondOf(100, 8)).isFalse();
    }

    @Test
    void aReadingDuringWhichACoreWentOfflineIsSkipped() {
        assertThat(avoidsAfterASecondOf(0, 8)).isFalse();

        load.update(List.of("  CPU0  CPU3", " 36:  0  PCI-MSI 1-edge  virtio1-req.0"), 1_200_000_000);
        load.update(List.of("  CPU0  CPU3", " 36:  0"), 1_400_000_000);

        assertThat(avoidsAfterASecondOf(20_000, 8)).isTrue();
    }

    @Test
    void aSmallMachineKeepsAllItsCores() {
        assertThat(avoidsAfterASecondOf(0, 4)).isFalse();
        assertThat(avoidsAfterASecondOf(20_000, 4)).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyThreadsThatServeLeaveTheCoreAndTheyComeBack() throws IOException {
        BitSet allowed = LinuxScheduler.coresOf(0);
        assumeTrue(allowed.cardinality() > 1, "needs two cores");
        BitSet calm = allowed.get(0, allowed.length() - 1);
        Loop shard = new Loop("shard-0");
        Loop other = new Loop("other");
        assertThat(List.of(coresOf(shard), coresOf(other))).containsOnly(allowed);
        ThreadPriorities priorities = new ThreadPriorities();
        priorities.applyToNewThreads();

        priorities.confine(allowed, calm);
        assertThat(List.of(coresOf(shard), coresOf(other))).containsExactly(calm, allowed);
        priorities.confine(allowed, allowed);
        assertThat(coresOf(shard)).isEqualTo(allowed);
        List.of(shard, other).forEach(Loop::close);
    }

    private static BitSet coresOf(Loop loop) {
        return CompletableFuture.supplyAsync(() -> LinuxScheduler.coresOf(0), loop)
                .join();
    }

    /** The disk interrupts core 3. Core 0 has only its timer. */
    private boolean avoidsAfterASecondOf(int interrupts, int cores) {
        seconds++;
        fromDisk += interrupts;
        load.update(
                List.of(
                        "           CPU0       CPU3       ",
                        " 36:          0    " + fromDisk + "  PCI-MSI 1-edge      virtio1-req.0",
                        "LOC:    " + seconds * 50_000 + "          7   Local timer interrupts",
                        "ERR:          0"),
                seconds * 1_000_000_000);
        BitSet allowed = new BitSet();
        allowed.set(0, cores);
        return !load.calmOf(allowed).get(3);
    }
}
