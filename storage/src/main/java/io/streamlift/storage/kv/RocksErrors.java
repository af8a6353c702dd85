package io.streamlift.storage.kv;

import io.streamlift.storage.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damage, which costs a node its id, from a disk that merely failed or filled up, which must not. */
final class RocksErrors {
    private static final List<String> MISSING = List.of("No such file", "does not exist", "Column family not found");

    /** Kinds of entry that only a flipped bit can produce here, and that RocksDB takes for a wrong option. */
    private static final List<String> NEVER_WRITTEN = List.of("merge_operator", "blob index");

    private RocksErrors() {}

    /**
     * For a store that is known to have been whole, so that anything missing is damage. Other refusals are not: an
     * option that a new version rejects would otherwise cost every node its id at once.
     */
    static RuntimeException translateReopening(RocksDBException cause) {
        String reason = String.valueOf(cause.getMessage());
        return MISSING.stream().anyMatch(reason::contains)
                ? new DamagedException("cannot open the key-value store: " + reason, cause)
                : translate("open", cause);
    }

    static RuntimeException translate(String action, RocksDBException cause) {
        String message = "cannot " + action + " the key-value store: " + cause.getMessage();
        Status status = cause.getStatus();
        boolean corrupt = status != null && status.getCode() == Status.Code.Corruption;
        return corrupt || NEVER_WRITTEN.stream().anyMatch(message::contains)
                ? new DamagedException(message, cause)
                : new UncheckedIOException(message, new IOException(cause));
    }
}
