package io.streamlift.storage.sealed;

/**
 * How far the scrub of one tree has come. It outlasts a restart.
 *
 * @param checkedBelow the present pass has checked the tables with lower numbers
 * @param endedAtMillis the time of day at which the last pass ended, or else the first began; 0 before that
 */
public record ScrubProgress(long checkedBelow, long endedAtMillis) {
    static final ScrubProgress NONE = new ScrubProgress(0, 0);
}
