package io.streamlift.protocol.registry;

/** What can be the matter with a stream. The first three exclude each other; a stream that is not lost may also be moving. */
public enum StreamCondition {
    /** A member of its quorum is down or retired, but a majority is up. */
    DEGRADED,
    /** Too few of its quorum are up to serve it, but enough of them may come back. */
    WAITING,
    /** So many of its quorum are retired that no majority can form again. */
    LOST,
    /** It has sync nodes. That alone is no cause for alarm. */
    MOVING
}
