package io.streamlift.storage.kv;

import io.streamlift.storage.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damage, which costs a node its id, from a disk that merely failed or filled up, which must not. */
final class RocksErrors {
    private RocksErrors() {}

    static RuntimeException translate(String action, RocksDBException cause) {
        String message = "cannot " + action + " the key-value store: " + cause.getMessage();
        Status status = cause.getStatus();
        return status != null && status.getCode() == Status.Code.Corruption
                ? new DamagedException(message, cause)
                : new UncheckedIOException(message, new IOException(cause));
    }
}
