package io.streamlift.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.MetadataReceipt;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One stream's metadata, shown as an event whose position is its revision. Every call needs the registry, and fails as a
 * {@link Keeper}'s does.
 *
 * <p>The first release kept metadata in the ordinary stream {@code name$$}. That takes no more appends, and is read here until
 * the first set, which carries its revision on.
 */
public final class MetadataAccess {
    /** How many of the last sets in {@code name$$} are searched for a retry's id. */
    private static final int OLD_SETS_SEARCHED = 1_000;

    private static final long FIRST_INTERIM_REVISION = StreamMetadata.MAX_REVISION + 1;

    /** The bits that an interim revision takes from the stored one after it. They tell apart far more than the registry keeps. */
    private static final long STORED_BITS = 0xffff;

    private final StreamliftClient client;
    private final String stream;
    private final Duration sinceUpgrade;
    private final @Nullable BiPredicate<Event, Retention> showsLimits;

    MetadataAccess(StreamliftClient client, String stream) {
        this(client, stream, Duration.ZERO, null);
    }

    private MetadataAccess(
            StreamliftClient client,
            String stream,
            Duration sinceUpgrade,
            @Nullable BiPredicate<Event, Retention> showsLimits) {
        this.client = client;
        this.stream = stream;
        this.sinceUpgrade = sinceUpgrade;
        this.showsLimits = showsLimits;
    }

    /**
     * For a caller that knows that the first release has been stopped for at least this long. After four minutes no retry of
     * that release's sets is owed an answer, so a set goes on without {@code name$$} if that cannot be read.
     */
    public MetadataAccess sinceUpgrade(Duration atLeast) {
        return new MetadataAccess(client, stream, atLeast, showsLimits);
    }

    /**
     * For a caller that shows the limits in force in the metadata. The test says whether a revision has those already. Where it has not,
     * a set must expect the {@linkplain #interimRevision interim revision}, unless it keeps them.
     */
    public MetadataAccess showingLimits(BiPredicate<Event, Retention> test) {
        return new MetadataAccess(client, stream, sinceUpgrade, test);
    }

    /**
     * The revision at which metadata is shown with limits that no stored revision has: the stream has no metadata, or they were changed
     * before the third cluster version. A set that expects to follow it is made only while both the limits and the next stored revision
     * still hold. It is exact as a JavaScript number, and beyond any stored revision.
     */
    public static long interimRevision(long nextStored, Retention limits) {
        byte[] all =
                (nextStored + " " + limits.maxAgeMillis() + " " + limits.maxCount()).getBytes(StandardCharsets.UTF_8);
        long hash = Math.floorMod(UUID.nameUUIDFromBytes(all).getLeastSignificantBits(), FIRST_INTERIM_REVISION);
        return FIRST_INTERIM_REVISION | (hash & ~STORED_BITS) | (nextStored & STORED_BITS);
    }

    public static boolean isInterimRevision(long revision) {
        return revision / FIRST_INTERIM_REVISION == 1;
    }

    /** The stored revision that follows an interim one, given the next that the stream would store now. */
    public static long revisionAfterInterim(long interim, long nextStored) {
        return Math.max(0, nextStored - ((nextStored - interim) & STORED_BITS));
    }

    /**
     * Empty if none has been set, or the stream has been deleted for good. If only limits have been set since its creation, the data is
     * an empty JSON object, at an {@linkplain #interimRevision interim revision} that a set can expect.
     */
    public CompletableFuture<Optional<StoredEvent>> get() {
        Steps steps = new Steps(client);
        return ask(null)
                .thenCompose(known -> latestOf(known)
                        .thenCompose(
                                latest -> latest.isEmpty() ? ofLimitsAlone(steps, known) : completedFuture(latest)));
    }

    private CompletableFuture<Optional<StoredEvent>> ofLimitsAlone(Steps steps, RegistryReply.Metadata known) {
        if (known.deleted()) {
            return completedFuture(Optional.empty());
        }
        return steps.client()
                .metadata(stream)
                .hasLimitsAlone()
                .thenCompose(has -> has
                        ? steps.client()
                                .admin()
                                .send(new AdminRequest.Describe(StreamName.of(stream)), RegistryReply.Records.class)
                                .thenApply(reply -> reply.records().get(0).retention())
                                .thenApply(limits -> limits.hasLimitsOf(Retention.EVERYTHING)
                                        ? Optional.empty()
                                        : Optional.of(
                                                new StoredEvent(interimRevision(0, limits), 0, StreamMetadata.BLANK)))
                        : completedFuture(Optional.empty()));
    }

    /** Whether the limits have been set since the stream's creation, though it has no metadata. */
    CompletableFuture<Boolean> hasLimitsAlone() {
        return ask(MetadataReceipt.OF_LIMITS_ALONE).thenApply(known -> known.receipt() != null);
    }

    /** Reads the stored revisions as a stream that keeps only its last event. */
    public CompletableFuture<List<StoredEvent>> read(long from, int limit, boolean backward) {
        return ask(null).thenCompose(known -> revisionsIn(known, from, limit, backward));
    }

    /**
     * The first revision from that one on that can still be had. The registry keeps the last few that were replaced. It fails once the
     * stream has been deleted for good, since none will come.
     */
    public CompletableFuture<Optional<StoredEvent>> firstFrom(long revision) {
        return ask(null, revision)
                .thenCompose(known -> known.deleted()
                        ? CompletableFuture.failedFuture(deletedForGood())
                        : revisionsIn(known, revision, 1, false))
                .thenApply(found -> found.stream().findFirst());
    }

    /**
     * Replaces the metadata and, in the same step, does what {@link Keeper#truncateAndLimit} does. A repeat with the same event
     * id changes nothing, and gets the first answer.
     *
     * @param expected the revision that it must get, or {@link StreamliftClient#ANY_POSITION} or {@link StreamliftClient#STREAM_EXISTS}.
     *     Otherwise it fails with {@link StreamliftException.WrongPosition}
     * @return the revision that it got
     */
    public CompletableFuture<Long> set(
            long expected, Event event, long truncateBefore, long maxAgeMillis, long maxCount) {
        if (truncateBefore < 0 || maxAgeMillis < 0 || maxCount < 0) {
            return CompletableFuture.failedFuture(
                    new StreamliftException(ErrorCode.INVALID, "neither a position nor a limit can be negative"));
        }
        var change = new RetentionChange(truncateBefore, new RetentionChange.Limits(maxAgeMillis, maxCount), false);
        return new MetadataSet(
                        client,
                        stream,
                        expected,
                        new StreamMetadata(0, System.currentTimeMillis(), event),
                        change,
                        sinceUpgrade,
                        showsLimits)
                .run();
    }

    /** Puts back what {@link #get} gave, with its time, and with its revision unless the stream is past that. It changes no limit. */
    public CompletableFuture<Long> restore(StoredEvent saved) {
        long revision = isInterimRevision(saved.position())
                ? Math.max(0, (saved.position() & STORED_BITS) - 1)
                : saved.position();
        var metadata = new StreamMetadata(revision, saved.timeMillis(), saved.event());
        return new MetadataSet(
                        client,
                        stream,
                        StreamliftClient.ANY_POSITION,
                        metadata,
                        new RetentionChange(0, null, false),
                        sinceUpgrade,
                        showsLimits)
                .run();
    }

    /**
     * Follows a deletion for good by emptying the stream's {@code name$$}, if it has one. The registry drops its own copy by itself.
     * That is also done if the stream was gone already, so that a retry finishes what the first call began.
     */
    CompletableFuture<Kept> deleteOldStreamAfter(CompletableFuture<Kept> deletion) {
        Steps steps = new Steps(client);
        // Asked beside the deletion, so that a registry which fails just after it leaves no doubt.
        CompletableFuture<RegistryReply.Metadata> known = ask(null);
        return deletion.handle((kept, failure) -> failure == null || Steps.codeOf(failure) == ErrorCode.DELETED)
                .thenCompose(
                        gone -> gone ? known.thenApply(RegistryReply.Metadata::hasOldStream) : completedFuture(false))
                .thenCompose(hasOld -> hasOld
                        ? steps.client().retention(oldStream()).delete().thenApply(kept -> true)
                        : completedFuture(false))
                .handle((emptied, failure) -> {
                    boolean changedNothing = deletion.isCompletedExceptionally() && known.isCompletedExceptionally();
                    if (failure != null && Steps.codeOf(failure) != ErrorCode.DELETED && !changedNothing) {
                        throw new StreamliftException(
                                ErrorCode.UNKNOWN, "the stream is deleted, but perhaps not " + oldStream());
                    }
                    return true;
                })
                .thenCompose(settled -> deletion);
    }

    CompletableFuture<RegistryReply.Metadata> ask(@Nullable UUID id) {
        return ask(id, AdminRequest.GetMetadata.LATEST);
    }

    private CompletableFuture<RegistryReply.Metadata> ask(@Nullable UUID id, long fromRevision) {
        return StreamliftClient.withName(
                stream,
                name -> client.admin()
                        .send(new AdminRequest.GetMetadata(name, id, fromRevision), RegistryReply.Metadata.class));
    }

    CompletableFuture<Optional<StoredEvent>> latestOf(RegistryReply.Metadata known) {
        return revisionsIn(known, StreamliftClient.END, 1, true)
                .thenApply(last -> last.stream().findFirst());
    }

    /** The last sets that the first release made, newest first. The registry has no receipts for them. */
    CompletableFuture<List<StoredEvent>> oldSets(RegistryReply.Metadata known) {
        return readOldStream(known, StreamliftClient.END, OLD_SETS_SEARCHED, true);
    }

    private CompletableFuture<List<StoredEvent>> revisionsIn(
            RegistryReply.Metadata known, long from, int limit, boolean backward) {
        StreamMetadata latest = known.latest();
        if (latest != null) {
            boolean inRange =
                    backward ? from == StreamliftClient.END || from >= latest.revision() : from <= latest.revision();
            if (inRange && latest.hasItsDataInOldStream()) {
                return readOldStream(known, StreamliftClient.END, 1, true)
                        .thenApply(old -> List.of(withDataOf(old, latest)));
            }
            return completedFuture(inRange ? List.of(latest.asEvent()) : List.of());
        }
        return readOldStream(known, from, limit, backward);
    }

    private static StoredEvent withDataOf(List<StoredEvent> lastSet, StreamMetadata revision) {
        Event event = revision.event();
        byte[] data = lastSet.isEmpty()
                ? new byte[] {'{', '}'}
                : lastSet.get(0).event().data();
        return new StoredEvent(
                revision.revision(),
                lastSet.isEmpty() ? 0 : lastSet.get(0).timeMillis(),
                new Event(event.id(), event.type(), event.metadata(), data, true));
    }

    private CompletableFuture<List<StoredEvent>> readOldStream(
            RegistryReply.Metadata known, long from, int limit, boolean backward) {
        if (known.deleted() || !known.hasOldStream()) {
            return completedFuture(List.of());
        }
        return (backward ? client.readBackward(oldStream(), from, limit) : client.read(oldStream(), from, limit))
                .exceptionallyCompose(failure ->
                        Steps.codeOf(failure) == ErrorCode.NO_SUCH_STREAM || Steps.codeOf(failure) == ErrorCode.DELETED
                                ? completedFuture(List.of())
                                : CompletableFuture.failedFuture(failure));
    }

    static StreamliftException deletedForGood() {
        return new StreamliftException(ErrorCode.DELETED, "the stream has been deleted for good");
    }

    private String oldStream() {
        return stream + "$$";
    }
}
