package io.streamlift.protocol.registry;

/** What can be the matter with a stream. A lost stream is nothing else; any other may be in several conditions. */
public enum StreamCondition {
    /** A member of its quorum is down or retired, but a majority is up. */
    DEGRADED,
    /** It may be unable to serve until a node comes back: too few of its quorum are up, in touch and proven. */
    WAITING,
    /** So many of its quorum are retired that no majority can form again. */
    LOST,
    /** It has sync nodes. That alone is no cause for alarm. */
    MOVING
}
