package io.streamlift.server;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.StringTokenizer;

/**
 * Finds the cores that are busy with a device's interrupts, from successive readings of {@code /proc/interrupts}.
 *
 * <p>A virtual disk has one queue, whose interrupts all go to one core and can take over half of it. Unless the kernel accounts for
 * that time, the scheduler sees an idle core there. A loop that is woken on it falls behind, and since it then never sleeps,
 * nothing moves it for a tenth of a second or more. See journal/loop-stalls.md.
 */
final class InterruptLoad {
    private static final long BUSY_PER_SECOND = 4_000;
    private static final long CALM_PER_SECOND = 1_000;

    /** With fewer cores left than this for each that is avoided, threads would queue for the others instead. */
    static final int CORES_PER_AVOIDED = 8;

    private final BitSet busy = new BitSet();
    private Map<Integer, Long> counts = Map.of();
    private long countedNanos;

    void update(List<String> lines, long nowNanos) {
        Map<Integer, Long> latest;
        try {
            latest = countsByCore(lines);
        } catch (NumberFormatException | NoSuchElementException coreWentOffline) {
            // Linux lists the online cores anew for each line, so one may have fewer columns than the header.
            return;
        }
        latest.forEach((core, count) -> {
            double perSecond = (count - counts.getOrDefault(core, count)) * 1e9 / (nowNanos - countedNanos);
            busy.set(core, perSecond >= (busy.get(core) ? CALM_PER_SECOND : BUSY_PER_SECOND));
        });
        counts = latest;
        countedNanos = nowNanos;
    }

    /** Those of the cores on which a loop should run. */
    BitSet calmOf(BitSet allowed) {
        BitSet calm = (BitSet) allowed.clone();
        calm.andNot(busy);
        int avoided = allowed.cardinality() - calm.cardinality();
        return avoided * CORES_PER_AVOIDED <= allowed.cardinality() ? calm : allowed;
    }

    /** The first line names the cores that are online. A device's line begins with a number, and the kernel's own with a word. */
    private static Map<Integer, Long> countsByCore(List<String> lines) {
        List<Integer> cores = Arrays.stream(lines.getFirst().strip().split(" +"))
                .map(name -> Integer.valueOf(name.substring("CPU".length())))
                .toList();
        Map<Integer, Long> sums = new HashMap<>();
        for (String line : lines) {
            StringTokenizer fields = new StringTokenizer(line, " :");
            if (fields.hasMoreTokens() && Character.isDigit(fields.nextToken().charAt(0))) {
                cores.forEach(core -> sums.merge(core, Long.parseLong(fields.nextToken()), Long::sum));
            }
        }
        return sums;
    }
}
