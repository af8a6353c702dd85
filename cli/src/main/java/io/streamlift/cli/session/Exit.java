package io.streamlift.cli.session;

/** The exit codes that say more than "it failed". */
public final class Exit {
    /** A condition on the stream's end did not hold, so nothing was done. */
    public static final int WRONG_POSITION = 3;

    /** The change may have been made, wholly or in part, or may yet be. */
    public static final int UNKNOWN = 4;

    /** It has been done, as was accepted, but events may be missing. */
    public static final int INCOMPLETE = 5;

    private Exit() {}
}
