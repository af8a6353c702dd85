package io.streamlift.registry.kv;

import io.streamlift.storage.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damage from a disk that merely failed or filled up. */
final class RocksErrors {
    /** Kinds of entry that only a flipped bit can produce here, and that RocksDB takes for a wrong option. */
    private static final List<String> NEVER_WRITTEN = List.of("merge_operator", "blob index");

    private RocksErrors() {}

    static RuntimeException translate(String action, RocksDBException cause) {
        String message = "cannot " + action + " the key-value store: " + cause.getMessage();
        Status status = cause.getStatus();
        boolean corrupt = status != null && status.getCode() == Status.Code.Corruption;
        return corrupt || NEVER_WRITTEN.stream().anyMatch(message::contains)
                ? new DamagedException(message, cause)
                : new UncheckedIOException(message, new IOException(cause));
    }
}
