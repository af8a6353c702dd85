package io.streamlift.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.MetadataReceipt;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One set of metadata, as a loop of compare-and-sets on the stream's epoch. Each round takes the epoch from the leader, then
 * reads the metadata from the registry, then proposes the change for that epoch alone. Every set raises the epoch, so what
 * was read still holds if the change is made.
 */
final class MetadataSet {
    private static final long MAX_OPTIONAL_SEARCH_MILLIS = 1_000;

    private final Steps steps;
    private final String stream;
    private final long expected;
    private final StreamMetadata wanted;
    private final RetentionChange change;
    private final Duration sinceUpgrade;
    private final @Nullable BiPredicate<Event, Retention> showsLimits;

    /** Whether some proposal may have been made, or may yet be. */
    private volatile boolean inDoubt;

    /** The revision of {@code wanted} is the lowest that it may get. */
    MetadataSet(
            StreamliftClient client,
            String stream,
            long expected,
            StreamMetadata wanted,
            RetentionChange change,
            Duration sinceUpgrade,
            @Nullable BiPredicate<Event, Retention> showsLimits) {
        this.sinceUpgrade = sinceUpgrade;
        this.showsLimits = showsLimits;
        this.steps = new Steps(client);
        this.stream = stream;
        this.expected = expected;
        this.wanted = wanted;
        this.change = change;
    }

    CompletableFuture<Long> run() {
        if (StreamMetadata.sizeOf(wanted.event()) > StreamMetadata.MAX_BYTES) {
            return failedFuture(new StreamliftException(ErrorCode.TOO_LARGE, StreamMetadata.TOO_LARGE));
        }
        if (wanted.event().type().codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            return failedFuture(
                    new StreamliftException(ErrorCode.INVALID, "an event's type holds half a surrogate pair"));
        }
        return round().exceptionallyCompose(failure -> failedFuture(outcomeOf(failure)));
    }

    private CompletableFuture<Long> round() {
        return steps.client()
                .retention(stream)
                .get()
                .thenCompose(kept -> steps.client()
                        .metadata(stream)
                        .ask(wanted.event().id())
                        .thenCompose(known -> decide(kept, known)));
    }

    private CompletableFuture<Long> decide(Kept kept, RegistryReply.Metadata known) {
        if (known.receipt() != null) {
            return repeat(kept.epoch(), known.receipt());
        }
        if (known.deleted()) {
            throw MetadataAccess.deletedForGood();
        }
        StreamMetadata latest = known.latest();
        return oldSetsToSearch(known).thenCompose(oldSets -> {
            long lastOldRevision = oldSets.isEmpty() ? -1 : oldSets.get(0).position();
            long revision = latest == null ? lastOldRevision : latest.revision();
            for (StoredEvent old : oldSets) {
                if (old.event().id().equals(wanted.event().id())) {
                    return completedFuture(repeatOld(kept, old, old.position() < revision));
                }
            }
            Event last = latest != null
                    ? latest.event()
                    : oldSets.isEmpty() ? null : oldSets.get(0).event();
            CompletableFuture<Boolean> outdated = last == null
                    ? missesLimits(kept.retention())
                    : completedFuture(showsLimits != null && !showsLimits.test(last, kept.retention()));
            return outdated.thenCompose(isOutdated -> proposeIfExpected(kept, revision + 1, isOutdated));
        });
    }

    /** Whether this set expects no metadata, though the stream has been given limits since its creation. */
    private CompletableFuture<Boolean> missesLimits(Retention limits) {
        return expected != 0 || limits.hasLimitsOf(Retention.EVERYTHING)
                ? completedFuture(false)
                : steps.client().metadata(stream).hasLimitsAlone();
    }

    /** The first set needs {@code name$$} for its revision. A later one needs it only if it may be a retry of a set in there. */
    private CompletableFuture<List<StoredEvent>> oldSetsToSearch(RegistryReply.Metadata known) {
        StreamMetadata latest = known.latest();
        if (latest != null && expected > latest.revision() && expected != Request.STREAM_EXISTS) {
            return completedFuture(List.of());
        }
        boolean namesNoRevision = expected == Request.ANY_POSITION || expected == Request.STREAM_EXISTS;
        StreamliftClient client = steps.client();
        if (latest == null || !namesNoRevision || sinceUpgrade.toMillis() < Limits.ID_MEMORY_MILLIS) {
            return client.metadata(stream).oldSets(known);
        }
        // Nothing is promised to so late a retry, but it is still recognised if that is possible.
        long patienceMillis = Math.min(1 + client.deadline().toMillis() / 4, MAX_OPTIONAL_SEARCH_MILLIS);
        return client.withDeadline(Duration.ofMillis(patienceMillis))
                .metadata(stream)
                .oldSets(known)
                .exceptionally(unavailable -> List.of());
    }

    /** @param isOutdated whether the last revision shows other limits than those in force */
    private CompletableFuture<Long> proposeIfExpected(Kept standing, long nextRevision, boolean isOutdated) {
        long afterInterim = MetadataAccess.interimRevision(nextRevision, standing.retention()) + 1;
        boolean mayPutOldLimitsBack = isOutdated
                && expected == nextRevision
                && !new RetentionChange(0, change.limits(), false).isMetBy(standing.retention());
        if (expected == afterInterim
                || (!mayPutOldLimitsBack && Request.isAsExpected(expected, Retention.EVERYTHING, nextRevision))) {
            return propose(standing, nextRevision);
        }
        if (!isOutdated && !MetadataAccess.isInterimRevision(expected - 1)) {
            throw new StreamliftException.WrongPosition(nextRevision);
        }
        // The limits are the leader's, which may be behind. A proposal for its epoch then fails, and makes it learn.
        return steps.client()
                .admin()
                .send(new AdminRequest.Describe(StreamName.of(stream)), RegistryReply.Records.class)
                .thenCompose(reply -> reply.records().get(0).epoch() > standing.epoch()
                        ? propose(standing, nextRevision)
                        : failedFuture(
                                new StreamliftException.WrongPosition(isOutdated ? afterInterim : nextRevision)));
    }

    private CompletableFuture<Long> propose(Kept standing, long nextRevision) {
        var metadata =
                new StreamMetadata(Math.max(nextRevision, wanted.revision()), wanted.timeMillis(), wanted.event());
        return steps.client()
                .retain(
                        stream,
                        Request.ANY_POSITION,
                        change.with(metadata).onlyIn(standing.epoch()),
                        Answers::toKeptIfMade)
                .thenApply(kept -> metadata.revision())
                .exceptionallyCompose(failure -> {
                    boolean unknown = Steps.codeOf(failure) == ErrorCode.UNKNOWN;
                    if (unknown) {
                        inDoubt = true;
                    }
                    boolean overtaken = Steps.causeOf(failure) instanceof StreamliftException.WrongEpoch;
                    return (unknown || overtaken) && !steps.isOverdue() ? round() : failedFuture(failure);
                });
    }

    /** The registry has made the set. If the leader has not heard, any change makes it learn, and so puts the limits in force. */
    private CompletableFuture<Long> repeat(int leadersEpoch, MetadataReceipt receipt) {
        if (receipt.checksum() != StreamMetadata.checksumOf(wanted.event())) {
            throw idReused();
        }
        if (leadersEpoch >= receipt.epoch()) {
            return completedFuture(receipt.revision());
        }
        inDoubt = true;
        return steps.client().retention(stream).truncateBefore(0).thenApply(kept -> receipt.revision());
    }

    /**
     * Answers a retry of a set that the first release stored. That release applied the limits in a second step, which may have
     * failed. If they are not in force, a later change may also have lifted them, so applying them could delete events.
     */
    private long repeatOld(Kept kept, StoredEvent old, boolean replaced) {
        if (!Arrays.equals(old.event().data(), wanted.event().data())) {
            throw idReused();
        }
        var promised = new RetentionChange(
                Math.min(change.before(), kept.nextPosition()), replaced ? null : change.limits(), false);
        if (!promised.isMetBy(kept.retention())) {
            inDoubt = true;
            throw new StreamliftException(
                    ErrorCode.UNKNOWN,
                    "the metadata was stored before the upgrade, but its limits are not in force; set it with a new event id");
        }
        return old.position();
    }

    private static StreamliftException idReused() {
        return new StreamliftException(ErrorCode.INVALID, "that event id was used for other metadata of this stream");
    }

    /** Only "unknown" may be said while a proposal is in doubt, and it is said of nothing else. */
    private Throwable outcomeOf(Throwable failure) {
        Throwable cause = Steps.causeOf(failure);
        // A conflict ends the doubt: another set has taken the revision, and so the epoch, that any proposal was for.
        if (inDoubt && !(cause instanceof StreamliftException.WrongPosition)) {
            return new StreamliftException(ErrorCode.UNKNOWN, String.valueOf(cause.getMessage()));
        }
        if (cause instanceof StreamliftException.WrongEpoch) {
            return new StreamliftException(ErrorCode.REFUSED, "the stream's record kept changing");
        }
        return Steps.codeOf(failure) == ErrorCode.UNKNOWN
                ? new StreamliftException(ErrorCode.REFUSED, String.valueOf(cause.getMessage()))
                : cause;
    }
}
