package io.streamlift.protocol;

/** The sizes that every party enforces. */
public final class Limits {
    public static final int MAX_NAME_BYTES = 255;
    public static final int MAX_TYPE_BYTES = 255;
    public static final int MAX_METADATA_BYTES = 65_535;

    /** Type, metadata and data of one event together. */
    public static final int MAX_EVENT_BYTES = 1 << 20;

    /** One append, as encoded. */
    public static final int MAX_APPEND_BYTES = 4 << 20;

    /** One frame on any connection. */
    public static final int MAX_FRAME_BYTES = 16 << 20;

    /** The highest position that a caller may expect. The number above it stands for "the stream exists". */
    public static final long MAX_POSITION = Long.MAX_VALUE - 1;

    /** The latest time that an imported event may have: the end of the year 9999. */
    public static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

    public static final int MAX_READ_EVENTS = 10_000;

    /** A page ends early once it holds this much, but always holds at least one event. */
    public static final int PAGE_BYTES = 1 << 20;

    public static final int MAX_FACTOR = 5;

    /** How long a copy that a record has left out is kept at least, unless its node is to copy the stream afresh. */
    public static final long LEFT_COPY_MILLIS = 30_000;

    /** How far apart the nodes' clocks may be. A time that is further ahead than this came from a wrong clock. */
    public static final long MAX_CLOCK_SKEW_MILLIS = 30_000;

    /** The longest that a call may go on trying, on any API. */
    public static final long MAX_DEADLINE_MILLIS = 90_000;

    /**
     * How long event ids are remembered: the two minutes within which P6 lets a retry begin, the time that it may then
     * take, and slack for clocks that disagree.
     */
    public static final long ID_MEMORY_MILLIS = 120_000 + MAX_DEADLINE_MILLIS + MAX_CLOCK_SKEW_MILLIS;

    /** A node begins no change that has waited this long to be read, or for its loop. It is the two seconds of P4. */
    public static final long MAX_UNREAD_MILLIS = 2_000;

    /** A client sends each node an empty frame this often, so that only one that is frozen or cut off falls silent. */
    public static final long KEEP_ALIVE_MILLIS = 5_000;

    private Limits() {}

    /** The last tenth of a disk is kept for the streams that are on it, and for merging. No new copy may use it. */
    public static boolean isNearlyFull(long usedBytes, long freeBytes) {
        return freeBytes < usedBytes / 9;
    }
}
