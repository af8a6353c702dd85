package io.streamlift.backup.store;

import java.io.Closeable;
import java.io.IOException;

/** A file that many threads append to. After any failure, it is unknown which of the bytes since the last flush it holds. */
public interface DataWriter extends Closeable {
    /** Returns the offset at which the bytes lie. */
    long append(byte[] bytes) throws IOException;

    /** Makes durable all that has been appended by calls that have returned. */
    void flush() throws IOException;
}
