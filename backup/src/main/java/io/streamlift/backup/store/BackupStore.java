package io.streamlift.backup.store;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The files of one backup, by keys such as {@code part-1-of-1/source}. What a call has written is durable once it returns.
 *
 * <p>A read that throws {@link IOException} has found that one file is missing or damaged, and callers carry on without it. A store that
 * cannot be reached says nothing about its files, so it throws {@link java.io.UncheckedIOException}, which ends the command.
 */
public interface BackupStore extends AutoCloseable {
    /** A file, or a folder, whose size and time mean nothing. */
    record Entry(String name, long sizeBytes, long modifiedMillis) {}

    /** The path or address of a key, for messages. The empty key is the backup itself. */
    String locate(String key);

    /** What lies directly in a folder, in name order. Empty if there is no such folder. */
    List<Entry> list(String folder);

    /** Empty only if the file is known to be missing. */
    Optional<Entry> find(String key) throws IOException;

    byte[] read(String key) throws IOException;

    /** Gives fewer bytes only where the file ends. */
    byte[] read(String key, long offset, int length) throws IOException;

    /** Writes a whole file unless there is one, and says whether the file now has these bytes. */
    boolean create(String key, byte[] bytes) throws IOException;

    /** Writes a whole file. A write may take effect again later, so any content that a key has had must remain harmless. */
    void replace(String key, byte[] bytes) throws IOException;

    /** Begins a file that a {@link DataReader} will read. */
    DataWriter createData(String key) throws IOException;

    /** Deletes a file, if it is there. */
    void delete(String key) throws IOException;

    void deleteFolder(String folder) throws IOException;

    /**
     * Must be held while writing to a folder, and makes {@link #create} exclusive there. A directory keeps other writers out to do so. A
     * bucket cannot tell whether a writer has died, so it lets them all in, once it has seen that its server refuses a second creation.
     */
    Closeable lock(String folder) throws IOException;

    /** How often a writer should save its progress. */
    Duration checkpointInterval();

    /** How much is worth reading at once for the sake of a few bytes, or 0 if a small read is cheap. */
    int blockBytes();

    @Override
    void close();
}
