package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.condition.OS.LINUX;

import io.streamlift.local.Ports;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;

/** Servers whose standard error is a full pipe, as under a log collector that has stalled. */
@EnabledOnOs(LINUX)
class StalledLogTest {
    /** A pipe holds sixteen pages. */
    private static final int PIPE_BYTES = 16 * 4_096;

    private static final int TERMINATED = 143;

    private final List<Process> servers = new ArrayList<>();

    @TempDir
    Path dir;

    @AfterEach
    void killServers() {
        servers.forEach(server -> server.destroyForcibly().onExit().join());
    }

    @Test
    void theyStartServeAndStop() throws IOException, InterruptedException {
        Path pipe = dir.resolve("log");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        String registry = freeAddress();
        String node = freeAddress();

        try (RandomAccessFile unread = new RandomAccessFile(pipe.toFile(), "rw")) {
            unread.write(new byte[PIPE_BYTES]);
            start("registry", registry, pipe, "--listen " + registry + " --create");
            start("node", registry, pipe, "--listen " + node + " --http " + freeAddress() + " --no-warm-up");

            Cli.run("append chat/1 hello --timeout " + TestCluster.PATIENCE.toSeconds() + " --connect " + node)
                    .succeeded();

            for (Process server : servers.reversed()) {
                server.destroy();
                assertThat(server.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                        .isTrue();
                assertThat(server.exitValue()).isEqualTo(TERMINATED);
            }
        }
    }

    private void start(String kind, String registry, Path log, String options) throws IOException {
        String line = "%s run --name %s --data-dir %s --registry %s %s"
                .formatted(kind, kind, dir.resolve(kind), registry, options);
        servers.add(Cli.java("io.streamlift.cli.Main", line.split(" ", -1))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start());
    }

    private static String freeAddress() {
        return "127.0.0.1:" + Ports.nextPair();
    }
}
