package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.Build;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files that pin each release. */
enum Release {
    FIRST("fc342921", 40_000),
    SECOND("70ac8b2b", 16_000),
    THIRD("8f5231ee", 16_000),
    FOURTH("23fa5ce3", 16_000);

    /** The one from which a cluster can roll onto this build. */
    static final Release LAST = FOURTH;

    private static final Path HOME = Path.of("../releases").toAbsolutePath();

    /** The length of the longest text in its streams' gRPC metadata. */
    final int largeMetadata;

    private final String commit;

    Release(String commit, int largeMetadata) {
        this.commit = commit;
        this.largeMetadata = largeMetadata;
    }

    Path file(String name) {
        return HOME.resolve(commit, name);
    }

    /** The release's own jars, with the libraries of this build and none of its classes. */
    Build build(Path scratch) throws IOException, InterruptedException {
        Stream<String> libraries = Stream.of(Build.own().classpath().split(File.pathSeparator, -1))
                .filter(entry ->
                        entry.endsWith(".jar") && !new File(entry).getName().startsWith("streamlift-"));
        return new Build(Stream.concat(
                        Stream.of(unpack("jars", Files.createDirectories(scratch.resolve(commit))) + "/*"), libraries)
                .collect(Collectors.joining(File.pathSeparator)));
    }

    /** Unpacks the archive of that name into a new directory under {@code parent}, and returns that directory. */
    Path unpack(String name, Path parent) throws IOException, InterruptedException {
        Path directory = Files.createDirectory(parent.resolve(name));
        Process tar = new ProcessBuilder("tar", "xf", file(name + ".tar.xz").toString())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = tar.inputReader().readAllAsString();
        assertThat(tar.waitFor()).as(output).isZero();
        return directory;
    }

    /** Runs a command of that build, which must succeed. The line is split at spaces. */
    static void run(Build build, String line) throws IOException, InterruptedException {
        ProcessBuilder command = Cli.java("io.streamlift.cli.Main", line.split(" ", -1));
        command.command().set(command.command().indexOf("-cp") + 1, build.classpath());
        Process process = command.redirectErrorStream(true).start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Starts one of the programs that use only the released API of the Java client. */
    static Process start(String program, String classPath, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                HOME.resolve("programs", program + ".java").toString()));
        command.addAll(arguments);
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }
}
