package io.streamlift.storage.table;

/** A merge replaced the table while it was being read. The reader starts again, on the present runs. */
public final class RetiredException extends RuntimeException {
    RetiredException(Table table) {
        super(table + " has been replaced", null, false, false);
    }
}
