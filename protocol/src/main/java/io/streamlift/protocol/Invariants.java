package io.streamlift.protocol;

/** Checks that always run. A failure is our bug, and stops the process before it can harm data. */
public final class Invariants {
    private Invariants() {}

    public static void check(boolean holds, String fact) {
        if (!holds) {
            throw new IllegalStateException(fact);
        }
    }

    public static void check(boolean holds, String fact, Object first, Object second) {
        if (!holds) {
            throw new IllegalStateException(fact + " (" + first + ", " + second + ")");
        }
    }
}
