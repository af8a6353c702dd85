package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Restores a generation of a backup. The registry creates each stream with its factor and retention, and the events are then imported.
 * A stream that exists already is only ever continued, and only if it holds the same history, so a restore can be repeated.
 */
public final class Restore {
    /** Most streams are short, and wait for an election and a few flushes. */
    private static final int STREAMS_AT_ONCE = 1_024;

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

    public Restore(StreamliftClient client, Options options, Pacer pacer, Progress progress) {
        this.client = client.waitingForRoom();
        this.options = options;
        this.pacer = pacer;
        this.progress = progress;
    }

    public void run(Generation generation) {
        SavedEvents events = new SavedEvents(generation);
        try (Workers workers = new Workers(STREAMS_AT_ONCE)) {
            generation.forEachSegment(
                    progress::failed,
                    segment -> segment.stream()
                            .filter(saved -> saved.name().toString().startsWith(options.prefix))
                            .flatMap(saved -> targetOf(saved).stream())
                            .gather(Gatherers.windowFixed(AdminRequest.CreateStreams.MAX_STREAMS))
                            .forEach(batch -> start(events, batch, workers)));
        }
    }

    private Optional<Target> targetOf(SavedStream saved) {
        String name = options.newPrefix + saved.name().toString().substring(options.prefix.length());
        try {
            if (saved.extents().isEmpty() && saved.retention().keepsEverything() && saved.metadata() == null) {
                // Nothing is known of it, and an empty stream in its place would pass for the real one.
                saved.requireUpToDate();
            }
            int factor = options.factor == 0 ? saved.factor() : options.factor;
            return Optional.of(
                    new Target(saved, new NewStream(StreamName.of(name), factor, StreamRestore.retentionFor(saved))));
        } catch (IllegalArgumentException | BackupException e) {
            progress.streamFailed(name, e.getMessage());
            return Optional.empty();
        }
    }

    private void start(SavedEvents events, List<Target> batch, Workers workers) {
        Set<StreamName> existing = await(
                client.admin().createStreams(batch.stream().map(Target::wanted).toList()));
        for (Target target : batch) {
            workers.start(() -> restore(events, target, existing.contains(target.wanted.stream())));
        }
    }

    private void restore(SavedEvents events, Target target, boolean existed) {
        try {
            new StreamRestore(
                            target.saved,
                            target.wanted,
                            new PacedStream(client, target.wanted.stream(), pacer),
                            existed,
                            progress)
                    .run(events);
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
}
