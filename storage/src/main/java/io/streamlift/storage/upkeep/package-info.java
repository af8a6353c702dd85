/**
 * Keeps the sealed store quick, small and sound: merging runs, taking back the space of what was deleted, and scrubbing.
 *
 * <p>All of it goes a piece at a time, with rests between. Each tree's work runs on one {@link
 * io.streamlift.storage.task.Lane}, and only that retires the tree's tables, so none goes away within a step.
 */
package io.streamlift.storage.upkeep;
