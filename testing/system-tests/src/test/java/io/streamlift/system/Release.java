package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files that pin the first release. */
final class Release {
    static final Path HOME = Path.of("../releases/fc342921").toAbsolutePath();

    private Release() {}

    /** Unpacks the archive of that name into a new directory under {@code parent}, and returns that directory. */
    static Path unpack(String name, Path parent) throws IOException, InterruptedException {
        Path directory = Files.createDirectory(parent.resolve(name));
        Process tar = new ProcessBuilder(
                        "tar", "xf", HOME.resolve(name + ".tar.xz").toString())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = tar.inputReader().readAllAsString();
        assertThat(tar.waitFor()).as(output).isZero();
        return directory;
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
