package io.streamlift.server.memory;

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
 * Keeps the heap near what is live, by a soft limit. Left alone, the collector fills all that it may before it collects, and
 * fresh memory costs more than a collection: a millisecond or two for each megabyte. See journal/collectors.md.
 */
public final class HeapSizer {
    public static final long CHECK_MILLIS = 1_000;

    private static final String SOFT_LIMIT = "SoftMaxHeapSize";

    /**
     * What a busy loop allocates in about fifteen seconds. Each collection delays the appends of some 30 ms, so they must be that rare
     * to stay out of the 99th percentile. See journal/what-a-wave-costs-appends.md.
     */
    private static final long ROOM_BYTES_A_LOOP = 2L << 30;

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
    public static Optional<HeapSizer> of(int loops) {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption.Origin origin = jvm.getVMOption(SOFT_LIMIT).getOrigin();
        return EnumSet.of(VMOption.Origin.DEFAULT, VMOption.Origin.ERGONOMIC).contains(origin)
                ? Optional.of(new HeapSizer(jvm, loops))
                : Optional.empty();
    }

    public void level() {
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
