package io.streamlift.storage.table;

/** A read that may not wait would have had to. */
public final class NotCachedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotCachedException() {
        super(null, null, false, false);
    }
}
