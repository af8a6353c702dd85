package io.streamlift.storage.upkeep;

/**
 * How eagerly the store is kept up.
 *
 * @param reclaimMillis how long deletions are left to gather before their space is taken back. Merges wait a
 *     third as long after an import
 * @param firstScrubMillis from a start until scrubbing goes on, and the longest between reports of the same damage
 * @param nextScrubMillis from the end of one scrub to the next
 * @param longestScrubMillis a scrub of a large store reads fast enough to end within this
 */
public record UpkeepTimes(long reclaimMillis, long firstScrubMillis, long nextScrubMillis, long longestScrubMillis) {
    public static final UpkeepTimes STANDARD = new UpkeepTimes(30_000, 600_000, 86_400_000, 13 * 86_400_000L);

    /** For simulated disks. */
    public static final UpkeepTimes BRIEF = new UpkeepTimes(1_000, 8_000, 20_000, 260_000);
}
