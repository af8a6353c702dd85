package io.streamlift.backup.format;

import io.streamlift.backup.store.BackupStore;
import io.streamlift.backup.store.DataWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A generation that is being written. In a bucket, other runs may be writing theirs meanwhile. Each claims a number of its own, and builds
 * only on what lower numbers have made durable.
 */
public final class GenerationWriter implements AutoCloseable {
    private final Closeable lock;
    private final BackupStore store;
    private final Generation generation;
    private final Source source;
    private final Map<Integer, Integer> indexChecksums = new ConcurrentSkipListMap<>();
    private final AtomicLong streams = new AtomicLong();

    /** The runs since the last finished one, when this one began. They have been interrupted, or may be running. */
    private final List<Generation> unfinishedBefore;

    private @Nullable SavedSettings settings;
    private BackupClocks clocks = BackupClocks.UNKNOWN;

    /** Takes over the part's lock. */
    GenerationWriter(Closeable lock, BackupDirectory directory, Part part, Source source) throws IOException {
        this.lock = lock;
        this.source = source;
        store = directory.store();
        List<Generation> earlier = directory.generations(part);
        Generation next = new Generation(
                directory, part, earlier.isEmpty() ? 1 : earlier.getLast().number() + 1);
        UUID run = UUID.randomUUID();
        while (!next.claim(run, System.currentTimeMillis())) {
            next = new Generation(directory, part, next.number() + 1);
        }
        generation = next;
        if (others().noneMatch(generation::equals)) {
            requireNotOvertaken();
            throw new BackupException(
                    "a listing of " + store.locate("")
                            + " does not show what has just been written there, so no command would find the backup; use a path without unusual characters, or another server");
        }
        unfinishedBefore = others().filter(other -> other.number() < generation.number()).toList().reversed().stream()
                .takeWhile(other -> !other.isFinished())
                .toList();
    }

    /** They are listed after the claim. So either a prune has seen this run, or this run sees the generation that the prune keeps. */
    public EarlierStreams earlierStreams() {
        return new EarlierStreams(
                others().filter(other -> other.number() < generation.number()).toList());
    }

    /** Writes one segment, which the caller fills. Segments are numbered from 0 in name order, and may be written side by side. */
    public void writeSegment(int number, Consumer<SegmentWriter> filler) {
        String file = generation.dataFile(number);
        try (DataWriter data = store.createData(file)) {
            SegmentWriter segment = new SegmentWriter(generation, number, data);
            filler.accept(segment);
            indexChecksums.put(number, segment.finish());
            streams.addAndGet(segment.streamCount());
        } catch (IOException e) {
            throw BackupException.of(store.locate(file), e);
        }
    }

    /** The last that an earlier generation has. This one has them too unless it is given others, since a prune may delete that one. */
    public SavedSettings earlierSettings() {
        for (Generation other : others().toList().reversed()) {
            if (other.number() < generation.number()) {
                SavedSettings saved =
                        other.soundManifest().map(Manifest::settings).orElse(SavedSettings.NONE);
                if (!saved.equals(SavedSettings.NONE)) {
                    return saved;
                }
            }
        }
        return SavedSettings.NONE;
    }

    public void setSettings(SavedSettings saved) {
        settings = saved;
    }

    public void setClocks(BackupClocks readings) {
        clocks = readings;
    }

    /** The arguments are those of the {@link Manifest}. */
    public Generation finish(long begunMillis, boolean salvaged, List<String> gaps) {
        SavedSettings kept = settings == null ? earlierSettings() : settings;
        // Otherwise no prune could delete what the full run was to replace, with the erased events in it.
        if (unfinishedBefore.stream()
                .anyMatch(other -> other.standsAlone() && generation.needsGenerationBefore(other))) {
            throw new BackupException("a full run has finished first, and generation " + generation.number()
                    + " builds on older ones, so it is given up; run this again");
        }
        requireNotOvertaken();
        generation.finish(new Manifest(
                begunMillis,
                streams.get(),
                List.copyOf(indexChecksums.values()),
                source,
                salvaged,
                gaps,
                kept,
                clocks));
        return generation;
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw BackupException.of(store.locate(""), e);
        }
    }

    /** A prune may since have deleted this generation, or what it builds on. */
    private void requireNotOvertaken() {
        if (others().anyMatch(other -> other.number() > generation.number() && other.isFinished())) {
            throw new BackupException(
                    "a run that began later has finished first, so generation " + generation.number() + " is given up");
        }
    }

    private Stream<Generation> others() {
        return generation.directory().generations(generation.part()).stream();
    }
}
