package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.backup.Listing;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.MirrorReport.Problem;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Keeps asking the standby's registry whether the standby still has what it was given. A quiet stream would never show otherwise. */
final class StandbyWatch {
    private static final long PERIOD_MILLIS = 1_000;

    /** An answer counts for this long after it has come, however slow the link is. */
    private static final long FRESH_MILLIS = 3 * PERIOD_MILLIS;

    private final Cluster standby;
    private final LongSupplier clockMillis;
    private final VersionWatch version;
    private int nodes;
    private long vouches = -1;
    private List<Problem> problems = List.of();
    private List<String> faults = List.of();
    private long lostMillis = Long.MIN_VALUE;
    private long checkedMillis = Long.MIN_VALUE;
    private long dueMillis = Long.MIN_VALUE;
    private boolean asking;

    StandbyWatch(Cluster standby, LongSupplier clockMillis, int version, ClusterView view) {
        this.standby = standby;
        this.clockMillis = clockMillis;
        this.version = new VersionWatch(standby, clockMillis, version);
        nodes = nodesOf(view);
    }

    static int nodesOf(ClusterView view) {
        return (int)
                view.nodes().stream().filter(node -> !view.isRetired(node.id())).count();
    }

    void tick() {
        version.tick();
        long askedMillis = clockMillis.getAsLong();
        if (asking || askedMillis < dueMillis) {
            return;
        }
        asking = true;
        dueMillis = askedMillis + PERIOD_MILLIS;
        var _ = countNodes()
                .thenCompose(_ -> list(StreamCondition.LOST))
                .thenCompose(lost -> list(StreamCondition.WAITING).thenCompose(waiting -> {
                    take(lost, waiting);
                    // Last, since a vouch is what ends the wait of streams that may have lost events.
                    return askVouches();
                }))
                .whenComplete((_, failure) -> {
                    asking = false;
                    checkedMillis = failure == null ? clockMillis.getAsLong() : checkedMillis;
                });
    }

    boolean hasFifthVersion() {
        return version.isFifth();
    }

    /** The factor to ask for. From the fifth version on, the registry gives a stream the rest of its replicas once it has the nodes. */
    int factorFor(int wanted) {
        return hasFifthVersion() ? Math.max(1, wanted) : Math.clamp(wanted, 1, Math.max(1, nodes));
    }

    /** As in {@link RegistryReply.Vouches}, or negative if it is not known. */
    long vouches() {
        return vouches;
    }

    /** Whether it has just been seen to serve all its streams. */
    boolean isWhole() {
        return checkedMillis > clockMillis.getAsLong() - FRESH_MILLIS && problems.isEmpty() && faults.isEmpty();
    }

    /** When it was last seen to have lost streams. Their recoveries show only in their records. */
    long lostMillis() {
        return lostMillis;
    }

    List<Problem> problems() {
        return problems;
    }

    List<String> faults() {
        return faults;
    }

    private CompletableFuture<?> countNodes() {
        return hasFifthVersion() ? completedFuture(nodes) : standby.view().thenAccept(view -> nodes = nodesOf(view));
    }

    private CompletableFuture<?> askVouches() {
        return hasFifthVersion()
                ? standby.ask(new AdminRequest.CountVouches(), RegistryReply.Vouches.class)
                        .thenAccept(reply -> vouches = reply.count())
                : completedFuture(vouches);
    }

    private CompletableFuture<RegistryReply.Streams> list(StreamCondition condition) {
        return standby.ask(
                new AdminRequest.ListStreams(condition, null, MirrorReport.MAX_PROBLEMS), RegistryReply.Streams.class);
    }

    private void take(RegistryReply.Streams lost, RegistryReply.Streams waiting) {
        problems = new ArrayList<>();
        faults = new ArrayList<>();
        if (note(lost, "the standby has lost it", "The standby has lost streams")) {
            lostMillis = clockMillis.getAsLong();
        }
        note(waiting, "the standby cannot serve it", "The standby cannot serve some streams");
    }

    /** Says whether the page shows any trouble. The standby's own feed is no part of the mirror. */
    private boolean note(RegistryReply.Streams page, String reason, String fault) {
        boolean hasUnnamed = page.resumeAfter() != null;
        int before = problems.size();
        for (StreamEntry each : page.streams()) {
            if (Listing.isOfApplications(each.stream())) {
                problems.add(new Problem(each.stream(), false, reason));
            } else {
                hasUnnamed |= !FeedSetting.owns(each.stream());
            }
        }
        if (hasUnnamed) {
            faults.add(fault + ". See `streamlift node list` there.");
        }
        return hasUnnamed || problems.size() > before;
    }
}
