package io.streamlift.server.metrics;

import io.streamlift.registry.raft.MemberFigures;
import io.streamlift.registry.server.RegistryServer;

/** One registry member's figures. They name no stream and no token. */
public final class MemberMetrics {
    private static final String PREFIX = "streamlift_registry_";

    private MemberMetrics() {}

    public static byte[] of(RegistryServer member) {
        MemberFigures figures = member.figures();
        MemberFigures.Proposals proposals = figures.proposals();
        Exposition out = new Exposition();
        out.value(
                PREFIX + "voting",
                "Whether the member votes and stores commands. GET /healthz says why not.",
                member.obstacle().isEmpty() ? 1 : 0);
        out.value(PREFIX + "leader", "Whether the member leads the registry.", figures.leads() ? 1 : 0);
        out.value(PREFIX + "term", "The member's term of Raft. It rises with each election.", figures.term());
        out.value(
                PREFIX + "applied_index",
                "The last entry of the log that the member has applied.",
                figures.appliedIndex());
        out.value(
                PREFIX + "unapplied_entries",
                "Entries in the member's log that it has yet to apply.",
                Math.max(0, figures.nextIndex() - 1 - figures.appliedIndex()));
        out.value(PREFIX + "streams", "The records that the member holds.", figures.streams());
        out.value(
                PREFIX + "cluster_version",
                "The cluster version as the member knows it, or 0.",
                figures.clusterVersion());
        out.value(PREFIX + "disk_free_bytes", "Free room on the disk of its data directory.", member.freeBytes());
        out.value(PREFIX + "queued_changes", "Changes that wait for the leader to propose them.", proposals.queued());
        out.value(
                PREFIX + "commands_under_way",
                "Batches of changes that the leader has proposed and not yet applied.",
                proposals.underWay());
        out.value(
                PREFIX + "changes_total",
                "Changes that the member has committed as the leader. A move takes two, and a heartbeat one.",
                proposals.committed());
        out.value(
                PREFIX + "requests_refused_total",
                "Requests that the leader has refused as overload.",
                proposals.refused());
        out.histogram(
                PREFIX + "commit_seconds",
                "From the leader's proposal of a batch until it has applied it.",
                proposals.commits(),
                proposals.commitNanos());
        ProcessMetrics.addTo(out);
        return out.bytes();
    }
}
