package io.streamlift.backup.format;

import io.streamlift.backup.store.BackupStore;
import io.streamlift.backup.store.DataReader;
import io.streamlift.backup.store.DirectoryStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory that the operator names, on a disk or in a bucket.
 *
 * <pre>
 * part-1-of-1/
 *   source            which cluster and prefix
 *   lock
 *   000001/           a generation
 *     claim           made by the one run that writes it
 *     000000.index    a segment: some thousands of streams
 *     000000.data     their new events
 *     000000.checkpoint   the index so far, until the segment is finished
 *     manifest
 * </pre>
 */
public final class BackupDirectory implements AutoCloseable {
    private final BackupStore store;
    private final DataReader data;
    private final String path;

    public BackupDirectory(BackupStore store) {
        this.store = store;
        data = new DataReader(store);
        path = store.locate("");
    }

    public BackupDirectory(Path path) {
        this(new DirectoryStore(path));
    }

    /**
     * Locks a part, creating it if need be, and begins its next generation.
     *
     * @param full whether it will copy everything, and so may go on where damage hides what the earlier ones are of
     */
    public GenerationWriter begin(Part part, Source source, boolean full) {
        parts().forEach(other -> requireSameBackup(other, part.count(), Optional.of(source)));
        try {
            Closeable lock = store.lock(part.directoryName());
            try {
                recordSource(part, source, full);
                return new GenerationWriter(lock, this, part, source);
            } catch (IOException | RuntimeException e) {
                lock.close();
                throw e;
            }
        } catch (IOException e) {
            throw BackupException.of(directoryOf(part), e);
        }
    }

    private void recordSource(Part part, Source source, boolean full) throws IOException {
        if (!full && !generations(part).isEmpty() && sourceOf(part).isEmpty()) {
            throw BackupException.damaged(
                    store.locate(sourceFile(part)),
                    "no longer says what this is a backup of; give --full to go on in this directory");
        }
        if (inSourceFile(part, _ -> {}).isEmpty()
                && !store.create(sourceFile(part), CheckedFile.encode(source::write))
                && inSourceFile(part, _ -> {}).isEmpty()) {
            CheckedFile.write(store, sourceFile(part), source::write);
        }
        // Another cluster's first run may have begun at the same moment.
        requireSameBackup(part, part.count(), Optional.of(source));
    }

    /**
     * A finished generation of each part, or of only one part. Throws if any is missing.
     *
     * @param number the generation's, or 0 for the last that was finished
     * @param damage is told of a damaged file that they can do without
     */
    public List<Generation> finished(@Nullable Part only, int number, Consumer<String> damage) {
        List<Part> present = parts();
        if (present.isEmpty()) {
            throw new BackupException("there is no backup in " + path);
        }
        int count = present.getFirst().count();
        List<Part> wanted = only != null
                ? List.of(only)
                : IntStream.rangeClosed(1, count)
                        .mapToObj(each -> new Part(each, count))
                        .toList();
        for (Part part : wanted) {
            if (!present.contains(part)) {
                throw new BackupException("the backup in " + path + " lacks part " + part + "; it has " + present);
            }
        }
        wanted.forEach(part -> inSourceFile(part, damage));
        Optional<Source> source =
                wanted.stream().flatMap(part -> sourceOf(part).stream()).findFirst();
        present.forEach(part -> requireSameBackup(part, count, source));
        List<Generation> chosen =
                wanted.stream().map(part -> finishedOf(part, number)).toList();
        if (number != 0) {
            requireSameRound(chosen);
        }
        return chosen;
    }

    /** Oldest first, finished or not. */
    public List<Generation> generations(Part part) {
        return namesIn(part.directoryName())
                .filter(name -> name.matches("[0-9]{6}"))
                .map(name -> new Generation(this, part, Integer.parseInt(name)))
                .toList();
    }

    @Override
    public void close() {
        store.close();
    }

    BackupStore store() {
        return store;
    }

    DataReader data() {
        return data;
    }

    Stream<String> namesIn(String folder) {
        return store.list(folder).stream().map(BackupStore.Entry::name);
    }

    /** It lists them again before it gives up, since a prune may have replaced all that were listed. */
    private Generation finishedOf(Part part, int number) {
        List<Generation> before = List.of();
        for (List<Generation> listed = generations(part);
                !listed.equals(before);
                before = listed, listed = generations(part)) {
            for (Generation generation : listed.reversed()) {
                if ((number == 0 || generation.number() == number) && generation.isFinished()) {
                    return generation;
                }
            }
        }
        throw new BackupException(directoryOf(part) + " has no finished generation"
                + (number == 0 ? "; run 'backup create' again to finish the backup" : " " + number));
    }

    /**
     * Each part numbers its own generations, so after one has missed a run, a number stands for different days. Parts never begin at
     * quite the same time, so one that began in the last fifth of the time between two runs of another belongs with the later. A run that was
     * interrupted may have been a late second attempt. So there it is enough to have begun nearer to it, counting from how far apart the two parts began the time before.
     */
    private void requireSameRound(List<Generation> chosen) {
        Generation last = chosen.stream()
                .max(Comparator.comparingLong(each -> each.begunMillis().orElse(0L)))
                .orElseThrow();
        long lastMillis = last.begunMillis().orElse(0L);
        for (Generation each : chosen) {
            long ownMillis = each.begunMillis().orElse(lastMillis);
            long shiftedMillis = begunBefore(last)
                    .flatMap(lastBefore ->
                            begunBefore(each).map(ownBefore -> lastMillis - Math.max(0, lastBefore - ownBefore)))
                    .orElse(ownMillis);
            for (Generation next : generations(each.part())) {
                if (next.number() > each.number()
                        && ownMillis < lastMillis
                        && next.begunMillis()
                                .filter(millis -> lastMillis > millis - (millis - ownMillis) / 5
                                        || (!next.isFinished() && shiftedMillis > millis - (millis - ownMillis) / 2))
                                .isPresent()) {
                    throw new BackupException("the parts' generations are out of step: generation " + last.number()
                            + " of part " + last.part() + " began at " + Instant.ofEpochMilli(lastMillis)
                            + ", when part " + each.part() + " had come to generation " + next.number()
                            + "; choose a generation for each part, with --part");
                }
            }
        }
    }

    private Optional<Long> begunBefore(Generation generation) {
        return new Generation(this, generation.part(), generation.number() - 1).begunMillis();
    }

    private void requireSameBackup(Part part, int count, Optional<Source> source) {
        if (part.count() != count) {
            throw new BackupException(path + " holds part " + part + " of a backup; one in " + count
                    + " parts needs a directory of its own");
        }
        // Another machine may be creating that part just now.
        Optional<Source> own = sourceOf(part);
        if (own.isPresent() && source.isPresent() && !own.equals(source)) {
            throw new BackupException(directoryOf(part) + " is a backup of " + own.get() + "; one of " + source.get()
                    + " needs a directory of its own");
        }
    }

    private List<Part> parts() {
        return namesIn("").flatMap(name -> Part.ofDirectory(name).stream()).toList();
    }

    private Optional<Source> sourceOf(Part part) {
        return inSourceFile(part, _ -> {})
                .or(() -> generations(part).reversed().stream()
                        .flatMap(generation -> generation.soundManifest().map(Manifest::source).stream())
                        .findFirst());
    }

    private Optional<Source> inSourceFile(Part part, Consumer<String> damage) {
        return Generation.unlessDamaged(
                () -> Source.read(CheckedFile.read(store, sourceFile(part)).payload()), damage);
    }

    private static String sourceFile(Part part) {
        return part.directoryName() + "/source";
    }

    private String directoryOf(Part part) {
        return store.locate(part.directoryName());
    }
}
