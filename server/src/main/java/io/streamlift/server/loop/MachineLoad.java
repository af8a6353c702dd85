package io.streamlift.server.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How busy the machine's processors are. On a small machine most of what packets and flushes cost is spent outside the
 * loop that causes them: in the kernel, in other threads, and in the hypervisor.
 */
public final class MachineLoad {
    /** How often {@link #measure} is to be called. */
    public static final long MEASURE_MILLIS = 500;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private volatile double busyShare;

    /** Reads files, so not on a shard's loop. */
    public void measure() {
        double load = system.getCpuLoad();
        busyShare = load > 0 ? load : 0;
    }

    /** From 0 to 1, and 0 where the platform does not tell. */
    public double busyShare() {
        return busyShare;
    }
}
