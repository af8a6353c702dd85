package io.streamlift.storage.upkeep;

import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.StoreSizes;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses neighbouring runs to merge. Waiting until the result is {@code growth} times the largest means that a byte is
 * rewritten once for each such factor by which the store grows. The filters make the many runs cheap to ask.
 */
final class CompactionPolicy {
    /** Runs that together are smaller than this share of a table are so cheap to merge that doubling is enough. */
    private static final int SMALL_SHARE = 4;

    private static final int SMALL_RUNS = 4;

    /** Sizes can be such that no choice is good. With this many times {@code growth} runs, the cheapest is taken. */
    private static final int MANY = 4;

    /** During a peak, the states are merged once they are this many times their oldest run, and not twice. */
    private static final int PEAK_STATE_GROWTH = 4;

    /** A merge during a peak takes this many times {@code growth} runs. */
    private static final int PEAK_WIDTH = 2;

    private CompactionPolicy() {}

    /**
     * The runs to merge, or none if that is not worth it.
     *
     * @param runs neighbours, newest first, that no merge is using
     * @param replacesOldest whether newer entries replace older ones, and the last of the runs is the oldest of all
     */
    static List<SortedRun> choose(List<SortedRun> runs, boolean replacesOldest, StoreSizes sizes) {
        if (replacesOldest
                && runs.size() >= SMALL_RUNS
                && bytesOf(runs) >= 2 * runs.getLast().storedBytes()) {
            return runs;
        }
        List<SortedRun> widest = List.of();
        for (int end = 2; end <= runs.size(); end++) {
            long total = 0;
            long largest = 0;
            for (int start = end - 1; start >= 0; start--) {
                total += runs.get(start).storedBytes();
                largest = Math.max(largest, runs.get(start).storedBytes());
                boolean small = total < sizes.tableBytes() / SMALL_SHARE && end - start >= SMALL_RUNS;
                if (total >= (small ? 2 : sizes.growth()) * largest && end - start > widest.size()) {
                    widest = runs.subList(start, end);
                }
            }
        }
        if (!widest.isEmpty() || runs.size() < MANY * sizes.growth()) {
            return widest;
        }
        return windows(runs, sizes.growth())
                .min(Comparator.comparingLong(CompactionPolicy::bytesOf))
                .orElseThrow();
    }

    /**
     * The same during a peak, when only replaced states and the number of runs are worth a merge.
     *
     * @param tooMany whether the tree has too many runs, and nothing is being done about it
     */
    static List<SortedRun> chooseAtPeak(
            List<SortedRun> runs, boolean replacesOldest, boolean tooMany, StoreSizes sizes) {
        if (replacesOldest
                && runs.size() >= SMALL_RUNS
                && bytesOf(runs) >= PEAK_STATE_GROWTH * runs.getLast().storedBytes()) {
            return runs;
        }
        List<List<SortedRun>> choices =
                tooMany ? windows(runs, PEAK_WIDTH * sizes.growth()).toList() : List.of();
        long least = choices.stream().mapToLong(CompactionPolicy::bytesOf).min().orElse(0);
        // The oldest of the cheap ones, so that no small runs are stranded between the large ones that this makes.
        return choices.reversed().stream()
                .filter(choice -> bytesOf(choice) <= least + least / 2)
                .findFirst()
                .orElse(List.of());
    }

    /** Each choice of that many neighbours, newest first. */
    private static Stream<List<SortedRun>> windows(List<SortedRun> runs, int count) {
        return IntStream.rangeClosed(count, runs.size()).mapToObj(end -> runs.subList(end - count, end));
    }

    static long bytesOf(List<SortedRun> runs) {
        return runs.stream().mapToLong(SortedRun::storedBytes).sum();
    }
}
