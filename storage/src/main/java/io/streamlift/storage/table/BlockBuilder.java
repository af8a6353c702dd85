package io.streamlift.storage.table;

import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.file.Checksums;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers neighbouring chunks, of one stream or of several, and compresses them together. If that saves little they are stored as they
 * are, each with its own checksum, and ever more of what follows is not even tried.
 */
final class BlockBuilder {
    /**
     * A block must shrink to this share. Any less is not worth decompressing for, or losing several chunks to one bad bit. Small events
     * with random data shrink by a quarter for their headers alone.
     */
    private static final double WORTHWHILE_SHARE = 0.6;

    /** Of random bytes, about one block in this many is tried. */
    private static final int MAX_SKIPPED_BLOCKS = 64;

    private final int blockBytes;
    private final List<CompactSectionBuilder.Part> parts = new ArrayList<>();
    private final WireWriter values = new WireWriter();
    private byte[] compressed = {};
    private boolean wasCompressed;
    private int skippedBlocks;
    private long bytesToSkip;

    BlockBuilder(int blockBytes) {
        this.blockBytes = blockBytes;
    }

    /** Whether a value should be given to {@link #begin}. If not, it counts as skipped. */
    boolean wants(Key key, int length) {
        boolean wanted = blockBytes > 0
                && bytesToSkip <= 0
                && key.kind() == Kind.CHUNK
                && length > 0
                && length <= CompactSection.MAX_BLOCK_BYTES;
        bytesToSkip = Math.max(0, bytesToSkip - length);
        return wanted;
    }

    /** Makes way for a value of that length, and returns where the caller must put it. {@link #end} follows. */
    WireWriter begin(Key key, int length, TableWriter out) {
        if (values.size() + length > blockBytes * 3 / 2) {
            flush(out);
        }
        parts.add(new CompactSectionBuilder.Part(key, length));
        return values;
    }

    /** A value that {@code hasBeenCompressed} stays so, or a merge could need more room than its inputs had. */
    void end(boolean hasBeenCompressed, TableWriter out) {
        wasCompressed |= hasBeenCompressed;
        if (values.size() >= blockBytes) {
            flush(out);
        }
    }

    /** Writes what has been gathered. */
    void flush(TableWriter out) {
        if (parts.isEmpty()) {
            return;
        }
        if (compressed.length < Zstd.bound(values.size())) {
            compressed = new byte[Zstd.bound(Math.max(values.size(), 2 * blockBytes))];
        }
        int size = Zstd.compress(values.array(), values.size(), compressed);
        if (size < (wasCompressed ? 1 : WORTHWHILE_SHARE) * values.size()) {
            out.addBlock(parts, compressed, 0, size, Checksums.of(compressed, 0, size));
            skippedBlocks = 0;
            bytesToSkip = 0;
        } else {
            writeAsTheyAre(out);
            bytesToSkip = (long) skippedBlocks * blockBytes;
            // A block that was cut short says little about what follows.
            skippedBlocks = values.size() < blockBytes / 2
                    ? skippedBlocks
                    : Math.min(2 * skippedBlocks + 1, MAX_SKIPPED_BLOCKS);
        }
        parts.clear();
        values.clear();
        wasCompressed = false;
    }

    private void writeAsTheyAre(TableWriter out) {
        int at = 0;
        for (CompactSectionBuilder.Part part : parts) {
            out.add(part.key(), values.array(), at, part.length(), Checksums.of(values.array(), at, part.length()));
            at += part.length();
        }
    }
}
