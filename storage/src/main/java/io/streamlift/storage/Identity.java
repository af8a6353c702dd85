package io.streamlift.storage;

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
 */
public record Identity(
        UUID token, @Nullable UUID cluster, int boot, long registryPosition, boolean nothingToTrim, long clockMillis) {
    /** Before the clock has been read. */
    public Identity(UUID token, @Nullable UUID cluster, int boot, long registryPosition, boolean nothingToTrim) {
        this(token, cluster, boot, registryPosition, nothingToTrim, 0);
    }
}
