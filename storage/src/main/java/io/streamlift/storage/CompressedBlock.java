package io.streamlift.storage;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive chunks of one stream, with the bytes to which a table had compressed them. A move sends those bytes, and its target
 * stores them, so neither compresses the chunks again.
 */
public record CompressedBlock(byte[] bytes, List<Chunk> chunks) {
    /** The block that holds just the items from an index on, for as many as it has, or null if there is none. */
    public static <T> @Nullable CompressedBlock startingAt(List<T> items, int index, Function<T, Chunk> chunkOf) {
        CompressedBlock block = chunkOf.apply(items.get(index)).begins();
        if (block == null || block.chunks.size() > items.size() - index) {
            return null;
        }
        for (int i = 0; i < block.chunks.size(); i++) {
            Chunk own = block.chunks.get(i);
            Chunk other = chunkOf.apply(items.get(index + i));
            if (own.events() != other.events() || !Arrays.equals(own.label(), other.label())) {
                return null;
            }
        }
        return block;
    }

    /** Notes on the first of the chunks that all of them together compress to these bytes. */
    public static void attach(byte[] bytes, List<Chunk> chunks) {
        Chunk first = chunks.getFirst();
        CompressedBlock block = new CompressedBlock(bytes, List.copyOf(chunks));
        chunks.set(0, new Chunk(first.firstPosition(), first.label(), first.events(), block));
    }
}
