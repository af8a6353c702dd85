package io.streamlift.system;

import static io.streamlift.system.AfterRecoveryTest.resume;
import static io.streamlift.system.StreamContents.fill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore is killed in the middle of a stream. The stream takes no append until it is whole or has been given up, and then does. */
class KilledRestoreTest {
    private static final int FIRST_EVENTS = 2;
    private static final int ALL_EVENTS = 82;

    @TempDir
    static Path saved;

    @TempDir
    Path own;

    @BeforeAll
    static void saveTwoGenerationsAndASalvage() throws Exception {
        try (TestCluster old = new TestCluster("before-killed-restore", 1)) {
            fill(old, "s", FIRST_EVENTS, 10);
            old.cli("backup create " + saved.resolve("backup")).succeeded();
            fill(old, "s", ALL_EVENTS - FIRST_EVENTS, 100_000);
            old.cli("backup create " + saved.resolve("backup")).succeeded();
            LocalProcess node = old.local.process("node-1");
            node.stop();
            Cli.run("backup salvage " + saved.resolve("salvage") + " " + node.dataDir())
                    .succeeded();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "an early tail", "an earlier generation"})
    void itTakesAppendsOnceTheRestoreHasBeenRunAgain(String before) throws Exception {
        Path backup = copyOf("backup");
        try (TestCluster fresh = new TestCluster("killed-restore", 1)) {
            if (before.equals("an early tail")) {
                fresh.blocking.subscribe("s", 0).close();
            } else if (before.equals("an earlier generation")) {
                fresh.cli("backup restore " + backup + " --generation 1").succeeded();
            }
            killRestoreAndSeeAppendsRefused(fresh, backup);

            fresh.cli("backup restore " + backup).succeeded();

            assertThat(waitingIn(fresh)).isZero();
            assertThat(appendInHaste(fresh)).isEqualTo(new AppendResult.Appended(ALL_EVENTS, ALL_EVENTS + 1));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStreamWithANewNameTakesAppendsOnlyOnceItIsWholeAndThenNeedsNoReset(boolean continues) throws Exception {
        String renaming = copyOf("backup") + " --prefix s --as t";
        try (TestCluster fresh = new TestCluster("killed-renaming", 1)) {
            if (continues) {
                fresh.cli("backup restore " + renaming + " --generation 1").succeeded();
            }
            killRestore(fresh, renaming, "t", FIRST_EVENTS);
            assertThat(appendInHaste(fresh, "t")).isNotInstanceOf(AppendResult.Appended.class);
            fresh.cli("backup restore " + renaming + " --generation 1")
                    .failedSaying("from an unfinished restore of a later backup");

            assertThat(fresh.cli("backup restore " + renaming).succeeded().err())
                    .doesNotContain("confirm-reset");

            assertThat(appendInHaste(fresh, "t")).isEqualTo(new AppendResult.Appended(ALL_EVENTS, ALL_EVENTS + 1));
            assertThat(fresh.blocking.describe("t").record().recovery().awaitsReset())
                    .isFalse();
        }
    }

    @Test
    void noSubscriptionCreatesAStreamUntilTheRestoreHasEnded() throws Exception {
        Path backup = copyOf("backup");
        try (TestCluster fresh = new TestCluster("killed-restore-tail", 1)) {
            killRestoreAndSeeAppendsRefused(fresh, backup);

            assertThatThrownBy(() -> fresh.client
                            .withDeadline(Duration.ofSeconds(3))
                            .blocking()
                            .subscribe("later", 0)
                            .poll(Duration.ofSeconds(10)))
                    .isInstanceOfSatisfying(
                            StreamliftException.class, e -> assertThat(e.code()).isNotEqualTo(ErrorCode.LOST));
            assertThat(fresh.blocking.list("later")).isEmpty();

            fresh.cli("backup restore " + backup).succeeded();
            fresh.blocking.subscribe("later", 0).close();
            assertThat(fresh.blocking.list("later")).hasSize(1);
        }
    }

    @Test
    void aSalvageNeedsNoResetOnceItIsWhole() throws Exception {
        Path salvage = copyOf("salvage");
        try (TestCluster fresh = new TestCluster("killed-salvage", 1)) {
            killRestoreAndSeeAppendsRefused(fresh, salvage);

            assertThat(fresh.cli("backup restore " + salvage).succeeded().err()).doesNotContain("confirm-reset");

            assertThat(waitingIn(fresh)).isZero();
            fill(fresh, "s", 2, 10);
            assertThat(resume(fresh, Integer.toString(ALL_EVENTS))).isEqualTo("id: " + (ALL_EVENTS + 1));
            fill(fresh, "later", 3, 10);
            assertThat(fresh.blocking.describe("later").record().recovery()).isEqualTo(ForcedRecovery.NONE);
        }
    }

    @Test
    void aStreamThatIsCreatedBeforeASalvageIsWholeTakesNoBarePosition() throws Exception {
        Path salvage = copyOf("salvage");
        try (TestCluster fresh = new TestCluster("killed-salvage-early", 1)) {
            killRestoreAndSeeAppendsRefused(fresh, salvage);

            fill(fresh, "early", 3, 10);

            assertThatThrownBy(() -> fresh.blocking.subscribe("early", 2).poll(Duration.ofSeconds(10)))
                    .isInstanceOfSatisfying(
                            StreamliftException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST));
            assertThat(fresh.cli("backup restore " + salvage).succeeded().err()).contains("confirm-reset");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "salvage"})
    void aStreamThatAnApplicationFilledFirstKeepsItsEventsAndTakesNoBarePosition(String name) throws Exception {
        Path backup = copyOf(name);
        try (TestCluster fresh = new TestCluster("filled-before-" + name, 1)) {
            fill(fresh, "s", 5, 20);

            fresh.cli("backup restore " + backup).failedSaying("it has other events from position 0 on");

            assertThat(resume(fresh, "3")).isEqualTo("410");
            assertThat(appendInHaste(fresh)).isEqualTo(new AppendResult.Appended(5, 6));
        }
    }

    @Test
    void aResetGivesItUpAtItsRealEndOnlyIfToldTo() throws Exception {
        try (TestCluster fresh = new TestCluster("killed-restore-reset", 1)) {
            killRestoreAndSeeAppendsRefused(fresh, copyOf("backup"));

            long end = endOf(fresh);
            assertThat(fresh.cli("stream info s").out()).contains("its restore has only reached position " + end);

            fresh.cli("stream confirm-reset --all").failedSaying("s is not confirmed: its restore has only reached");
            assertThat(appendInHaste(fresh)).isNotInstanceOf(AppendResult.Appended.class);

            assertThat(fresh.cli("stream confirm-reset --all --give-up-restore")
                            .succeeded()
                            .out())
                    .contains("position " + end + ", and is given up");

            assertThat(fresh.cli("stream info s").out()).doesNotContain("its restore");
            assertThat(waitingIn(fresh)).isZero();
            assertThat(appendInHaste(fresh)).isEqualTo(new AppendResult.Appended(end, end + 1));
            assertThat(recoveryOf(fresh).source())
                    .as("the cut of tails that name an epoch")
                    .isEqualTo(end);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup/part-1-of-1/000002", "salvage/part-1-of-1/000001"})
    void damageGivesItUpAtItsRealEnd(String generation) throws Exception {
        Path backup = copyOf(generation.substring(0, generation.indexOf('/')));
        try (TestCluster fresh = new TestCluster("killed-restore-damage", 1)) {
            killRestoreAndSeeAppendsRefused(fresh, backup);
            Files.delete(own.resolve(generation).resolve("000000.data"));

            fresh.cli("backup restore " + backup).failedSaying("is missing");

            assertThat(waitingIn(fresh)).isZero();
            long end = endOf(fresh);
            assertThat(appendInHaste(fresh)).isEqualTo(new AppendResult.Appended(end, end + 1));
            assertThat(resume(fresh, Long.toString(end - 1))).startsWith("id: " + end);
            assertThat(resume(fresh, Long.toString(end))).isEqualTo("410");
        }
    }

    private static long waitingIn(TestCluster cluster) {
        return cluster.client.admin().status().join().waiting();
    }

    /** Kills a restore once the stream has come beyond that position. */
    static void killRestore(TestCluster cluster, String arguments, String stream, long position) throws Exception {
        String line = "backup restore " + arguments + " --cap 0.5 --dir " + cluster.local.dir();
        Process restore = Cli.java("io.streamlift.cli.Main", line.split(" ", -1))
                .inheritIO()
                .start();
        try {
            TestCluster.eventually("the restore is under way", () -> endOf(cluster, stream) > position);
        } finally {
            restore.destroyForcibly().waitFor();
        }
    }

    private static void killRestoreAndSeeAppendsRefused(TestCluster cluster, Path backup) throws Exception {
        killRestore(cluster, backup.toString(), "s", FIRST_EVENTS);

        TestCluster.eventually("the Java client's deadline falls between two attempts", () -> {
            AppendResult result = appendInHaste(cluster);
            assertThat(result).isInstanceOfAny(AppendResult.Refused.class, AppendResult.Unknown.class);
            return result.toString().contains("the restore of this stream has not finished");
        });
        assertThat(answerToOneAppend(cluster)).isInstanceOfSatisfying(Response.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.REFUSED);
            assertThat(failure.message()).contains("the restore of this stream has not finished");
        });
        assertThat(endOf(cluster)).isLessThan(ALL_EVENTS);
        assertThat(waitingIn(cluster)).isPositive();
        assertThat(cluster.cli("stream list --waiting").out())
                .startsWith("s  waiting")
                .hasLineCount(1);
    }

    /** The Java client tries until its deadline, and has no reason to give if that catches an attempt on its way. */
    private static Response answerToOneAppend(TestCluster cluster) throws IOException {
        int epoch = cluster.blocking.describe("s").record().epoch();
        EventBlock events = EventBlock.of(TestCluster.oneEvent());
        try (RawCaller caller = new RawCaller(cluster.local.process("node-1"), null, "")) {
            return caller.ask(new Request.Append(7, StreamName.of("s"), epoch, false, Request.ANY_POSITION, events));
        }
    }

    private static AppendResult appendInHaste(TestCluster cluster) {
        return appendInHaste(cluster, "s");
    }

    static AppendResult appendInHaste(TestCluster cluster, String stream) {
        try (StreamliftClient hasty = StreamliftClient.connect(
                ClientOptions.of(cluster.local.addresses()).withDeadline(Duration.ofSeconds(3)))) {
            return hasty.append(stream, TestCluster.oneEvent()).join();
        }
    }

    private static long endOf(TestCluster cluster) {
        return endOf(cluster, "s");
    }

    static long endOf(TestCluster cluster, String stream) {
        return cluster.client.retention(stream).get().join().nextPosition();
    }

    private static ForcedRecovery recoveryOf(TestCluster cluster) {
        return cluster.blocking.describe("s").record().recovery();
    }

    /** A restore notes its cluster in a salvage, and some tests damage their copy. */
    private Path copyOf(String name) throws Exception {
        try (var files = Files.walk(saved.resolve(name))) {
            for (Path file : files.toList()) {
                Files.copy(file, own.resolve(saved.relativize(file)));
            }
        }
        return own.resolve(name);
    }
}
