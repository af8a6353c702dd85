/**
 * The journal: one sequence of opaque batches for all shards, flushed in groups into preallocated files.
 *
 * <p>{@link io.streamlift.storage.journal.Journal} writes frames, {@link io.streamlift.storage.journal.Segments} keeps
 * files ready for it, and {@link io.streamlift.storage.journal.Recovery} reads them after a restart. Nothing here knows
 * of the sealed store, so a flush never waits for it.
 */
package io.streamlift.storage.journal;
