package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.Build;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Compiles a made-up next release, which has the next cluster version and other formats, from this tree and testing/releases/next. */
final class NextRelease {
    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    private static final Path HOME = ROOT.resolve("testing/releases/next");
    private static final List<String> MODULES =
            List.of("protocol", "storage", "client", "registry", "node", "server", "cli");

    private NextRelease() {}

    static Build compileIn(Path scratch) throws IOException, InterruptedException {
        Path patch = HOME.resolve("changes.patch");
        List<String> javac = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "javac").toString(),
                "-J-XX:TieredStopAtLevel=1",
                "-proc:none",
                "-cp",
                Build.own().classpath(),
                "-d",
                "classes",
                HOME.resolve("NextFormats.java").toString()));
        for (Path source : sourcesChangedBy(Files.readString(patch))) {
            Files.createDirectories(scratch.resolve(source).getParent());
            javac.add(Files.copy(ROOT.resolve(source), scratch.resolve(source)).toString());
        }
        run(scratch, List.of("patch", "--force", "-p1", "--input", patch.toString()));
        run(scratch, javac);
        return Build.own().overlaidWith(scratch.resolve("classes"));
    }

    /** The compiler copies a constant into each class that names it, so those change too. */
    private static List<Path> sourcesChangedBy(String patch) throws IOException {
        List<Path> changed = new ArrayList<>();
        for (String module : MODULES) {
            try (Stream<Path> files = Files.walk(ROOT.resolve(module).resolve("src/main/java"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    if (patch.contains("+++ b/" + ROOT.relativize(file))
                            || Files.readString(file).contains("ClusterVersion.CURRENT")) {
                        changed.add(ROOT.relativize(file));
                    }
                }
            }
        }
        return changed;
    }

    private static void run(Path directory, List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor())
                .as("%s must be brought up to date:%n%s", HOME, output)
                .isZero();
    }
}
