package io.streamlift.registry.kv;

import io.streamlift.storage.DamagedException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Byte keys in unsigned order. A crash takes the store back to just after some write, in all families at once.
 *
 * <p>Every method may block, and throws {@link DamagedException} for corrupt files or {@link UncheckedIOException}
 * when the disk fails. Arrays passed in or handed out must not be changed afterwards.
 */
public interface KeyValueStore extends AutoCloseable {
    /** Null only if the key is known to be absent. A read that fails throws. */
    byte @Nullable [] get(Family family, byte[] key);

    /** Visits the keys from {@code from} up to {@code toExclusive}, lowest first. A null bound means the end. */
    Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive);

    /** Applies the changes in order, all or none. */
    void write(Batch batch);

    /** The same store, for reads that may lack the last write, though never part of it, nor any earlier one. */
    default KeyValueStore withoutWaiting() {
        return this;
    }

    /** Releases the store without flushing it. No call may be under way and no cursor open. */
    @Override
    void close();
}
