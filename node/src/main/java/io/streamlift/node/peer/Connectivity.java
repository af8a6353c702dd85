package io.streamlift.node.peer;

/** How a node judges its own links to its peers. The order is that of the wire, and a later value outranks an earlier one. */
public enum Connectivity {
    /** It has too few links in use to tell, or they all stall and its peers are no better off. */
    UNKNOWN,

    /** Its link to some peer has been free of stalls, so the stalls of another link are not its own fault. */
    SOUND,

    /** Most of its links stall again and again, while the peers at their other ends are sound. */
    LOSSY
}
