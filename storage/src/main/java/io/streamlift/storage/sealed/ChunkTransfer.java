package io.streamlift.storage.sealed;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.CompressedBlock;
import io.streamlift.storage.table.Zstd;
import java.util.ArrayList;
import java.util.List;

/**
 * The form in which consecutive chunks go to another node. Those that fill a {@link CompressedBlock} go as that.
 *
 * <pre>
 * chunks   their number; then for each chunk or block
 * chunk    0, label, events
 * block    the number of its chunks, the length of each one's value, the compressed bytes
 * </pre>
 */
public final class ChunkTransfer {
    /** The most that the blocks of one list may hold. A piece of history is far smaller, except for its last chunk. */
    private static final int MAX_EXPANDED_BYTES = 2 * Limits.MAX_APPEND_BYTES;

    private ChunkTransfer() {}

    public static void write(List<Chunk> chunks, WireWriter out) {
        out.varint(chunks.size());
        for (int at = 0; at < chunks.size(); ) {
            CompressedBlock block = CompressedBlock.startingAt(chunks, at, chunk -> chunk);
            if (block == null) {
                out.varint(0);
                out.bytes(chunks.get(at).label());
                chunks.get(at++).events().write(out);
            } else {
                out.list(block.chunks(), (chunk, _) -> out.varint(ChunkFormat.length(chunk)));
                out.bytes(block.bytes());
                at += block.chunks().size();
            }
        }
    }

    /** Reads chunks of which the first begins at that position. */
    public static List<Chunk> read(WireReader in, long firstPosition) {
        int count = in.varint();
        List<Chunk> chunks = new ArrayList<>();
        for (long expandedBytes = 0; chunks.size() < count; ) {
            long position = chunks.isEmpty() ? firstPosition : chunks.getLast().endPosition();
            List<Integer> lengths = in.list(WireReader::varint);
            expandedBytes += lengths.stream().mapToLong(length -> length).sum();
            if (expandedBytes > MAX_EXPANDED_BYTES || lengths.size() > count - chunks.size()) {
                throw new MalformedException("a compressed block holds too much");
            }
            if (lengths.isEmpty()) {
                chunks.add(new Chunk(position, in.bytes(), EventBlock.read(in)));
            } else {
                chunks.addAll(expand(in.bytes(), lengths, position));
            }
        }
        return chunks;
    }

    private static List<Chunk> expand(byte[] compressed, List<Integer> lengths, long position) {
        int size = lengths.stream().mapToInt(length -> length).sum();
        byte[] values = Zstd.decompress(compressed, 0, compressed.length, size);
        List<Chunk> chunks = new ArrayList<>();
        int at = 0;
        for (int length : lengths) {
            Chunk chunk = values == null ? null : ChunkFormat.parse(position, values, at, length);
            if (chunk == null) {
                throw new MalformedException("a compressed block does not hold chunks");
            }
            chunks.add(chunk);
            position = chunk.endPosition();
            at += length;
        }
        CompressedBlock.attach(compressed, chunks);
        return chunks;
    }
}
