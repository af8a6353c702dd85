package io.streamlift.storage;

/** Something that cannot be fetched again, such as a promise or the middle of the journal, failed its checksum. */
public final class DamagedException extends RuntimeException {
    public DamagedException(String message) {
        super(message);
    }

    public DamagedException(String message, Throwable cause) {
        super(message, cause);
    }
}
