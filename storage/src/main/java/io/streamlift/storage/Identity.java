package io.streamlift.storage;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.rebuild.NodeFacts;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Ties a data directory to one node of one cluster.
 *
 * @param token made up when the directory is created, so that joining can be repeated safely
 * @param cluster null until the first boot
 * @param boot the last boot number the registry issued to this directory, or 0
 * @param registryPosition the highest the node had seen when this was saved
 * @param nothingToTrim true only while no node runs on the directory, and no replica in it has limits left to apply
 * @param clockMillis a reading of the node's age clock in that boot, or 0
 * @param node the node's id, for a salvage with no registry. It is {@link NodeList#NOBODY} until the first boot under this release
 * @param vacated for the same: nodes that it knows to have been retired with no stream lost
 * @param clusterVersion the highest that the node has heard of, or 0. Nothing of a later version is in the directory
 * @param facts what a rebuild of the registry needs. They are stored from the fourth cluster version on
 */
public record Identity(
        UUID token,
        @Nullable UUID cluster,
        int boot,
        long registryPosition,
        boolean nothingToTrim,
        long clockMillis,
        int node,
        NodeList vacated,
        int clusterVersion,
        @Nullable NodeFacts facts) {
    /** Before a boot has been granted. */
    public Identity(UUID token, @Nullable UUID cluster, int boot, long registryPosition, boolean nothingToTrim) {
        this(token, cluster, boot, registryPosition, nothingToTrim, 0, NodeList.NOBODY, NodeList.EMPTY, 0, null);
    }

    /** The same once a boot has been granted. A position of a registry that has since been rebuilt means nothing to the new one. */
    public Identity admitted(UUID newCluster, @Nullable NodeFacts newFacts) {
        long position = newCluster.equals(cluster) ? registryPosition : 0;
        return new Identity(
                token, newCluster, boot, position, nothingToTrim, clockMillis, node, vacated, clusterVersion, newFacts);
    }

    /** What the directory holds from the start of a boot, until the node first saves it. */
    public Identity booted(UUID cluster, int node, int boot, long clockMillis, int clusterVersion) {
        return new Identity(
                token, cluster, boot, registryPosition, false, clockMillis, node, vacated, clusterVersion, facts);
    }
}
