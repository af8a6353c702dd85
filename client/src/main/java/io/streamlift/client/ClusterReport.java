package io.streamlift.client;

import io.streamlift.protocol.registry.ClusterStatus;

/**
 * The cluster's status, with the streams that are not known to serve divided in two.
 *
 * @param unreachable the streams whose nodes are silent. Those may be dead, or serve on the far side of a partition
 */
public record ClusterReport(ClusterStatus status, long unreachable) {
    /** The streams that are known not to serve, though they are not lost. */
    public long waiting() {
        return status.waiting() + status.unknown() - unreachable;
    }
}
