package io.streamlift.faults.nemesis;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Ways to mistreat a directory, knowing nothing of what its files mean. */
final class DiskTools {
    private static final long SPARE_BYTES = 64 << 20;

    private DiskTools() {}

    static void delete(Path tree) throws IOException {
        if (Files.exists(tree)) {
            for (Path path : walk(tree).reversed()) {
                Files.delete(path);
            }
        }
    }

    /** Flips one bit in each of a few files, and names them. Larger files are likelier, and unwritten zeros are spared. */
    static List<String> flipBits(Path dir, SplittableRandom random) throws IOException {
        List<Path> lots = new ArrayList<>();
        for (Path file : walk(dir)) {
            long size = Files.isRegularFile(file) ? Files.size(file) : 0;
            lots.addAll(Collections.nCopies(size == 0 ? 0 : size < 200_000 ? 1 : 6, file));
        }
        List<String> flipped = new ArrayList<>();
        for (Path file : Stage.some(lots, 1 + random.nextInt(4), random)) {
            byte[] bytes = Files.readAllBytes(file);
            int offset = random.ints(10_000, 0, bytes.length)
                    .filter(at -> bytes[at] != 0)
                    .findFirst()
                    .orElse(0);
            bytes[offset] = (byte) (bytes[offset] ^ (1 << random.nextInt(8)));
            Files.write(file, bytes);
            flipped.add(dir.relativize(file) + "@" + offset);
        }
        return flipped;
    }

    /** Covers the directory with a tmpfs a little larger than the contents, and copies them in. False if not permitted. */
    static boolean mountSmallDisk(Path dir, Path contents) throws IOException, InterruptedException {
        long bytes = SPARE_BYTES;
        for (Path path : walk(contents)) {
            bytes += Files.size(path);
        }
        if (!succeeds("mount", "-t", "tmpfs", "-o", "size=" + bytes, "tmpfs", dir.toString())) {
            return false;
        }
        if (!succeeds("cp", "-a", contents + "/.", dir.toString())) {
            unmount(dir);
            throw new IOException("cannot copy " + contents + " to " + dir);
        }
        return true;
    }

    static void unmount(Path dir) throws IOException, InterruptedException {
        if (!succeeds("umount", "-l", dir.toString())) {
            throw new IOException("cannot unmount " + dir);
        }
    }

    /** Lengthens the file until its disk has no room left. */
    static void fill(Path ballast) {
        byte[] block = new byte[1 << 16];
        try (OutputStream out = Files.newOutputStream(ballast, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            while (true) {
                out.write(block);
            }
        } catch (IOException full) {
            // That is the aim.
        }
    }

    private static List<Path> walk(Path tree) throws IOException {
        try (Stream<Path> paths = Files.walk(tree)) {
            return paths.sorted().toList();
        }
    }

    private static boolean succeeds(String... command) throws InterruptedException {
        try {
            var builder = new ProcessBuilder(command).redirectErrorStream(true);
            return builder.redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .waitFor()
                    == 0;
        } catch (IOException noSuchProgram) {
            return false;
        }
    }
}
