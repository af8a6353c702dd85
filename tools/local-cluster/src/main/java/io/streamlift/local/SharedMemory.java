package io.streamlift.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;

/**
 * The files that one process has kept in {@code /dev/shm}, by which it proves its disk to its next start. They can be found only
 * while it runs, so their names are listed in its home.
 */
final class SharedMemory {
    private static final String PREFIX = "/dev/shm/streamlift-";

    private final Path list;

    SharedMemory(Path home) {
        list = home.resolve("shared-memory");
    }

    synchronized void noteFilesOf(ProcessHandle process) {
        Set<String> files = listed();
        if (files.addAll(Os.openFiles(process).stream()
                .filter(file -> file.startsWith(PREFIX))
                .toList())) {
            FileTrees.replace(list, String.join("\n", files) + "\n");
        }
    }

    synchronized void clear() {
        try {
            for (String file : listed()) {
                Files.deleteIfExists(Path.of(file));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Set<String> listed() {
        try {
            return Files.exists(list) ? new TreeSet<>(Files.readAllLines(list)) : new TreeSet<>();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
