package io.streamlift.protocol.cluster;

/** How much of its cluster a node reaches, by its own judgement. */
public enum Reach {
    /** The registry or most nodes. If only the registry, that does not hear the others either. */
    ENOUGH,
    /** It is on the smaller side of a partition, and can serve only the streams that lie there. */
    MINORITY,
    /** Neither the registry nor any peer, so it can serve nothing. */
    NOBODY
}
