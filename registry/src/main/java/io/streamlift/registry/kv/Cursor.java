package io.streamlift.registry.kv;

/** Walks a range of keys, starting before the first. It may or may not see writes made after it was opened. */
public interface Cursor extends AutoCloseable {
    /** Moves to the next entry, or returns false if there is none. */
    boolean next();

    byte[] key();

    byte[] value();

    @Override
    void close();
}
