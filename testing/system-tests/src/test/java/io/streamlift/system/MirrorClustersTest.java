package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A mirror between two clusters of real processes. The simulator's {@code MirrorStormTest} has far more faults, and checks each moment. */
class MirrorClustersTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final String RUN = "mirror run --timeout " + TestCluster.PATIENCE.toSeconds();
    private static final int STREAMS = 12;
    private static final int CUTS = 8;
    private static final int CHANGES_IN_EACH_CUT = 12;

    @Test
    void everyStreamIsEqualAfterTheClustersWereCutApartAtRandom() throws Exception {
        SplittableRandom random = new SplittableRandom(SEED);
        try (TestCluster source = new TestCluster("mirror-source", 3);
                TestCluster standby = new TestCluster("mirror-standby", 1)) {
            source.cli("feed enable --partitions 2").succeeded();
            List<RandomStream> streams = IntStream.range(0, STREAMS)
                    .mapToObj(index -> new RandomStream(source, "s/%02d".formatted(index), random.split()))
                    .toList();

            try (MirrorInThisProcess mirror = new MirrorInThisProcess(source, standby, "")) {
                for (int cut = 0; cut < CUTS; cut++) {
                    StreamliftClient side = random.nextBoolean() ? mirror.toSource : mirror.toStandby;
                    side.disconnect(Duration.ofMillis(random.nextInt(100, 2_000)));
                    for (int change = 0; change < CHANGES_IN_EACH_CUT; change++) {
                        streams.get(random.nextInt(1 + random.nextInt(STREAMS))).change();
                    }
                    if (cut == CUTS / 2) {
                        LocalProcess node = standby.local.nodes().getFirst();
                        node.kill();
                        node.start();
                    }
                }
                awaitEqual(source, standby, "s/");
            }

            for (RandomStream stream : streams) {
                assertThat(RandomStream.State.of(standby, stream.name))
                        .as(stream.name)
                        .usingRecursiveComparison()
                        .ignoringFields("factor")
                        .isEqualTo(stream.state());
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aSecuredStandbyIsPromotedWithoutItsSourceAndAMirrorThatWakesLaterChangesNothing(@TempDir Path dir)
            throws Exception {
        try (SecuredCluster main = new SecuredCluster("mirror-main", 1);
                SecuredCluster other = new SecuredCluster("mirror-other", 1)) {
            TestCluster source = main.cluster;
            TestCluster standby = other.cluster;
            Token application = main.token(new Grant(Right.APPEND, "chat/"));
            String run = RUN + " --from-dir " + main.local.dir() + " --to-dir " + other.local.dir();
            source.appendToEach(List.of("chat/1", "chat/2"));
            refuseWrongUse(main, other, run, dir);

            Process mirror = Cli.java("io.streamlift.cli.Main", run.split(" ", -1))
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("mirror.log").toFile())
                    .start();
            try {
                List<Event> retried = TestCluster.oneEvent();
                assertThat(source.blocking.append("chat/1", retried)).isEqualTo(new AppendResult.Appended(1, 2));
                awaitEqual(source, standby, "chat/");
                TestCluster.eventually(
                        "the tokens have been saved",
                        () -> standby.client
                                        .retention("$mirror/settings")
                                        .get()
                                        .join()
                                        .nextPosition()
                                > 0);
                TestCluster.eventually(
                        "the standby gives the lag",
                        () -> other.send(other.request("GET /metrics/cluster")
                                        .header("authorization", "Bearer " + adminOf(other)))
                                .body()
                                .contains("streamlift_cluster_mirror_lag_seconds "));
                assertThat(standby.client
                                .withDeadline(Duration.ofSeconds(1))
                                .append("chat/1", TestCluster.oneEvent())
                                .join())
                        .isNotInstanceOf(AppendResult.Appended.class);

                standby.cli("export " + dir.resolve("export")).succeeded();
                assertThat(dir.resolve("export")).content().contains("chat/1").doesNotContain("$mirror");

                signal("STOP", mirror);
                TestCluster.eventually("the mirror stands still", () -> isStopped(mirror));
                source.appendToEach(List.of("chat/1", "chat/3"));
                source.client.retention("chat/2").deleteForGood().join();
                LocalProcess lost = main.node();
                lost.pause();
                assertThat(standby.json("mirror promote").get("promoted").asBoolean())
                        .isTrue();
                Map<String, List<String>> promoted = StreamContents.under(standby, "chat/");
                lost.resume();
                signal("CONT", mirror);

                assertThat(mirror.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                        .isTrue();
                assertThat(mirror.exitValue()).isOne();
                assertThat(dir.resolve("mirror.log")).content().contains("has been promoted");
                assertThat(StreamContents.under(standby, "chat/"))
                        .isEqualTo(promoted)
                        .containsOnlyKeys("1", "2");
                try (StreamliftClient client = other.connect(application)) {
                    assertThat(client.append("chat/1", retried).join()).isEqualTo(new AppendResult.Appended(1, 2));
                    assertThat(client.append("chat/1", TestCluster.oneEvent()).join())
                            .isEqualTo(new AppendResult.Appended(2, 3));
                }
                standby.appendToEach(List.of("chat/1", "chat/3"));
                standby.cli("tail chat/1 --from 3 --limit 1").failedSaying("confirm-reset");
                standby.cli("tail chat/3 --from 1 --limit 1").failedSaying("confirm-reset");
                standby.cli("stream confirm-reset --all").succeeded();
                standby.cli("tail chat/1 --from 3 --limit 1").succeeded();
                assertThat(standby.cli("mirror promote").succeeded().out()).contains("already");
                Cli.run(run).failedSaying("has been promoted");
            } finally {
                mirror.destroyForcibly();
            }
        }
    }

    private static void refuseWrongUse(SecuredCluster main, SecuredCluster other, String run, Path dir)
            throws IOException {
        Path reader = Files.writeString(
                dir.resolve("reader"),
                main.token(new Grant(Right.READ, "chat/")).text());
        String asReader = RUN + " --unpaced --to-dir " + other.local.dir() + " --from "
                + main.node().address() + " --from-tls " + main.certs("ca.pem") + " --from-token-file " + reader;
        Cli.run(run).failedSaying("feed is off");
        main.cluster.cli("feed enable --partitions 2").succeeded();
        Cli.run(RUN + " --from-dir " + main.local.dir() + " --to-dir " + main.local.dir())
                .failedSaying("the same cluster");
        Cli.run(asReader).failedSaying("no read right on the whole cluster");
        Cli.run(asReader + " --prefix chat/").failedSaying("no read right on '$feed/");
        other.cluster.cli("mirror status").failedSaying("no mirror's standby");
        main.cluster.cli("mirror promote").failedSaying("no mirror's standby");
    }

    private static String adminOf(SecuredCluster cluster) {
        return cluster.local.admin().token();
    }

    /** The clusters must be equal as soon as the lags say so. */
    private static void awaitEqual(TestCluster source, TestCluster standby, String prefix) throws InterruptedException {
        AtomicReference<String> status = new AtomicReference<>();
        try {
            TestCluster.eventually("the mirror follows", () -> {
                var result = standby.cli("mirror status");
                status.set(result.out());
                return result.exitCode() == 0;
            });
        } catch (AssertionError e) {
            throw new AssertionError(status.get(), e);
        }
        MirrorInThisProcess.awaitCurrent(standby);
        assertThat(namesOn(standby, prefix)).isEqualTo(namesOn(source, prefix));
        assertThat(withoutFactors(StreamContents.under(standby, prefix)))
                .isEqualTo(withoutFactors(StreamContents.under(source, prefix)));
    }

    /** With those that are deleted for good, and whether they are. */
    private static List<String> namesOn(TestCluster cluster, String prefix) {
        return cluster
                .client
                .admin()
                .send(new AdminRequest.ListByPrefix(prefix, null, STREAMS, true), RegistryReply.Streams.class)
                .join()
                .streams()
                .stream()
                .map(entry -> entry.stream() + " " + entry.record().retention().deleted())
                .toList();
    }

    private static Map<String, List<String>> withoutFactors(Map<String, List<String>> streams) {
        streams.values().forEach(lines -> lines.replaceAll(line -> line.replaceFirst("^factor \\d", "")));
        return streams;
    }

    private static void signal(String name, Process process) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    private static boolean isStopped(Process process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/status"))
                    .contains("(stopped)");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
