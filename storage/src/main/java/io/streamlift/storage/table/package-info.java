/**
 * Immutable sorted files. A {@link io.streamlift.storage.table.Table} is one file, and a {@link
 * io.streamlift.storage.table.SortedRun} a sequence of them that do not overlap.
 *
 * <p>No byte is interpreted before its checksum has passed. Each checksum is kept with the pointer to what it covers,
 * so bytes from another place or time cannot pass either. The index is stored twice, and a bad bit costs only the
 * value, or the compressed block, that it is in.
 *
 * <p>Everything here blocks. Any number of threads may read, each with its own cursors.
 */
package io.streamlift.storage.table;
