package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.StreamRestore.Origin;
import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.Manifest;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.format.Source;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Restores a generation of a backup. The registry creates each stream with its factor and retention, and the events are then imported.
 * A stream that exists already is only ever continued, and only if it holds the same history, so a restore can be repeated.
 *
 * <p>The positions beyond a backup's end will go to other events. So the record remembers the restore as a {@link ForcedRecovery}, and
 * tails are checked against its cut. A stream that the backup lacks may have had events too, so until the subscribers have been reset,
 * each that is empty or new has its cut at 0. A complete salvage lacks none, so there that holds only until its restore has ended.
 */
public final class Restore {
    /** Most streams are short, and wait for an election and a few flushes. */
    private static final int STREAMS_AT_ONCE = 1_024;

    private static final int STREAMS_READ_AHEAD = 16;
    private static final int MIN_EPOCH_STEP = 1_000;
    private static final int MAX_EPOCH_STEP = 1_000_000;

    /**
     * Which streams to restore, and how.
     *
     * @param newPrefix takes the place of {@code prefix} in their names
     * @param factor for all of them, or 0 to give each the one that it had
     */
    public record Options(String prefix, String newPrefix, int factor) {}

    private record Target(SavedStream saved, NewStream wanted) {}

    private final StreamliftClient client;
    private final Options options;
    private final Pacer pacer;
    private final Progress progress;
    private final UnfinishedStreams unfinished;
    private final int clusterVersion;
    private final RestoreClocks clocks;

    /** It is random, since a subscriber may name the epoch of a recovery after the backup, or that of another restore of it. */
    private final int epochStep = ThreadLocalRandom.current().nextInt(MIN_EPOCH_STEP, MAX_EPOCH_STEP);

    private final AtomicBoolean hasCut = new AtomicBoolean();

    /** The cluster's time of day until which a retry may come that no record can recognise. */
    private final AtomicLong retriesEndMillis = new AtomicLong();

    /** Set once the backup has turned out to be another cluster's. */
    private @Nullable String markedPrefix;

    private boolean hasMarkedUnderWay;

    public Restore(StreamliftClient client, Options options, Pacer pacer, Progress progress) {
        this.client = client.waitingForRoom();
        this.options = options;
        this.pacer = pacer;
        this.progress = progress;
        clusterVersion = await(client.admin().versions()).cluster();
        clocks = new RestoreClocks(System::currentTimeMillis, Backup.clusterMillis(client));
        unfinished = new UnfinishedStreams(client, clusterVersion >= ClusterVersion.FIFTH, progress);
    }

    /** Takes a generation of each part. */
    public void run(List<Generation> generations) {
        generations.forEach(this::run);
        if (markedPrefix != null && hasMarkedUnderWay) {
            markUnderWay(markedPrefix, false);
        }
    }

    /** Throws {@link BackupException} if the cluster is a mirror's standby, which must have nothing but what its source has. */
    public static void requireNoStandby(StreamliftClient client) {
        try {
            var mark = await(client.admin().send(new AdminRequest.Describe(Standby.MARK), RegistryReply.Records.class));
            if (mark.records().getFirst().recovery().isStandby()) {
                throw new BackupException(
                        "this cluster is a mirror's standby, and takes no restore until `streamlift mirror promote`; nothing has been changed");
            }
        } catch (StreamliftException e) {
            // A token for some streams may not see the mark. The standby refuses it each stream.
            if (e.code() != ErrorCode.DENIED) {
                throw e;
            }
        }
    }

    private void run(Generation generation) {
        SavedEvents events = new SavedEvents(generation);
        // A complete salvage is final, since no event came after it, unless another cluster has gone on from it.
        boolean isFinal = generation
                .soundManifest()
                .filter(manifest -> manifest.salvaged() && manifest.gaps().isEmpty())
                .filter(_ ->
                        isRenaming() || generation.claimFor(await(client.view()).cluster()))
                .isPresent();
        if (!isFinal && !isRenaming()) {
            markPrefix(generation.soundManifest().map(Manifest::source));
        }
        boolean isMarked = isFinal && !isRenaming();
        if (isMarked) {
            markUnderWay(options.prefix, true);
        } else if (markedPrefix == null && clusterVersion >= ClusterVersion.FIFTH) {
            // A mark gives the audit trail its entry, and this restore has none.
            await(client.admin()
                    .send(new AdminRequest.NoteRestore(options.prefix, options.newPrefix), RegistryReply.Done.class));
        }
        long clockErrorMillis =
                generation.soundManifest().map(this::clockErrorOf).orElse(0L);
        // First, since an application may fill such a stream while the others are restored.
        Predicate<StreamName> isUnsaved = generation.listsInTurn().negate();
        cutEmptyStreams(generation.part(), listed -> isUnsaved.test(listed.stream()));

        Workers.run(STREAMS_AT_ONCE, workers -> {
            generation.forEachSegment(
                    progress::failed,
                    segment -> segment.stream()
                            .filter(saved -> saved.name().toString().startsWith(options.prefix))
                            .map(saved -> saved.asIfPromoted().withBirthsEarlierBy(clockErrorMillis))
                            .gather(Gatherers.mapConcurrent(
                                    STREAMS_READ_AHEAD,
                                    saved -> targetOf(saved, recoveryOf(saved, events, originOf(isFinal)))))
                            .flatMap(Optional::stream)
                            .gather(Gatherers.windowFixed(AdminRequest.CreateStreams.MAX_STREAMS))
                            .forEach(batch -> start(events, batch, originOf(isFinal), workers)));
        });
        // Last, or a tail that waits within the saved events of its stream would be told "lost".
        Predicate<StreamName> isSaved = generation.listsInTurn();
        cutEmptyStreams(
                generation.part(), listed -> listed.record().recovery().epoch() == 0 && isSaved.test(listed.stream()));
        if (isMarked) {
            endSalvage();
        }
        awaitEndOfRetries();
    }

    /** A salvage's other clock is that of nodes which had stopped, so its lag shows nothing. */
    private long clockErrorOf(Manifest manifest) {
        long errorMillis = manifest.clocks().errorSeenAt(clocks.laterMillis());
        if (errorMillis == 0 && !manifest.salvaged()) {
            manifest.clocks().warning().ifPresent(progress::note);
        }
        return errorMillis;
    }

    /** If a stream has failed, it may not exist yet, so the mark stays. What applications have created meanwhile awaits a reset. */
    private void endSalvage() {
        if (progress.counts().failed() > 0) {
            hasCut.set(true);
            return;
        }
        markUnderWay(options.prefix, false);
        if (Listing.under(client, options.prefix)
                .anyMatch(listed -> listed.record().recovery().equals(ForcedRecovery.UNSAVED))) {
            hasCut.set(true);
        }
    }

    /** Meanwhile no subscription creates a stream under the prefix, which would have the wrong factor and tell its subscriber "lost". */
    private void markUnderWay(String prefix, boolean isUnderWay) {
        await(client.admin().send(new AdminRequest.MarkSalvage(prefix, isUnderWay), RegistryReply.Done.class));
    }

    /** The record of a stream that was recovered by force has no room for the ids of gone events. */
    private void awaitEndOfRetries() {
        long dueNanos = System.nanoTime()
                + TimeUnit.MILLISECONDS.toNanos(Math.max(0, retriesEndMillis.get() - clocks.clusterMillis()));
        while (dueNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
    }

    private Origin originOf(boolean isFinal) {
        if (isRenaming()) {
            return Origin.ANOTHER_NAME;
        }
        return isFinal ? Origin.COMPLETE_SALVAGE : markedPrefix != null ? Origin.ANOTHER_CLUSTER : Origin.THIS_CLUSTER;
    }

    /** Whether a subscriber of some stream may have been given events that are not restored. */
    public boolean needsSubscribersReset() {
        return hasCut.get();
    }

    private boolean isRenaming() {
        return !options.newPrefix.equals(options.prefix);
    }

    /** The backup's own cluster has lost no stream. */
    private void markPrefix(Optional<Source> source) {
        String saved = source.map(Source::prefix).orElse("");
        String prefix = saved.startsWith(options.prefix) ? saved : options.prefix;
        if (markedPrefix != null
                || !prefix.startsWith(saved)
                || source.map(Source::cluster)
                        .equals(Optional.of(await(client.view()).cluster()))) {
            return;
        }
        markedPrefix = prefix;
        hasCut.set(true);
        try {
            if (clusterVersion >= ClusterVersion.FIFTH) {
                markUnderWay(prefix, true);
                hasMarkedUnderWay = true;
            }
            await(client.admin().send(new AdminRequest.MarkRestored(prefix), RegistryReply.Done.class));
        } catch (StreamliftException e) {
            progress.failed("streams that are newer than the backup get no cut: " + e.getMessage());
        }
    }

    private void cutEmptyStreams(Part part, Predicate<StreamEntry> wanted) {
        if (markedPrefix == null) {
            return;
        }
        String prefix = markedPrefix;
        Workers.run(STREAMS_AT_ONCE, workers -> {
            Listing.under(client, prefix)
                    .filter(listed -> part.holds(listed.stream())
                            && wanted.test(listed)
                            && !listed.record().retention().deleted())
                    .forEach(listed -> workers.start(() -> cutIfEmpty(listed)));
        });
    }

    private void cutIfEmpty(StreamEntry listed) {
        PacedStream stream =
                new PacedStream(client, listed.stream(), pacer, listed.record().epoch());
        try {
            Response.Surveyed seen = stream.survey();
            while (seen.nextPosition() == 0
                    && seen.record().recovery().unconfirmedCut() > 0
                    && !stream.recordRestore(seen.record(), ForcedRecovery.UNSAVED)) {
                seen = stream.survey();
            }
        } catch (StreamliftException e) {
            progress.failed(listed.stream() + ": it gets no cut: " + e.getMessage());
        }
    }

    private ForcedRecovery recoveryOf(SavedStream saved, SavedEvents events, Origin origin) {
        if (saved.retention().deleted()) {
            return ForcedRecovery.NONE;
        }
        var first = new FirstRecord(saved, events.readableEnd(saved), origin);
        hasCut.compareAndSet(false, first.needsReset());
        return first.recovery(events.goneIds(saved, clocks), epochStep);
    }

    private Optional<Target> targetOf(SavedStream saved, ForcedRecovery recovery) {
        String name = options.newPrefix + saved.name().toString().substring(options.prefix.length());
        try {
            if (saved.extents().isEmpty() && saved.retention().keepsEverything() && saved.metadata() == null) {
                // Nothing is known of it, and an empty stream in its place would pass for the real one.
                saved.requireWhole();
            }
            int factor = options.factor == 0 ? saved.factor() : options.factor;
            return Optional.of(new Target(
                    saved,
                    new NewStream(
                            StreamName.of(name), factor, StreamRestore.retentionFor(saved, clusterVersion), recovery)));
        } catch (IllegalArgumentException | BackupException e) {
            progress.streamFailed(name, e.getMessage());
            return Optional.empty();
        }
    }

    private void start(SavedEvents events, List<Target> batch, Origin origin, Workers workers) {
        Set<StreamName> existing = await(
                client.admin().createStreams(batch.stream().map(Target::wanted).toList()));
        unfinished.begin(batch.stream().map(target -> target.wanted.stream()).toList());
        for (Target target : batch) {
            workers.start(() -> restore(events, target, origin, existing.contains(target.wanted.stream())));
        }
    }

    private void restore(SavedEvents events, Target target, Origin origin, boolean existed) {
        try {
            GoneIds unrecorded = new StreamRestore(
                            target.saved,
                            target.wanted,
                            new PacedStream(client, target.wanted.stream(), pacer),
                            existed,
                            origin,
                            clusterVersion,
                            progress)
                    .run(events);
            if (unrecorded.isCurrentAt(clocks.clusterMillis())) {
                retriesEndMillis.accumulateAndGet(unrecorded.seenMillis() + Limits.ID_MEMORY_MILLIS, Math::max);
            }
            target.saved.requireWhole();
            unfinished.end(target.wanted.stream());
            progress.streamDone();
        } catch (StreamliftException e) {
            if (e.code() == ErrorCode.DELETED && target.saved.retention().deleted()) {
                progress.streamDone();
            } else {
                progress.streamFailed(target.wanted.stream().toString(), e.getMessage());
            }
        } catch (BackupException e) {
            unfinished.endUnlessShort(new PacedStream(client, target.wanted.stream(), pacer), target.wanted.stream());
            progress.streamFailed(target.wanted.stream().toString(), e.getMessage());
        }
    }
}
