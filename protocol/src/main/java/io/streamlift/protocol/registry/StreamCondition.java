package io.streamlift.protocol.registry;

/** What can be the matter with a stream. A lost stream is nothing else; any other may be in several conditions. */
public enum StreamCondition {
    /** A majority of its quorum is up, but a member is down or retired, or it spans fewer zones than it could. */
    DEGRADED,
    /** It may be unable to serve until a node comes back, since too few of its quorum are up, in touch, proven and have room; or until it is recovered, since it needs a retired disk; or it takes no append for some minutes after a recovery. */
    WAITING,
    /** So many of its quorum are retired that no majority can form again. */
    LOST,
    /** It has sync nodes. That alone is no cause for alarm. */
    MOVING
}
