package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.streamlift.backup.Listing;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.core.Driver;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StandbyNote;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.MirrorReport.Phase;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes a standby a cluster of its own, as if it had been restored from a backup. It needs neither the source nor the mirror, and may be
 * repeated after any step.
 *
 * <pre>
 *   report PROMOTING -> mark the prefix and the groups as restored -> open the mark -> open each stream at its end -> report PROMOTED
 * </pre>
 *
 * <p>Once the mark is open, the registry creates no stream for a mirror. So the listing after that has every stream that one could change.
 */
public final class Promotion {
    private static final int STREAMS_AT_ONCE = 2_048;
    private static final int MAX_ATTEMPTS = 10;

    /** Is told of each stream. */
    public interface Listener {
        void opened(StreamName stream);

        void failed(StreamName stream, String reason);
    }

    private final Cluster standby;
    private final Reports reports;
    private final GroupsAhead groups;
    private final boolean acceptsIncomplete;

    /** The quorums on which a stream has failed. */
    private final Set<NodeList> failedQuorums = new HashSet<>();

    /** With {@code acceptsIncomplete} it also opens what the mirror had yet to finish copying. */
    public Promotion(
            Link standby,
            long timeoutMillis,
            boolean acceptsIncomplete,
            RandomGenerator random,
            LongSupplier timeOfDay,
            Driver.Timer timer) {
        this.acceptsIncomplete = acceptsIncomplete;
        this.standby = Cluster.standby(standby).waiting(timeoutMillis);
        reports = new Reports(this.standby, random, timeOfDay);
        groups = new GroupsAhead(this.standby, reports, timer);
    }

    /** Tells the mirror to stop, and gives what it last knew. Only the cluster's admin is told the lineage, and may go on. */
    public CompletableFuture<MirrorReport> begin() {
        return reports.last()
                .thenCompose(_ -> standby.ask(new AdminRequest.GetLineage(), RegistryReply.Lineage.class))
                .thenCompose(_ -> groups.awaitMirror())
                .thenCompose(_ -> reach(Phase.PROMOTING));
    }

    /** Completes once each stream has been opened or has failed. */
    public CompletableFuture<Boolean> openStreams(String prefix, Listener listener) {
        // The source may have had streams that the standby lacks. A recovery of the mark may have opened it without
        // this.
        return standby.ask(new AdminRequest.MarkRestored(prefix), RegistryReply.Done.class)
                .thenCompose(_ -> groups.tell(listener))
                .thenCompose(_ -> openMark())
                .thenCompose(_ -> new Walk(STREAMS_AT_ONCE, null, after -> pageAfter(after, listener)).run());
    }

    /** For when no stream has failed. */
    public CompletableFuture<MirrorReport> finish() {
        return reach(Phase.PROMOTED);
    }

    private CompletableFuture<MirrorReport> reach(Phase phase) {
        return reports.last().thenCompose(stored -> {
            MirrorReport last = stored.report();
            if (last.phase().compareTo(phase) >= 0) {
                return completedFuture(last);
            }
            if (last.phase() == Phase.COPYING && !acceptsIncomplete) {
                throw MirrorException.fatal("the mirror has not finished its copy of all streams, so any of them may be"
                        + " missing or far behind. If the source is gone for good, give --accept-incomplete");
            }
            return reports.append(stored.end(), last.in(phase))
                    .thenCompose(isStored -> isStored ? completedFuture(last) : reach(phase));
        });
    }

    /** The mark is created if need be, or a mirror that is starting could do so. */
    private CompletableFuture<Boolean> openMark() {
        return standby.describe(Standby.MARK).thenCompose(mark -> {
            if (mark.exists()) {
                return open(Standby.MARK, mark.epoch(), 1);
            }
            var create = new AdminRequest.CreateStreams(List.of(new NewStream(Standby.MARK, 1, Retention.EVERYTHING)));
            return standby.ask(create, RegistryReply.Streams.class).thenCompose(_ -> openMark());
        });
    }

    private CompletableFuture<Walk.Page> pageAfter(@Nullable StreamName after, Listener listener) {
        return standby.list("", after)
                .thenCombine(
                        standby.view(),
                        (page, view) -> new Walk.Page(
                                page.streams().stream()
                                        .filter(each -> Listing.isOfApplications(each.stream()))
                                        .<Supplier<CompletableFuture<?>>>map(
                                                each -> () -> openOrName(each, view, listener))
                                        .toList(),
                                page.resumeAfter()));
    }

    private CompletableFuture<?> openOrName(StreamEntry listed, ClusterView view, Listener listener) {
        StreamName stream = listed.stream();
        NodeList quorum = listed.record().quorum();
        // A dead node may hold a million streams, and waiting for each would hold up all the others.
        if (failedQuorums.contains(quorum) && !quorum.majority(view::isUp)) {
            listener.failed(stream, "its nodes are down");
            return completedFuture(null);
        }
        return open(stream, listed.record().epoch(), 1)
                .thenRun(() -> {
                    // A stream that is deleted for good is only asked for, so that its nodes store the record.
                    if (!listed.record().retention().deleted()) {
                        listener.opened(stream);
                    }
                })
                .exceptionallyCompose(failure -> {
                    if (MirrorException.kindOf(failure) == MirrorException.Kind.FATAL) {
                        return failedFuture(failure);
                    }
                    if (MirrorException.kindOf(failure) == MirrorException.Kind.PASSING) {
                        failedQuorums.add(quorum);
                    }
                    listener.failed(
                            stream,
                            String.valueOf(MirrorException.causeOf(failure).getMessage()));
                    return completedFuture(null);
                });
    }

    /** Below the fifth cluster version, a recovery that lost nothing left a standby's stream half restored. */
    private static boolean isShut(ForcedRecovery recovery, long end) {
        return switch (recovery.modeAt(end)) {
            case StreamMode.Standby _ -> true;
            case StreamMode.Restoring restoring -> restoring.end() == ForcedRecovery.STANDBY_CUT;
            case StreamMode.Open _, StreamMode.AwaitingReset _ -> false;
        };
    }

    /** It ends only with a survey that shows the stream open. Its leader and a majority then know the epoch that shuts the mirror out. */
    private CompletableFuture<Boolean> open(StreamName stream, int leastEpoch, int attempt) {
        if (attempt > MAX_ATTEMPTS) {
            throw MirrorException.passing("its record kept changing");
        }
        return standby.survey(stream, leastEpoch).thenCompose(state -> {
            StreamRecord record = state.record();
            ForcedRecovery recovery = record.recovery();
            long end = state.nextPosition();
            if (StandbyRecords.restsOnSkip(record, end)) {
                StandbyStream copy = new StandbyStream(stream, record.epoch());
                return copy.look(standby)
                        .thenCompose(isKnown -> isKnown ? copy.settleSkip(standby) : completedFuture(false))
                        .thenCompose(_ -> open(stream, copy.record().epoch(), attempt + 1));
            }
            if (!acceptsIncomplete && StandbyNote.isInGap(recovery, state.firstPosition(), end)) {
                throw MirrorException.diverged(
                        StandbyNote.IN_GAP + "; to open it with no events, give --accept-incomplete");
            }
            if (isShut(recovery, end)) {
                return standby.recordRestore(stream, record.epoch(), recovery.givenUpAt(end))
                        .thenCompose(next -> open(stream, next.epoch(), attempt + 1));
            }
            if (record.retention().maxAgeMillis() != StandbyRecords.HIDING_AGE_MILLIS) {
                return completedFuture(true);
            }
            // The mirror broke off while it filled a gap. Lifting the limit records the stand-ins as gone.
            var limits = new RetentionChange.Limits(
                    Retention.UNLIMITED, record.retention().maxCount());
            return standby.change(stream, record.epoch(), end, new RetentionChange(0, limits, false))
                    .thenCompose(_ -> open(stream, record.epoch(), attempt + 1));
        });
    }
}
