package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One run of the command line. A line is split at spaces. */
record Cli(int exitCode, String out, String err) {
    static ProcessBuilder java(String mainClass, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:TieredStopAtLevel=1",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command);
    }

    /** In this JVM, which saves starting one. */
    static Cli run(String line) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(line.split(" ", -1));
        return new Cli(exitCode, out.toString(), err.toString());
    }

    static Cli runAsProcess(String line) {
        try {
            Path out = Files.createTempFile("streamlift", ".out");
            Path err = Files.createTempFile("streamlift", ".err");
            Process process = java("io.streamlift.cli.Main", line.split(" ", -1))
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
            try {
                process.onExit()
                        .orTimeout(2 * TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                        .join();
                return new Cli(process.exitValue(), Files.readString(out), Files.readString(err));
            } finally {
                process.destroyForcibly();
                Files.delete(out);
                Files.delete(err);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Cli succeeded() {
        assertThat(exitCode).as(toString()).isZero();
        return this;
    }

    void failedSaying(String words) {
        assertThat(exitCode).as(toString()).isNotZero();
        assertThat(out + err).contains(words);
    }

    List<JsonNode> jsonLines() {
        return out.lines().map(JsonMapper.shared()::readTree).toList();
    }

    /** The last line, of a run that must have succeeded. */
    JsonNode json() {
        return succeeded().jsonLines().getLast();
    }
}
