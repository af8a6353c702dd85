package io.streamlift.storage.table;

import java.io.UncheckedIOException;

/**
 * The disk has refused to read part of a table, as it does for a bad sector. Whoever has another copy treats this like
 * a failed checksum. But it is never recorded as damage, since the disk may only be away.
 */
public final class UnreadableException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    UnreadableException(UncheckedIOException failure) {
        super(failure.getMessage(), failure.getCause());
    }
}
