package io.streamlift.faults.history;

/**
 * A request about what a stream keeps.
 *
 * @param expected the length on which it is conditional, or {@link Entry#NOWHERE}
 * @param amount the position of a truncation, or the count of a limit
 * @param seconds the age of a limit; this and its count are {@link #UNLIMITED} if there is none
 */
public record Change(Kind kind, long expected, long amount, long seconds) {
    public static final long UNLIMITED = 0;

    /** Only asks. */
    public static final Change LOOK = new Change(Kind.LOOK, Entry.NOWHERE, 0, 0);

    public enum Kind {
        LOOK,
        TRUNCATE,
        LIMIT,
        DELETE,
        DELETE_FOR_GOOD
    }

    public static Change truncate(long before, long expected) {
        return new Change(Kind.TRUNCATE, expected, before, 0);
    }

    public static Change limit(long count, long seconds) {
        return new Change(Kind.LIMIT, Entry.NOWHERE, count, seconds);
    }

    public static Change delete(boolean forGood, long expected) {
        return new Change(forGood ? Kind.DELETE_FOR_GOOD : Kind.DELETE, expected, 0, 0);
    }

    public boolean hasCondition() {
        return expected != Entry.NOWHERE;
    }
}
