package io.streamlift.protocol.registry;

/** How far a node has found itself cut off, for some seconds, from peers that the registry still hears. */
public enum PeerCut {
    /** From at most one. A single bad link is the fault of neither end. */
    NONE,
    /** From several. It is of no use to the quorums in which those are a majority. */
    PARTIAL,
    /** From most, so it is of no use to any quorum. */
    ISOLATED
}
