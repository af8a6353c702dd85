package io.streamlift.registry.raft;

import io.streamlift.protocol.registry.Latencies;

/**
 * What one member of the registry knows of itself, for its metrics.
 *
 * @param proposals what it has done as the leader, since Raft was last started on its data
 */
public record MemberFigures(
        boolean leads,
        long term,
        long appliedIndex,
        long nextIndex,
        long streams,
        int clusterVersion,
        Proposals proposals) {
    /** Of a member that has not opened its data. */
    public static MemberFigures none() {
        return new MemberFigures(false, 0, 0, 0, 0, 0, new Proposals(0, 0, 0, 0, new Latencies(), 0));
    }

    /** {@code queued} and {@code committed} count each change of a record, and other requests by the KiB. */
    public record Proposals(
            long queued, int underWay, long committed, long refused, Latencies commits, long commitNanos) {}
}
