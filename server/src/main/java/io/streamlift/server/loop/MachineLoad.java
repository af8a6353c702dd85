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

    private static final double WANTED_SHARE = 0.55;
    /** A node with one core has no other to run its compiler and collector on, so it leaves room for their bursts. */
    private static final double WANTED_OF_LONE_CORE = 0.4;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int cores = Runtime.getRuntime().availableProcessors();
    private long measuredNanos = System.nanoTime();
    private long usedNanos = system.getProcessCpuTime();
    private volatile double excessShare = -WANTED_SHARE;

    /** Reads files, so not on a shard's loop. */
    public void measure() {
        double own = ownShare();
        // The files cost an idle node a tenth of what it uses, and no loop that idle would heed them.
        double load = own < Linger.IDLE_SHARE ? 0 : system.getCpuLoad();
        double excess = (load > 0 ? load : 0) - WANTED_SHARE;
        excessShare = cores == 1 ? Math.max(excess, own - WANTED_OF_LONE_CORE) : excess;
    }

    /** How much busier the processors are than they should be, as a share of them. Negative if there is time to spare. */
    public double excessShare() {
        return excessShare;
    }

    /** How many whole cores beside the busiest have nothing to do, roughly. */
    public double idleCores() {
        return Math.min(cores - 1, cores * (1 - WANTED_SHARE - excessShare));
    }

    /** In cores, since the last call. */
    private double ownShare() {
        long now = System.nanoTime();
        long used = system.getProcessCpuTime();
        double share = (double) (used - usedNanos) / (now - measuredNanos);
        measuredNanos = now;
        usedNanos = used;
        return share;
    }
}
