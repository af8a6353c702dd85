package io.streamlift.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.EnumSet;

/**
 * Keeps the heap of a node with one core at the same size before a wave and during it.
 *
 * <p>The thread that takes the heap beyond its high-water mark waits for the fresh pages, on some virtual machines for a
 * third of a second, and a wave doubles what the loop allocates. So the launchers let ordinary load fill the heap, by a slow
 * timer, and a soft limit has a wave collect sooner instead of growing it. See journal/one-core.md.
 */
final class Plateau {
    private static final String SOFT_LIMIT = "SoftMaxHeapSize";

    private Plateau() {}

    /** No flag gives the limit as a share of the heap. One that the operator has set stays. */
    static void level() {
        Runtime runtime = Runtime.getRuntime();
        if (runtime.availableProcessors() > 1) {
            return;
        }
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption.Origin origin = jvm.getVMOption(SOFT_LIMIT).getOrigin();
        if (EnumSet.of(VMOption.Origin.DEFAULT, VMOption.Origin.ERGONOMIC).contains(origin)) {
            jvm.setVMOption(SOFT_LIMIT, Long.toString(runtime.maxMemory() / 3 * 2));
        }
    }
}
