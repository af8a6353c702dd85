package io.streamlift.storage.kv;

import io.streamlift.storage.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damage, which costs a node its id, from a disk that merely failed or filled up, which must not. */
final class RocksErrors {
    private RocksErrors() {}

    /** For a store that is known to have been whole, in which anything missing or unrecognisable is damage. */
    static RuntimeException translateReopening(RocksDBException cause) {
        Status status = cause.getStatus();
        boolean diskFailed = status == null
                || (status.getCode() == Status.Code.IOError
                        && !String.valueOf(cause.getMessage()).contains("No such file"));
        return diskFailed
                ? translate("open", cause)
                : new DamagedException("cannot open the key-value store: " + cause.getMessage(), cause);
    }

    static RuntimeException translate(String action, RocksDBException cause) {
        String message = "cannot " + action + " the key-value store: " + cause.getMessage();
        Status status = cause.getStatus();
        return status != null && status.getCode() == Status.Code.Corruption
                ? new DamagedException(message, cause)
                : new UncheckedIOException(message, new IOException(cause));
    }
}
