package io.streamlift.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Keeps the heap at the same size before a wave and during it.
 *
 * <p>The thread that takes the heap beyond its high-water mark waits for the fresh pages: a millisecond for each megabyte, and
 * on some virtual machines a third of a second now and then. A wave trebles what a loop allocates. So the launchers let
 * ordinary load fill the heap, by a slow timer, and a soft limit has a wave collect sooner instead of growing it. The limit
 * rises only with what is live. See journal/collectors.md.
 */
final class HeapSizer {
    static final long CHECK_MILLIS = 1_000;

    private static final String SOFT_LIMIT = "SoftMaxHeapSize";

    /** A few seconds of what a loop allocates when it is as busy as it can be. */
    private static final long ROOM_BYTES_A_LOOP = 768 << 20;

    private final HotSpotDiagnosticMXBean jvm;
    private final List<MemoryPoolMXBean> generations = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();
    private final long roomBytes;
    private long limitBytes;

    private HeapSizer(HotSpotDiagnosticMXBean jvm, int loops) {
        this.jvm = jvm;
        this.roomBytes = loops * ROOM_BYTES_A_LOOP;
    }

    /** Empty if the operator has set a limit, which then stays. */
    static Optional<HeapSizer> of(int loops) {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption.Origin origin = jvm.getVMOption(SOFT_LIMIT).getOrigin();
        return EnumSet.of(VMOption.Origin.DEFAULT, VMOption.Origin.ERGONOMIC).contains(origin)
                ? Optional.of(new HeapSizer(jvm, loops))
                : Optional.empty();
    }

    void level() {
        long liveBytes = generations.stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
        long wanted = Math.min(liveBytes + roomBytes, Runtime.getRuntime().maxMemory() / 3 * 2);
        if (wanted > limitBytes) {
            limitBytes = wanted;
            jvm.setVMOption(SOFT_LIMIT, Long.toString(wanted));
        }
    }
}
