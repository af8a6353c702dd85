package io.streamlift.storage.table;

import org.jspecify.annotations.Nullable;

/** Finds values in their extents. It keeps the last block that it decompressed, since the next value is often in that too. */
public final class BlockCache {
    /** Where a value starts. */
    public record Value(byte[] bytes, int at) {}

    private @Nullable Entry last;
    private byte @Nullable [] block;

    /** The value of an entry whose extent lies intact at that place, or null if that is a malformed block. */
    public @Nullable Value valueOf(Entry entry, byte[] buffer, int at) {
        if (!entry.isCompressed()) {
            return new Value(buffer, at);
        }
        if (last == null || !entry.sharesBlockWith(last) || entry.blockBytes != last.blockBytes) {
            block = Zstd.decompress(buffer, at, entry.extentBytes, entry.blockBytes);
            last = entry;
        }
        return block == null ? null : new Value(block, entry.inBlock);
    }
}
