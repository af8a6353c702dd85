package io.streamlift.system;

import static io.streamlift.system.StreamContents.eventsOf;
import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFaultTest {
    private static final int STREAMS = 12;
    private static final int EVENTS_IN_STREAM = 400;

    @TempDir
    Path dir;

    @Test
    void aBackupAndARestoreThatAreKilledMidwayAreFinishedByRunningThemAgain() throws Exception {
        try (TestCluster cluster = new TestCluster("backup-killed", 4)) {
            List<String> streams = TestCluster.names("chat/", STREAMS);
            cluster.cli("settings --default-factor 3").succeeded();
            streams.forEach(stream -> fill(cluster, stream, EVENTS_IN_STREAM, 10_000));
            cluster.client.retention("chat/0").truncateBefore(7).join();
            AtomicBoolean posting = new AtomicBoolean(true);
            CompletableFuture<Void> poster = CompletableFuture.runAsync(
                    () -> {
                        while (posting.get()) {
                            cluster.appendToEach(streams);
                        }
                    },
                    Thread::startVirtualThread);

            killOnce(
                    cluster,
                    "backup create " + dir + " --prefix chat/",
                    () -> Files.exists(dir.resolve("part-1-of-1/000001/000000.checkpoint")));
            cluster.cli("backup restore " + dir).failedSaying("no finished generation");
            Map<String, Long> acknowledged =
                    streams.stream().collect(Collectors.toMap(stream -> stream, stream -> endOf(cluster, stream)));
            long resumedBytes = whileALeaderDies(cluster, "chat/0", "backup create " + dir + " --prefix chat/");
            posting.set(false);
            poster.join();
            long savedBytes =
                    Cli.run("backup verify --json " + dir).json().get("bytes").asLong();
            assertThat(resumedBytes).isBetween(1L, savedBytes - 1);

            String restore = "backup restore " + dir + " --as copy/";
            killOnce(cluster, restore, () -> streams.stream().anyMatch(stream -> endOf(cluster, "copy/" + stream) > 7));
            assertThat(whileALeaderDies(cluster, "copy/chat/0", restore)).isBetween(1L, savedBytes - 1);

            for (String stream : streams) {
                List<String> copy = eventsOf(cluster, "copy/" + stream);
                assertThat(endOf(cluster, "copy/" + stream)).isGreaterThanOrEqualTo(acknowledged.get(stream));
                assertThat(copy).isEqualTo(eventsOf(cluster, stream).subList(0, copy.size()));
            }
        }
    }

    @Test
    void aStreamThatCannotBeReadIsNamedAndKeepsWhatWasSavedOfIt() throws Exception {
        try (TestCluster cluster = new TestCluster("backup-recovered", 3)) {
            fill(cluster, "chat/lost", 5, 50);
            fill(cluster, "chat/safe", 5, 50);
            cluster.wave("chat/safe", 3);
            fill(cluster, "chat/emptied", 5, 50);
            cluster.wave("chat/emptied", 1, cluster.homeOf("chat/lost").name());
            cluster.client.retention("chat/emptied").delete().join();
            String create = "backup create " + dir + " --prefix chat/";
            cluster.cli(create).succeeded();
            List<String> beforeTheLoss = eventsOf(cluster, "chat/lost");

            LocalProcess home = cluster.homeOf("chat/lost");
            home.kill();
            Cli.run(create + " --timeout 5 --dir " + cluster.local.dir()).failedSaying("chat/lost: ");
            home.wipe();
            home.start();
            cluster.cli(create).failedSaying("chat/lost: ");
            Cli.run("backup verify " + dir).failedSaying("chat/lost: the backup lacks any events from position 5 on");
            cluster.cli("backup restore " + dir + " --factor 1 --as stale/")
                    .failedSaying("stale/chat/lost: the backup lacks");
            assertThat(eventsOf(cluster, "stale/chat/lost")).isEqualTo(beforeTheLoss);
            assertThat(endOf(cluster, "stale/chat/emptied")).isEqualTo(5);
        }
    }

    private static long endOf(TestCluster cluster, String stream) {
        return cluster.client.retention(stream).get().join().nextPosition();
    }

    /** Runs a command slowly in a process of its own, and kills that when the condition holds. */
    private static void killOnce(TestCluster cluster, String command, BooleanSupplier midway) throws Exception {
        Process process = Cli.java(
                        "io.streamlift.cli.Main", (command + " --cap 1 --dir " + cluster.local.dir()).split(" ", -1))
                .redirectErrorStream(true)
                .start();
        try {
            eventually("the command is midway", () -> !process.isAlive() || midway.getAsBoolean());
            assertThat(process.isAlive() ? "" : process.inputReader().readAllAsString())
                    .isEmpty();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Runs a command across the death of a stream's leader, and returns how many bytes it copied. */
    private static long whileALeaderDies(TestCluster cluster, String stream, String command) {
        LocalProcess leader = cluster.homeOf(stream);
        CompletableFuture<Void> death =
                CompletableFuture.runAsync(leader::kill, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
        long bytes = cluster.json(command + " --unpaced --cap 12").get("bytes").asLong();
        death.join();
        leader.start();
        return bytes;
    }
}
