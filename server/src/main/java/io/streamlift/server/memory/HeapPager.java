package io.streamlift.server.memory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Gets memory from the kernel before the heap grows into it.
 *
 * <p>ZGC has whichever thread allocates commit the memory, up to 32 MiB in one system call, under a lock for which all other such
 * threads wait. On a virtual machine that takes 20 to 300 ms. With the pages in reserve it takes 2. Touching the whole heap at the
 * start would do the same, but an idle node could then give nothing back. See journal/loop-stalls.md.
 */
public final class HeapPager {
    /** One of ZGC's medium pages, and what a loop allocates between two steps. */
    private static final int LEAST_RESERVED_GRANULES = 24;

    /** A large heap belongs to a busy node, and grows faster. */
    private static final int COMMITTED_PER_RESERVED = 8;

    private static final int MOST_RESERVED_GRANULES = 96;

    /** In a small heap a medium page is at most a 32nd. */
    private static final int HEAP_PER_RESERVE = 20;

    private static final long BUSY_STEP_MILLIS = 10;
    private static final long IDLE_STEP_MILLIS = 100;

    /** How long steps stay short after the heap has changed. */
    private static final long BUSY_NANOS = 50_000_000;

    /** A kernel that reclaims unused pages takes the reserve's too, so they are read again this often. */
    private static final long RENEWAL_NANOS = 10_000_000_000L;

    private final HeapFile file;
    private final BitSet reserved = new BitSet();
    private BitSet committed = new BitSet();
    private long committedBytes;
    private long changedNanos = System.nanoTime();
    private long renewedNanos = changedNanos;

    HeapPager(HeapFile file) {
        this.file = file;
    }

    /** Starts its thread. Does nothing but under ZGC on Linux. */
    public static void start() {
        if (!Files.isDirectory(Path.of("/proc/self/fd"))) {
            return;
        }
        Thread.ofPlatform().name("heap-pager").daemon().start(() -> {
            try {
                Optional<HeapPager> pager = HeapFile.open().map(HeapPager::new);
                while (pager.isPresent()) {
                    Thread.sleep(pager.get().step() ? BUSY_STEP_MILLIS : IDLE_STEP_MILLIS);
                }
            } catch (IOException failure) {
                LoggerFactory.getLogger(HeapPager.class)
                        .warn(
                                "Cannot prepare memory for the heap, so requests may wait when it grows: {}",
                                failure.toString());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Returns whether the next step should come soon. */
    boolean step() throws IOException {
        long bytes = Runtime.getRuntime().totalMemory();
        if (bytes != committedBytes) {
            survey();
            refillReserve();
            changedNanos = System.nanoTime();
        }
        if (System.nanoTime() - renewedNanos >= RENEWAL_NANOS) {
            renewedNanos = System.nanoTime();
            reserved.stream().forEach(file::reserve);
        }
        return System.nanoTime() - changedNanos < BUSY_NANOS;
    }

    private void survey() throws IOException {
        committed = file.committed();
        // The JVM counts memory before it has mapped it. Then this differs from its count, and the next step looks
        // again.
        committedBytes = committed.cardinality() * HeapFile.GRANULE_BYTES;
    }

    static int reserveBeside(int committedGranules) {
        return Math.clamp(committedGranules / COMMITTED_PER_RESERVED, LEAST_RESERVED_GRANULES, MOST_RESERVED_GRANULES);
    }

    private void refillReserve() {
        int reserveGranules = Math.min(reserveBeside(committed.cardinality()), file.granules() / HEAP_PER_RESERVE);
        BitSet wanted = new BitSet();
        int next = committed.nextClearBit(0);
        for (int count = 0; count < reserveGranules && next < file.granules(); count++) {
            wanted.set(next);
            if (!reserved.get(next)) {
                file.reserve(next);
            }
            next = committed.nextClearBit(next + 1);
        }
        reserved.andNot(wanted);
        reserved.stream().forEach(granule -> {
            if (committed.get(granule)) {
                file.handOver(granule);
            } else {
                file.release(granule);
            }
        });
        reserved.clear();
        reserved.or(wanted);
    }
}
