package io.streamlift.system;

import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.StreamContents.under;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.local.Build;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.protocol.stream.Event;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The backup that each release since the second has made has four generations, of which the third is full. */
class ReleasedBackupTest {
    @TempDir
    Path dir;

    /** It saved no ids of deleted events. */
    @Test
    void aRetryBringsNothingBackFromAFreshBackupOfTheSecondRelease() throws Exception {
        List<Event> deleted = TestCluster.oneEvent();
        Path backup = dir.resolve("backup");
        Path history = Files.writeString(
                dir.resolve("history"),
                "{\"stream\": \"old\", \"position\": 5, \"time\": \"2020-01-01T00:00:00Z\", \"data\": 1}\n");
        var options = ClusterOptions.of(1).withLoops(2).withHeapMib(512);
        Build second = Release.SECOND.build(dir);
        try (LocalCluster local = LocalCluster.start(dir.resolve("cluster"), options, second)) {
            Release.run(second, "import " + history + " --dir " + local.dir());
            new OldCluster(local).append("s", deleted.getFirst().id());
            Release.run(second, "stream delete s --dir " + local.dir());
            Release.run(second, "backup create " + backup + " --dir " + local.dir());
        }

        try (TestCluster fresh = new TestCluster("released-after-retry", 1)) {
            fresh.cli("backup restore " + backup).succeeded();

            assertThat(fresh.client
                            .withDeadline(Duration.ofSeconds(3))
                            .append("s", deleted)
                            .join())
                    .isNotInstanceOf(AppendResult.Appended.class);
            assertThat(fresh.blocking.append("s", 1, TestCluster.oneEvent()))
                    .isEqualTo(new AppendResult.Appended(1, 2));
            assertThat(fresh.blocking.append("old", TestCluster.oneEvent())).isEqualTo(new AppendResult.Appended(6, 7));
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "FIRST")
    void everyGenerationIsVerifiedAndRestoredAndTheLastIsExtended(Release release) throws Exception {
        Path archive = release.file("backup.tar.xz");
        assertThat(new ProcessBuilder("tar", "xf", archive.toString())
                        .directory(dir.toFile())
                        .start()
                        .waitFor())
                .isZero();
        Path backup = dir.resolve("backup");
        try (TestCluster cluster = new TestCluster("released-backup", 3)) {
            cluster.cli("backup restore " + backup).succeeded();
            assertThat(cluster.blocking.describe("three").factor()).isEqualTo(3);
            assertThat(cluster.client
                            .metadata("described")
                            .get()
                            .join()
                            .orElseThrow()
                            .position())
                    .isEqualTo(1);
            assertThat(cluster.client
                            .retention("described")
                            .get()
                            .join()
                            .retention()
                            .maxCount())
                    .isEqualTo(4);
            assertThat(cluster.client.retention("emptied").get().join().nextPosition())
                    .isEqualTo(12);
            assertThat(cluster.blocking.append("gone", TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Deleted.class);

            // This cluster now stands for the one that the release saved.
            cluster.cli("backup create " + dir.resolve("own")).succeeded();
            Files.copy(
                    dir.resolve("own/part-1-of-1/source"),
                    backup.resolve("part-1-of-1/source"),
                    StandardCopyOption.REPLACE_EXISTING);
            fill(cluster, "large", 2, 50);
            Map<String, List<String>> extended = under(cluster, "");
            assertThat(cluster.json("backup create " + backup).get("events").asLong())
                    .isEqualTo(2);
            assertThat(Cli.run("backup verify " + backup).succeeded().err()).contains("generations from 3 to 5");
            cluster.cli("backup restore " + backup + " --unpaced --as 5/").succeeded();
            assertThat(under(cluster, "5/")).isEqualTo(extended);

            for (int number = 1; number <= 4; number++) {
                String generation = backup + " --generation " + number;
                Cli.run("backup verify " + generation).succeeded();
                cluster.cli("backup restore " + generation + " --unpaced --as " + number + "/")
                        .succeeded();
                Path export = dir.resolve("export-" + number);
                cluster.cli("export " + export + " --unpaced --prefix " + number + "/")
                        .succeeded();
                byte[] lines = Files.readString(export)
                        .replace("{\"stream\":\"" + number + "/", "{\"stream\":\"")
                        .getBytes(StandardCharsets.UTF_8);
                assertThat(HexFormat.of()
                                .formatHex(MessageDigest.getInstance("SHA-256").digest(lines)))
                        .as(generation)
                        .isEqualTo(Files.readString(Path.of(export + ".sha256")).strip());
            }
        }
    }
}
