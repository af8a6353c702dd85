package io.streamlift.backup.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * The objects under one path of a bucket. Each call retries by itself, and throws {@link IOException} once it has given up. Any write may
 * take effect more than once, and also after its call has ended. A read or a listing shows every write that has been answered.
 */
public interface Bucket extends AutoCloseable {
    String locate(String key);

    /**
     * The objects whose keys begin with a prefix, named without it, in any order.
     *
     * @param shallow whether all that lies beyond a further slash is given as one folder
     */
    List<BackupStore.Entry> list(String prefix, boolean shallow) throws IOException;

    /** Throws {@link NoSuchFileException} if the server says that there is no such object. */
    byte[] get(String key) throws IOException;

    /** The same for a range, or for as much of it as the object has. */
    byte[] get(String key, long offset, int length) throws IOException;

    void put(String key, byte[] bytes) throws IOException;

    /** Says whether the server took it. It may also have been refused because of an earlier attempt of this same call. */
    boolean putIfAbsent(String key, byte[] bytes) throws IOException;

    void delete(String key) throws IOException;

    @Override
    void close();
}
