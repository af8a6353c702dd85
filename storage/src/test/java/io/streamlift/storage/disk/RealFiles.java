package io.streamlift.storage.disk;

import io.streamlift.storage.kv.Family;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** What the tests do to files behind storage's back. */
final class RealFiles {
    private RealFiles() {}

    static List<Path> under(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    /** RocksDB's tables of one family, which each name it in their properties. */
    static List<Path> tablesOf(Path directory, Family family) throws IOException {
        List<Path> tables = new ArrayList<>();
        for (Path file : under(directory)) {
            if (file.toString().endsWith(".sst")
                    && Files.readString(file, StandardCharsets.ISO_8859_1).contains("name" + family.name())) {
                tables.add(file);
            }
        }
        return tables;
    }

    static void flipBit(Path file, long bit) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) (bit / 8)] ^= (byte) (1 << (bit % 8));
        Files.write(file, bytes);
    }

    static void copy(Path from, Path to) throws IOException {
        for (Path file : under(from)) {
            Path target = to.resolve(from.relativize(file));
            Files.createDirectories(target.getParent());
            Files.copy(file, target);
        }
    }

    static void delete(Path directory) throws IOException {
        try (Stream<Path> entries = Files.walk(directory)) {
            for (Path entry : entries.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(entry);
            }
        }
    }
}
