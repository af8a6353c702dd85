package io.streamlift.storage.kv;

import io.streamlift.storage.DamagedException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Byte keys in unsigned order. A crash takes the store back to just after some write, no earlier than the last
 * {@link #flush}, in all families at once.
 *
 * <p>Every method may block, and throws {@link DamagedException} for corrupt files or {@link UncheckedIOException}
 * when the disk fails. Arrays passed in or handed out must not be changed afterwards.
 */
public interface KeyValueStore extends AutoCloseable {
    byte @Nullable [] get(Family family, byte[] key);

    /** The values in the order of the keys, with null for each that is absent. */
    List<byte @Nullable []> multiGet(Family family, List<byte[]> keys);

    /** Visits the keys from {@code from} up to {@code toExclusive}, lowest first. A null bound means the end. */
    Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive);

    /** Visits the same keys as {@link #forward}, highest first. */
    Cursor backward(Family family, byte[] from, byte @Nullable [] toExclusive);

    /** Applies the changes in order, all or none. */
    void write(Batch batch);

    /** Makes everything written so far durable. */
    void flush();

    /** Roughly the space that the family takes, with what is deleted but not yet compacted away. */
    long approximateBytes(Family family);

    /** Roughly the space that a range of keys takes. */
    long approximateBytes(Family family, byte[] from, byte[] toExclusive);

    /** Gives back the space of everything deleted or replaced in the family. It may rewrite all of it. */
    void compact(Family family);

    /** Makes {@link #compact} return early, now and from now on. */
    void cancelCompaction();

    /** Releases the store without flushing it. No call may be under way and no cursor open. */
    @Override
    void close();
}
