package io.streamlift.backup.format;

import java.io.IOException;
import java.nio.file.Files;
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
 * The directory that the operator names.
 *
 * <pre>
 * part-1-of-1/
 *   source            which cluster and prefix
 *   lock
 *   000001/           a generation
 *     000000.index    a segment: some thousands of streams
 *     000000.data     their new events
 *     manifest
 * </pre>
 */
public record BackupDirectory(Path path) {
    /**
     * Locks a part, creating it if need be, and begins its next generation.
     *
     * @param full whether it will copy everything, and so may go on where damage hides what the earlier ones are of
     */
    public GenerationWriter begin(Part part, Source source, boolean full) {
        Path directory = directoryOf(part);
        try {
            DurableFiles.createDirectories(path);
            parts().forEach(other -> requireSameBackup(other, part.count(), Optional.of(source)));
            DurableFiles.createDirectories(directory);
            if (inSourceFile(part, _ -> {}).isEmpty()) {
                if (!full && !generations(part).isEmpty() && sourceOf(part).isEmpty()) {
                    throw BackupException.damaged(
                            sourceFile(part),
                            "no longer says what this is a backup of; give --full to go on in this directory");
                }
                CheckedFile.write(sourceFile(part), source::write);
            }
            return GenerationWriter.open(part, directory, source);
        } catch (IOException e) {
            throw BackupException.of(directory, e);
        }
    }

    /**
     * A finished generation of each part, or of only one part. Throws if any is missing.
     *
     * @param number the generation's, or 0 for the last that was finished
     * @param damage is told of a damaged file that they can do without
     */
    public List<Generation> finished(@Nullable Part only, int number, Consumer<String> damage) {
        List<Part> present = Files.isDirectory(path) ? parts() : List.of();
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
        return generationsIn(part, directoryOf(part));
    }

    static List<Generation> generationsIn(Part part, Path directory) {
        return namesIn(directory).stream()
                .filter(name -> name.matches("[0-9]{6}"))
                .map(name -> new Generation(part, directory, Integer.parseInt(name)))
                .toList();
    }

    static List<String> namesIn(Path directory) {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (IOException e) {
            throw BackupException.of(directory, e);
        }
    }

    private Generation finishedOf(Part part, int number) {
        return generations(part).reversed().stream()
                .filter(generation -> (number == 0 || generation.number() == number) && generation.isFinished())
                .findFirst()
                .orElseThrow(() -> new BackupException(directoryOf(part) + " has no finished generation"
                        + (number == 0 ? "; run 'backup create' again to finish the backup" : " " + number)));
    }

    /**
     * Each part numbers its own generations, so after one has missed a run, a number stands for different days. Parts never begin at
     * quite the same time, so one that began in the last fifth of the time between two runs of another belongs with the later.
     */
    private void requireSameRound(List<Generation> chosen) {
        Generation last = chosen.stream()
                .max(Comparator.comparingLong(each -> begunMillis(each).orElse(0L)))
                .orElseThrow();
        long lastMillis = begunMillis(last).orElse(0L);
        for (Generation each : chosen) {
            long ownMillis = begunMillis(each).orElse(lastMillis);
            for (Generation next : generations(each.part())) {
                if (next.number() > each.number()
                        && ownMillis < lastMillis
                        && begunMillis(next)
                                .filter(millis -> lastMillis > millis - (millis - ownMillis) / 5)
                                .isPresent()) {
                    throw new BackupException("the parts' generations are out of step: generation " + last.number()
                            + " of part " + last.part() + " began at " + Instant.ofEpochMilli(lastMillis)
                            + ", when part " + each.part() + " had come to generation " + next.number()
                            + "; choose a generation for each part, with --part");
                }
            }
        }
    }

    private static Optional<Long> begunMillis(Generation generation) {
        return generation.soundManifest().map(Manifest::begunMillis);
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
        return namesIn(path).stream()
                .flatMap(name -> Part.ofDirectory(name).stream())
                .toList();
    }

    private Optional<Source> sourceOf(Part part) {
        return inSourceFile(part, _ -> {})
                .or(() -> generations(part).reversed().stream()
                        .flatMap(generation -> generation.soundManifest().map(Manifest::source).stream())
                        .findFirst());
    }

    private Optional<Source> inSourceFile(Part part, Consumer<String> damage) {
        return Generation.unlessDamaged(
                () -> Source.read(CheckedFile.read(sourceFile(part)).payload()), damage);
    }

    private Path sourceFile(Part part) {
        return directoryOf(part).resolve("source");
    }

    private Path directoryOf(Part part) {
        return path.resolve(part.directoryName());
    }
}
