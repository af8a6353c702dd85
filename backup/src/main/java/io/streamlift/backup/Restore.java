package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import io.streamlift.client.MetadataAccess;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Transfer;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;

/**
 * Restores a generation of a backup. The registry creates each stream with its factor and retention, and the events are then imported.
 * A stream that exists already is only ever continued, and only if it holds the same history, so a restore can be repeated.
 */
public final class Restore {
    /** Most streams are short, and wait for an election and a few flushes. */
    private static final int STREAMS_AT_ONCE = 1_024;

    /**
     * Takes the place of the last event of a stream whose events had all expired. With no event above its first position, the
     * stream would count as deleted. Nobody is shown this one, since it is older than any event that an age limit has taken.
     */
    private static final Event EXPIRED = new Event(new UUID(0, 0), "$expired", new byte[0], new byte[0], false);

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
    private final EventSender sender;

    public Restore(StreamliftClient client, Options options, Pacer pacer, Progress progress) {
        this.client = client.waitingForRoom();
        this.options = options;
        this.pacer = pacer;
        this.progress = progress;
        sender = new EventSender(pacer, progress);
    }

    public void run(Generation generation) {
        try (Workers workers = new Workers(STREAMS_AT_ONCE)) {
            generation
                    .segments()
                    .forEachRemaining(segment -> segment.stream()
                            .filter(saved -> saved.name().toString().startsWith(options.prefix))
                            .flatMap(saved -> targetOf(saved).stream())
                            .gather(Gatherers.windowFixed(AdminRequest.CreateStreams.MAX_STREAMS))
                            .forEach(batch -> start(generation, batch, workers)));
        }
    }

    private Optional<Target> targetOf(SavedStream saved) {
        String name = options.newPrefix + saved.name().toString().substring(options.prefix.length());
        try {
            if (saved.extents().isEmpty()) {
                // An empty stream in its place would pass for the real one.
                saved.requireUpToDate();
            }
            int factor = options.factor == 0 ? saved.factor() : options.factor;
            return Optional.of(new Target(saved, new NewStream(StreamName.of(name), factor, retentionFor(saved))));
        } catch (IllegalArgumentException | BackupException e) {
            progress.streamFailed(name, e.getMessage());
            return Optional.empty();
        }
    }

    private static Retention retentionFor(SavedStream saved) {
        Retention kept = saved.retention();
        return saved.hasOnlyExpired()
                ? new Retention(kept.firstPosition() - 1, kept.maxAgeMillis(), kept.maxCount(), false)
                : kept;
    }

    private void start(Generation generation, List<Target> batch, Workers workers) {
        Set<StreamName> existing = await(
                client.admin().createStreams(batch.stream().map(Target::wanted).toList()));
        for (Target target : batch) {
            workers.start(() -> restore(generation, target, existing.contains(target.wanted.stream())));
        }
    }

    private void restore(Generation generation, Target target, boolean existed) {
        Transfer stream = client.transfer(target.wanted.stream());
        try {
            if (target.saved.hasOnlyExpired()) {
                restoreExpired(target, stream);
            }
            long from = existed ? endOfSameHistory(generation, target, stream) : target.saved.firstPosition();
            if (!existed && target.saved.extents().isEmpty()) {
                // Its nodes store the record only once they are asked for the stream, and must not depend on the
                // registry for it.
                pacer.stateOf(stream);
            }
            restoreMetadata(target, existed);
            for (Extent extent : target.saved.extents()) {
                if (extent.endPosition() > from) {
                    int skipped = (int) Math.max(0, from - extent.firstPosition());
                    sender.send(
                            stream,
                            extent.firstPosition() + skipped,
                            extent.eventBytes(),
                            () -> generation.read(extent).slice(skipped, extent.count()));
                }
            }
            target.saved.requireUpToDate();
            progress.streamDone();
        } catch (StreamliftException e) {
            if (e.code() == ErrorCode.DELETED && target.saved.retention().deleted()) {
                progress.streamDone();
            } else {
                progress.streamFailed(target.wanted.stream().toString(), e.getMessage());
            }
        } catch (BackupException e) {
            progress.streamFailed(target.wanted.stream().toString(), e.getMessage());
        }
    }

    /** Only into a stream that is still as a restore creates it. */
    private void restoreExpired(Target target, Transfer stream) {
        Retention wanted = target.wanted.retention();
        Response.Retained state = pacer.stateOf(stream);
        if (state.record().retention().equals(wanted) && state.nextPosition() == wanted.firstPosition()) {
            await(stream.importEvents(wanted.firstPosition(), EventBlock.timed(EXPIRED, 1)));
        }
    }

    /** A stream that has gone on since the backup keeps its later metadata. */
    private void restoreMetadata(Target target, boolean existed) {
        StreamMetadata saved = target.saved.metadata();
        if (saved != null) {
            pacer.awaitTurn(0);
            MetadataAccess metadata = client.metadata(target.wanted.stream().toString());
            if (!existed
                    || await(metadata.get())
                            .filter(set -> set.position() >= saved.revision())
                            .isEmpty()) {
                await(metadata.restore(saved.asEvent()));
            }
        }
    }

    /** Where a stream that exists already ends. Throws unless it has all the saved events, or is an unfinished restore of them. */
    private long endOfSameHistory(Generation generation, Target target, Transfer stream) {
        SavedStream saved = target.saved;
        Response.Retained state = pacer.stateOf(stream);
        Retention retention = state.record().retention();
        long end = state.nextPosition();
        long lastShared = Math.min(end, saved.nextPosition()) - 1;

        requireExisting(!saved.retention().deleted(), "though the backup has it as deleted for good");
        if (lastShared >= Math.max(state.firstPosition(), saved.firstPosition())) {
            requireExisting(hasSavedEvent(generation, saved, stream, lastShared), "with other events");
        } else {
            requireExisting(
                    end <= saved.nextPosition() || saved.extents().isEmpty(), "and keeps none of the saved events");
        }
        requireExisting(
                retention.firstPosition() <= saved.firstPosition()
                        || saved.extents().isEmpty(),
                "and its events below position " + retention.firstPosition() + " have been deleted");
        boolean hidesSaved = state.firstPosition() > saved.firstPosition()
                && !saved.extents().isEmpty();
        if (end < saved.nextPosition() || end == saved.firstPosition() || hidesSaved) {
            requireExisting(
                    end >= saved.firstPosition()
                            && retention.from(saved.firstPosition()).equals(saved.retention())
                            && state.firstPosition() >= saved.firstPosition(),
                    "with another retention");
        }
        if (end < saved.nextPosition()) {
            requireExisting(
                    state.record().factor() >= target.wanted.factor(),
                    "at factor " + state.record().factor() + " instead of " + target.wanted.factor());
        }
        return end;
    }

    private boolean hasSavedEvent(Generation generation, SavedStream saved, Transfer stream, long position) {
        Extent extent = saved.extents().stream()
                .filter(each -> each.endPosition() > position)
                .findFirst()
                .orElseThrow();
        EventBlock theirs = pacer.read(stream, position, position + 1).events();
        return theirs.count() > 0
                && Extent.hashOf(theirs, 0)
                        == Extent.hashOf(generation.read(extent), (int) (position - extent.firstPosition()));
    }

    private static void requireExisting(boolean holds, String otherwise) {
        if (!holds) {
            throw new BackupException("it exists already, " + otherwise + ", and was left as it is");
        }
    }
}
