package io.streamlift.cli.session;

/** Checks of what the user typed. */
public final class Usage {
    private Usage() {}

    /** Ends the command with the complaint, and exit code 1, unless the condition holds. */
    public static void require(boolean holds, String complaint) {
        if (!holds) {
            throw new IllegalArgumentException(complaint);
        }
    }
}
