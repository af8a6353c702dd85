package io.streamlift.protocol.cluster;

/** How much of its cluster a node reaches, by its own judgement. */
public enum Reach {
    /** The registry or most nodes. If only the registry, that does not hear the others either. */
    ENOUGH,
    /** The registry, but not most of the nodes that the registry hears. So callers would surely fare better elsewhere. */
    ISOLATED,
    /** Only some peers. It is on the smaller side of a partition, or the registry and the other nodes are dead. */
    MINORITY,
    /** Neither the registry nor any peer, so it can serve nothing. */
    NOBODY
}
