package io.streamlift.client.core;

import io.streamlift.protocol.cluster.NodeList;

/**
 * What is believed about where a stream is.
 *
 * @param epoch the highest seen, or 0
 * @param leader the node to ask first, or {@link NodeList#NOBODY}
 * @param quorum that epoch's quorum, or empty if only the slot table is known
 */
record Route(int epoch, int leader, NodeList quorum) {
    static final Route NONE = new Route(0, NodeList.NOBODY, NodeList.EMPTY);
}
