package io.streamlift.storage.file;

/** A crash may keep, drop or garble any sector that was written since the last {@link #flush}, and no other. */
public interface OpenFile extends AutoCloseable {
    long size();

    /** Reads a range that lies within the file. */
    default byte[] read(long offset, int length) {
        byte[] bytes = new byte[length];
        read(offset, bytes, length);
        return bytes;
    }

    /** The same, into the start of an array. Several threads may read at once. */
    void read(long offset, byte[] into, int length);

    /** As {@link #read}, if that need not wait for the disk and does not fail. Otherwise it returns false. */
    default boolean readIfCached(long offset, byte[] into, int length) {
        return false;
    }

    /** Says that a range is about to be read, so that the disk can fetch several at once. */
    default void prefetch(long offset, int length) {}

    /** Writes the first {@code length} of the bytes. */
    void write(long offset, byte[] bytes, int length);

    /**
     * Gives an empty file that size, in zeros that have their room on the disk but need not be written. If that cannot be done, for any
     * reason, it returns false, and the file may have any size up to that.
     */
    default boolean allocate(long size) {
        return false;
    }

    /** If it fails, what was written may still be read back, by the next process too, though no later flush writes it. */
    void flush();

    /** Has the disk begin on what has been written, once it has taken what it was last given. This makes nothing durable. */
    default void writeBack() {
        flush();
    }

    /** Shortens a file whose content no longer matters. */
    void truncate(long size);

    @Override
    void close();
}
