package io.streamlift.backup.format;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    /** Locks a part, creating it if need be, and begins its next generation. */
    public GenerationWriter begin(Part part, Source source) {
        Path directory = directoryOf(part);
        try {
            Files.createDirectories(path);
            parts().forEach(other -> requireSameBackup(other, part.count(), source));
            Files.createDirectories(directory);
            CheckedFile.flush(path);
            if (Files.notExists(sourceFile(part))) {
                CheckedFile.write(sourceFile(part), source::write);
            }
            return GenerationWriter.open(part, directory);
        } catch (IOException e) {
            throw BackupException.of(directory, e);
        }
    }

    /**
     * A finished generation of each part, or of only one part. Throws if any is missing.
     *
     * @param number the generation's, or 0 for the last that was finished
     */
    public List<Generation> finished(@Nullable Part only, int number) {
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
        Source source = sourceOf(wanted.getFirst());
        present.forEach(part -> requireSameBackup(part, count, source));
        return wanted.stream().map(part -> finishedOf(part, number)).toList();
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

    private void requireSameBackup(Part part, int count, Source source) {
        if (part.count() != count) {
            throw new BackupException(path + " holds part " + part + " of a backup; one in " + count
                    + " parts needs a directory of its own");
        }
        // Another machine may be creating that part just now.
        if (!Files.notExists(sourceFile(part)) && !sourceOf(part).equals(source)) {
            throw new BackupException(directoryOf(part) + " is a backup of " + sourceOf(part) + "; one of " + source
                    + " needs a directory of its own");
        }
    }

    private List<Part> parts() {
        return namesIn(path).stream()
                .flatMap(name -> Part.ofDirectory(name).stream())
                .toList();
    }

    private Source sourceOf(Part part) {
        return Source.read(CheckedFile.read(sourceFile(part)).payload());
    }

    private Path sourceFile(Part part) {
        return directoryOf(part).resolve("source");
    }

    private Path directoryOf(Part part) {
        return path.resolve(part.directoryName());
    }
}
