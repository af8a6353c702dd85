package io.streamlift.server;

import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Loads and verifies classes before a loop needs them. The loop would have to read the jar, which after days of serving has left the
 * page cache, from a disk that a wave keeps busy. See journal/warming-up.md.
 */
final class ClassPreloader {
    private static final String SUFFIX = ".class";

    private ClassPreloader() {}

    /** Runs {@code giveWay} before each class. None is initialised, since two threads that do that in different orders can deadlock. */
    static void loadJarOf(Class<?> member, Runnable giveWay) {
        try {
            for (String name : classesIn(new File(
                    member.getProtectionDomain().getCodeSource().getLocation().toURI()))) {
                giveWay.run();
                // Reflection has the JVM verify it.
                var _ = Class.forName(name, false, member.getClassLoader()).getDeclaredConstructors();
            }
        } catch (IOException | URISyntaxException | ClassNotFoundException failure) {
            throw new IllegalStateException("cannot load the jar of " + member, failure);
        }
    }

    private static List<String> classesIn(File jar) throws IOException {
        if (jar.isDirectory()) {
            return List.of();
        }
        try (ZipFile entries = new ZipFile(jar)) {
            return entries.stream()
                    .map(ZipEntry::getName)
                    .filter(path -> path.endsWith(SUFFIX) && !path.endsWith("-info" + SUFFIX))
                    .map(path ->
                            path.substring(0, path.length() - SUFFIX.length()).replace('/', '.'))
                    .toList();
        }
    }
}
