package io.streamlift.faults.nemesis;

import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.load.OwedEvents;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.FileTrees;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Backs the steady streams up under load, and restores them into another cluster. They are replicated, so one node's fault must cost nothing. */
final class Backups {
    private final Stage stage;

    Backups(Stage stage) {
        this.stage = stage;
    }

    void whileANodeFails(LocalProcess node, SplittableRandom random) throws InterruptedException, IOException {
        Path dir = Files.createTempDirectory(
                stage.cluster.dir().toAbsolutePath().resolve("..").normalize(), "backup");
        String backup = dir.resolve("backup").toString();
        String[] create = {
            "backup", "create", backup, "--prefix", stage.load.population().steadyPrefix(), "--timeout", "60"
        };

        Future<Boolean> first;
        try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
            stage.say("begin a backup");
            first = thread.submit(() -> succeeds(stage.cluster, create));
            Thread.sleep(random.nextInt(3_000));
            stage.fail(node, random);
        }
        stage.recorder.expect(Promise.BACKUP, first.resultNow(), "a backup succeeds while " + node + " fails");
        OwedEvents owed = new OwedEvents(stage.load.population());
        expectSuccess(stage.cluster, create);

        try (LocalCluster other = LocalCluster.start(
                        dir.resolve("cluster"),
                        ClusterOptions.of(1).withLoops(2).withHeapMib(1024),
                        false);
                StreamliftClient restored = StreamliftClient.connect(ClientOptions.of(other.addresses()))) {
            expectSuccess(other, "backup", "restore", backup, "--factor", "1", "--unpaced", "--timeout", "60");
            owed.expectIn(restored, stage.operator, stage.recorder);
            other.destroy();
        }
        FileTrees.delete(dir);
    }

    private void expectSuccess(LocalCluster cluster, String... command) throws IOException, InterruptedException {
        stage.recorder.expect(Promise.BACKUP, succeeds(cluster, command), String.join(" ", command) + " succeeds");
    }

    private static boolean succeeds(LocalCluster cluster, String... command) throws IOException, InterruptedException {
        return cluster.command(List.of(command)).stream().anyMatch(line -> line.contains("\"failed\":0"));
    }
}
