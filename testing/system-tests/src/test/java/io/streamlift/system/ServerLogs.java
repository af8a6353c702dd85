package io.streamlift.system;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;

/**
 * Prints the last lines of the servers' logs when a test fails, since continuous integration keeps no files. It applies to every test
 * here, and looks in each {@code @TempDir} and in the directories that it is told of.
 */
public final class ServerLogs implements AfterTestExecutionCallback, TempDirFactory {
    private static final int LINES = 7;

    /** bin/test names one for each JVM, since the methods of a class may run side by side. */
    private static final Path KEPT = Path.of(System.getProperty("streamlift.logs", "target/cluster-logs"));

    private static final Set<Path> IN_USE = new CopyOnWriteArraySet<>();
    private static final Set<Path> KEPT_BY_THIS_TEST = new CopyOnWriteArraySet<>();

    /** Looks in that directory until it is deleted. */
    static Path watch(Path dir) {
        IN_USE.add(dir);
        return dir;
    }

    /** Makes a directory for copies of logs, which outlasts the run. */
    static Path keptAs(String label) throws IOException {
        Path kept = Files.createDirectories(KEPT.resolve(label));
        KEPT_BY_THIS_TEST.add(kept);
        return kept;
    }

    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
        return watch(Files.createTempDirectory("junit-"));
    }

    @Override
    public void afterTestExecution(ExtensionContext context) throws IOException {
        List<Path> dirs =
                Stream.concat(IN_USE.stream(), KEPT_BY_THIS_TEST.stream()).toList();
        KEPT_BY_THIS_TEST.clear();
        if (context.getExecutionException().isPresent()) {
            for (File log : dirs.stream()
                    .map(Path::toFile)
                    .flatMap(ServerLogs::logsIn)
                    .distinct()
                    .toList()) {
                printEndOf(log);
            }
        }
    }

    /** Unlike {@link Files#walk}, this bears with the files that running servers delete meanwhile. */
    private static Stream<File> logsIn(File file) {
        File[] children = file.listFiles();
        if (children != null) {
            return Arrays.stream(children).sorted().flatMap(ServerLogs::logsIn);
        }
        // RocksDB's write-ahead logs have names such as 000004.log.
        return file.getName().matches("log|(?![0-9]{6}).*\\.log") ? Stream.of(file) : Stream.empty();
    }

    private static void printEndOf(File log) throws IOException {
        List<String> lines = Files.readAllLines(log.toPath(), StandardCharsets.ISO_8859_1).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                .toList();
        System.out.println("==> " + log);
        lines.subList(Math.max(0, lines.size() - LINES), lines.size()).forEach(System.out::println);
    }
}
