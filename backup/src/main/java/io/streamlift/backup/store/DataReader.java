package io.streamlift.backup.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads back what was appended to data files. Such a file may lie in pieces, since an object cannot grow: {@code 000000.data} is its
 * beginning, and each file in the folder {@code 000000.data.more} is named after its offset. No append spans two pieces. Both kinds of
 * store are read alike, so a backup can be copied from either to the other.
 */
public final class DataReader {
    private static final String MORE = ".more";
    private static final int MAX_FILES_KNOWN = 1_024;
    private static final long MAX_BYTES_CACHED =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);
    private static final int BLOCKS_AHEAD = 4;

    /** An append that fills this share of a block is worth a request of its own. */
    private static final int LARGE_IN_BLOCK = 4;

    /** A range of one piece, by offsets in the whole file. */
    private record Range(String file, long pieceOffset, long offset, int length) {}

    private final BackupStore store;
    private final int blockBytes;

    /** For each file, where each of its pieces begins and ends. */
    private final SharedLoads<String, NavigableMap<Long, Long>> pieces =
            new SharedLoads<>(MAX_FILES_KNOWN, this::listPieces);

    private final SharedLoads<Range, byte[]> blocks;

    public DataReader(BackupStore store) {
        this.store = store;
        blockBytes = store.blockBytes();
        blocks = new SharedLoads<>((int) Math.min(4_096, MAX_BYTES_CACHED / Math.max(1, blockBytes)), this::fetch);
    }

    /** The key of the piece of a file that begins at an offset. */
    static String keyOf(String file, long pieceOffset) {
        return pieceOffset == 0 ? file : String.format(Locale.ROOT, "%s%s/%016d", file, MORE, pieceOffset);
    }

    /** Whether there are bytes in that range, sound or not. */
    public boolean holds(String file, long offset, int length) {
        try {
            Map.Entry<Long, Long> piece = pieces.get(file).floorEntry(offset);
            return piece != null && offset + length <= piece.getValue();
        } catch (IOException unreadable) {
            return false;
        }
    }

    /** Reads one append. Throws {@link EOFException} if the file has been cut short, or lacks that piece. */
    public byte[] read(String file, long offset, int length) throws IOException {
        NavigableMap<Long, Long> ends = pieces.get(file);
        Map.Entry<Long, Long> piece = ends.floorEntry(offset);
        if (piece == null) {
            throw new NoSuchFileException(file);
        }
        if (offset + length > piece.getValue()) {
            throw new EOFException();
        }
        if (length >= blockBytes / LARGE_IN_BLOCK) {
            return fetch(new Range(file, piece.getKey(), offset, length));
        }
        fetchAhead(file, ends, blockAt(file, piece, offset));
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            Range block = blockAt(file, piece, offset + done);
            int from = (int) (offset + done - block.offset);
            int count = Math.min(length - done, block.length - from);
            System.arraycopy(blocks.get(block), from, bytes, done, count);
            done += count;
        }
        return bytes;
    }

    /** Short streams lie in the order in which they are read, and a request for each would take far longer than its bytes. */
    private void fetchAhead(String file, NavigableMap<Long, Long> ends, Range current) {
        long next = current.offset + current.length;
        for (int i = 0; i < BLOCKS_AHEAD; i++) {
            Map.Entry<Long, Long> piece = ends.floorEntry(next);
            if (piece == null || next >= piece.getValue()) {
                return;
            }
            Range block = blockAt(file, piece, next);
            blocks.loadSoon(block);
            next = block.offset + block.length;
        }
    }

    private Range blockAt(String file, Map.Entry<Long, Long> piece, long offset) {
        long start = offset - (offset - piece.getKey()) % blockBytes;
        return new Range(file, piece.getKey(), start, (int) Math.min(blockBytes, piece.getValue() - start));
    }

    private byte[] fetch(Range range) throws IOException {
        byte[] bytes = store.read(keyOf(range.file, range.pieceOffset), range.offset - range.pieceOffset, range.length);
        if (bytes.length < range.length) {
            throw new EOFException();
        }
        return bytes;
    }

    private NavigableMap<Long, Long> listPieces(String file) throws IOException {
        NavigableMap<Long, Long> ends = new TreeMap<>();
        store.find(file).ifPresent(first -> ends.put(0L, first.sizeBytes()));
        for (BackupStore.Entry piece : store.list(file + MORE)) {
            if (piece.name().matches("[0-9]{16}")) {
                long offset = Long.parseLong(piece.name());
                ends.put(offset, offset + piece.sizeBytes());
            }
        }
        return ends;
    }
}
