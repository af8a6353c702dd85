package io.streamlift.server.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.streamlift.client.ClusterReport;
import io.streamlift.feed.GroupStatus;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.ClusterStatus.NodeStatus;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.WaveStatus;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The registry's figures. They are apart from each node's own, so that scraping a thousand nodes does not ask the
 * registry a thousand times.
 */
public final class ClusterMetrics {
    private static final String PREFIX = "streamlift_cluster_";

    private ClusterMetrics() {}

    /** Says only that the registry did not answer. Zeros for the rest would silence their alerts. */
    public static byte[] unanswered() {
        return begin(false).bytes();
    }

    /** {@code groups} are those of the feed, or empty if they could not be read. Only a standby has a {@code mirror}. */
    public static byte[] of(
            ClusterReport report,
            List<WaveStatus> waves,
            int clusterVersion,
            List<GoodBackup> backups,
            Optional<List<GroupStatus>> groups,
            Optional<MirrorReport> mirror) {
        ClusterStatus status = report.status();
        Exposition out = begin(true);
        out.value(
                PREFIX + "healthy",
                "Whether every process is up and ready, and no stream is degraded, waiting or lost.",
                oneIf(status.isHealthy()));
        out.value(PREFIX + "version", "The cluster version, which 'cluster finalize' raises.", clusterVersion);
        out.gauges(
                PREFIX + "last_backup_timestamp_seconds",
                "When the last backup of streams, or export of the registry, began that ended with nothing missing.",
                backups,
                backup -> Labels.of("kind", backup.kind().name().toLowerCase(Locale.ROOT), "prefix", backup.prefix()),
                backup -> backup.begunMillis() / 1e3);
        addStreams(out, status);
        out.value(
                PREFIX + "streams_unreachable",
                "Streams whose nodes are silent, so that nobody can tell whether they serve.",
                report.unreachable());
        addNodes(out, status.nodes());
        out.gauges(
                PREFIX + "registry_member_up",
                "Whether the registry's leader hears from the member.",
                status.members(),
                member -> Labels.of("member", member.name()),
                member -> oneIf(member.up()));
        addWaves(out, waves.stream().filter(wave -> !wave.hasEnded()).toList());
        out.value(
                PREFIX + "feed_readable",
                "Whether the progress of the feed's groups could be read. It is 1 if the feed is off.",
                oneIf(groups.isPresent()));
        addGroups(out, groups.orElse(List.of()));
        mirror.ifPresent(last -> addMirror(out, last));
        return out.bytes();
    }

    private static Exposition begin(boolean answered) {
        Exposition out = new Exposition();
        out.value(PREFIX + "registry_up", "Whether the registry answered this node.", oneIf(answered));
        return out;
    }

    private static void addStreams(Exposition out, ClusterStatus status) {
        out.gauges(
                PREFIX + "streams",
                "Streams, by the size of their quorum.",
                IntStream.rangeClosed(1, status.streamsByFactor().size())
                        .boxed()
                        .toList(),
                factor -> Labels.of("factor", factor.toString()),
                factor -> status.streamsByFactor().get(factor - 1));
        out.value(
                PREFIX + "streams_syncing",
                "Streams being copied to further nodes. They are as safe as before, so this is no cause for alarm.",
                status.syncing());
        out.value(
                PREFIX + "streams_degraded",
                "Streams that serve with a member of their quorum down.",
                status.degraded());
        out.value(
                PREFIX + "streams_waiting",
                "At most how many streams cannot serve until a node comes back, the unreachable ones included.",
                status.waiting() + status.unknown());
        out.value(
                PREFIX + "streams_lost",
                "Streams whose majority is retired, and which need an operator.",
                status.lost());
    }

    private static void addNodes(Exposition out, List<NodeStatus> all) {
        List<NodeStatus> nodes = all.stream()
                .filter(node -> node.info().state() != NodeInfo.State.RETIRED)
                .toList();
        Function<NodeStatus, Labels> labels = node ->
                Labels.of("node", node.info().name(), "zone", node.info().zone());
        out.gauges(
                PREFIX + "node_up",
                "Whether the node's heartbeats arrive. Retired nodes are left out.",
                nodes,
                labels,
                node -> oneIf(node.info().state() == NodeInfo.State.UP));
        out.gauges(
                PREFIX + "node_proven",
                "0 from a restart until none of the node's replicas needs a particular peer in order to vote.",
                nodes,
                labels,
                node -> oneIf(node.proven()));
        out.gauges(
                PREFIX + "node_ready",
                "Whether the node is up, proven, reachable, caught up and free of a backlog.",
                nodes,
                labels,
                node -> oneIf(node.isHealthy()));
        out.gauges(PREFIX + "node_replicas", "Streams with a copy on the node.", nodes, labels, NodeStatus::replicas);
    }

    private static void addWaves(Exposition out, List<WaveStatus> waves) {
        Function<WaveStatus, Labels> labels = wave -> Labels.of("wave", Long.toString(wave.id()));
        out.gauges(
                PREFIX + "wave_running",
                "1 for a wave that runs, and 0 for one that is paused. Those that have ended are left out.",
                waves,
                labels,
                wave -> oneIf(wave.state() == WaveStatus.State.RUNNING));
        out.gauges(
                PREFIX + "wave_selected_streams",
                "Streams that the wave selects.",
                waves,
                labels,
                WaveStatus::selected);
        out.gauges(
                PREFIX + "wave_upgraded_streams",
                "Those that have reached its goal.",
                waves,
                labels,
                WaveStatus::upgraded);
    }

    private static void addGroups(Exposition out, List<GroupStatus> groups) {
        Function<GroupStatus, Labels> labels = group -> Labels.of("group", group.name());
        out.gauges(
                PREFIX + "feed_group_lag_seconds",
                "The age of the oldest news that a group of the feed has yet to handle.",
                groups,
                labels,
                group -> group.lagMillis() / 1e3);
        out.gauges(
                PREFIX + "feed_group_partitions_held",
                "Partitions for which the group has a live worker.",
                groups,
                labels,
                GroupStatus::partitionsHeld);
        out.gauges(
                PREFIX + "feed_group_unfinished_streams",
                "Streams whose news the group has taken in and not yet handled.",
                groups,
                labels,
                GroupStatus::unfinishedStreams);
    }

    private static void addMirror(Exposition out, MirrorReport report) {
        out.value(
                PREFIX + "mirror_lag_seconds",
                "This standby is known to have every event and deletion that the source had acknowledged this long ago.",
                report.lagMillis() / 1e3);
        out.value(
                PREFIX + "mirror_sweep_lag_seconds",
                "The same for limits, metadata, tokens and streams without events, which the feed does not announce.",
                report.sweptMillis() / 1e3);
        out.value(
                PREFIX + "mirror_copying",
                "Whether the mirror has yet to finish a copy of all streams.",
                oneIf(report.phase() == MirrorReport.Phase.COPYING));
        out.value(
                PREFIX + "mirror_diverged_streams",
                "Streams of this standby that cannot be made equal to their sources. It counts to 100.",
                report.count(true));
    }

    private static int oneIf(boolean holds) {
        return holds ? 1 : 0;
    }
}
