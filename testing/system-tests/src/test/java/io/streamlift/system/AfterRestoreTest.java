package io.streamlift.system;

import static io.streamlift.system.AfterRecoveryTest.resume;
import static io.streamlift.system.StreamContents.eventsOf;
import static io.streamlift.system.StreamContents.fill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restored stream keeps besides its events: its cuts, their ages, and the factor that it is owed. */
class AfterRestoreTest {
    private static final long OLD_MILLIS = 4_000;

    @TempDir
    Path dir;

    @TempDir
    Path salvaged;

    @Test
    void aTailFromBeyondWhatWasRestoredIsToldLost() throws Exception {
        try (TestCluster old = new TestCluster("before-restore", 1)) {
            for (int generation = 1; generation <= 2; generation++) {
                fill(old, "s", 2, 10);
                old.cli("backup create " + dir).succeeded();
            }
        }
        Files.delete(dir.resolve("part-1-of-1/000002/000000.data"));

        try (TestCluster fresh = new TestCluster("after-restore", 1)) {
            fresh.cli("backup restore " + dir).failedSaying("is missing");
            assertThat(fresh.cli("backup restore " + dir + " --generation 1")
                            .succeeded()
                            .err())
                    .contains("confirm-reset");
            fill(fresh, "s", 3, 10);
            int epoch = recoveryEpoch(fresh);

            assertThat(resume(fresh, "1")).isEqualTo("id: 2@" + epoch);
            assertThat(resume(fresh, "2")).isEqualTo("410");
            assertThat(resume(fresh, "2@" + epoch)).isEqualTo("id: 3@" + epoch);
            assertThat(resume(fresh, "0@2"))
                    .as("from a recovery after the backup")
                    .isEqualTo("410");
            Instant later = Instant.ofEpochMilli(
                    fresh.blocking.read("s", 4, 1).getFirst().timeMillis() + 1);
            fill(fresh, "s", 1, 10);
            fresh.cli("tail s --limit 1 --from-time " + later).succeeded();
            fresh.cli("stream confirm-reset --all").succeeded();
            assertThat(resume(fresh, "2")).isEqualTo("id: 3@" + epoch);
        }
    }

    @Test
    void aRecoveredStreamKeepsItsCutAndTheFactorThatItIsOwed() throws Exception {
        int epoch;
        try (TestCluster old = new TestCluster("recovered-before-restore", 2)) {
            fill(old, "s", 2, 10);
            old.wave("", 2);
            old.local.process("node-2").stop();
            old.cli("node retire node-2 --force --accept-data-loss").succeeded();
            old.cli("stream recover s --accept-data-loss").succeeded();
            fill(old, "s", 2, 10);
            epoch = recoveryEpoch(old);
            old.cli("backup create " + dir.resolve("live")).succeeded();
            old.local.process("node-1").stop();
            Cli.run("backup salvage " + dir.resolve("salvaged") + " "
                            + old.local.process("node-1").dataDir() + " "
                            + old.local.process("node-2").dataDir())
                    .succeeded();
        }

        try (TestCluster fresh = new TestCluster("recovered-after-restore", 2)) {
            fresh.cli("backup restore " + dir.resolve("salvaged")).succeeded();
            fresh.cli("backup restore " + dir.resolve("live") + " --prefix s --as owed")
                    .succeeded();

            assertThat(fresh.blocking.describe("owed").factor()).isEqualTo(2);
            assertThat(resume(fresh, "2@" + epoch)).isEqualTo("id: 3@" + recoveryEpoch(fresh));
            assertThat(resume(fresh, "2")).isEqualTo("410");
        }
    }

    @Test
    void aSalvageThatDamageCutsShortGetsACut() throws Exception {
        try (TestCluster old = new TestCluster("before-damaged-salvage", 1)) {
            fill(old, "s", 2, 10);
            old.local.process("node-1").stop();
            Cli.run("backup salvage " + dir + " " + old.local.process("node-1").dataDir())
                    .succeeded();
        }
        Files.delete(dir.resolve("part-1-of-1/000001/000000.data"));

        try (TestCluster fresh = new TestCluster("after-damaged-salvage", 1)) {
            fresh.cli("backup restore " + dir).failedSaying("is missing");
            fill(fresh, "s", 3, 10);

            assertThat(resume(fresh, "1")).isEqualTo("410");
        }
    }

    @Test
    void streamsThatTheBackupLacksOrThatATailHasCreatedGetCuts() throws Exception {
        try (TestCluster old = new TestCluster("before-early-tails", 1)) {
            fill(old, "saved", 2, 10);
            old.cli("backup create " + dir).succeeded();
        }
        try (TestCluster fresh = new TestCluster("after-early-tails", 1)) {
            try (var saved = fresh.blocking.subscribe("saved", 4);
                    var within = fresh.blocking.subscribe("saved", 1);
                    var unsaved = fresh.blocking.subscribe("unsaved", 4)) {
                fresh.cli("backup restore " + dir).succeeded();

                assertThat(within.poll(Duration.ofSeconds(20))).hasSize(1);
                for (var early : List.of(saved, unsaved)) {
                    assertThatThrownBy(() -> early.poll(Duration.ofSeconds(20))).hasMessageContaining("lost events");
                }
            }
            fill(fresh, "s", 3, 10);
            assertThat(resume(fresh, "1")).isEqualTo("410");

            fresh.cli("stream confirm-reset --all").succeeded();
            fill(fresh, "later", 1, 10);
            assertThat(fresh.blocking.describe("later").record().recovery()).isEqualTo(ForcedRecovery.NONE);
            fresh.local.kill(fresh.local.registry());
            fresh.local.process("node-1").stop();
            Cli.run("backup salvage " + salvaged + " "
                            + fresh.local.process("node-1").dataDir())
                    .succeeded();
        }
        try (TestCluster third = new TestCluster("after-confirmed-reset", 1)) {
            third.cli("backup restore " + salvaged).succeeded();

            assertThat(resume(third, "1"))
                    .as("the nodes had heard of the reset")
                    .isEqualTo("id: 2");
        }
    }

    @Test
    void aLaterGenerationGivesCutsAgainAfterAReset() throws Exception {
        var hidden = TestCluster.oneEvent();
        try (TestCluster old = new TestCluster("before-standby", 1)) {
            fill(old, "unchanged", 1, 10);
            old.client.retention("last").limit(0, 1).join();
            for (int generation = 1; generation <= 2; generation++) {
                old.blocking.append("last", generation == 1 ? hidden : TestCluster.oneEvent());
                fill(old, "s", 2, 10);
                old.cli("backup create " + dir).succeeded();
            }
        }
        try (TestCluster standby = new TestCluster("standby", 1)) {
            standby.cli("backup restore " + dir + " --generation 1").succeeded();
            standby.blocking.subscribe("unsaved", 0).close();
            standby.cli("stream confirm-reset --all").succeeded();

            standby.cli("backup restore " + dir).succeeded();
            fill(standby, "s", 3, 10);

            assertThat(resume(standby, "3")).startsWith("id: 4");
            assertThat(resume(standby, "5")).isEqualTo("410");
            assertThat(List.of("unchanged", "unsaved"))
                    .map(name ->
                            standby.blocking.describe(name).record().recovery().unconfirmedCut())
                    .containsExactly(1L, 0L);
            var restore = standby.blocking.describe("last").record().recovery();
            assertThat(restore.goneIds().mayHold(EventBlock.of(hidden))).isTrue();
        }
    }

    @Test
    void aLaterGenerationMovesTheCutOfTailsThatNameAnEpoch() throws Exception {
        int epoch;
        try (TestCluster old = new TestCluster("recovered-before-standby", 2)) {
            fill(old, "s", 2, 10);
            old.cli("backup create " + dir).succeeded();
            recoverOnTheFirstNode(old);
            epoch = recoveryEpoch(old);
            fill(old, "s", 3, 10);
            old.cli("backup create " + dir).succeeded();
        }
        try (TestCluster standby = new TestCluster("standby-of-recovered", 1)) {
            standby.cli("backup restore " + dir + " --generation 1").succeeded();
            standby.cli("backup restore " + dir + " --factor 1").succeeded();
            fill(standby, "s", 3, 10);

            for (String last : List.of("4@" + epoch, "1")) {
                assertThat(resume(standby, last)).as(last).startsWith("id: ");
            }
            assertThat(resume(standby, "5@" + epoch)).isEqualTo("410");
            assertThat(resume(standby, "2")).as("beyond the recovery's cut").isEqualTo("410");
            assertThat(resume(standby, "3@" + (epoch + 1)))
                    .as("from a later recovery")
                    .isEqualTo("410");
        }
    }

    @Test
    void anUnfinishedRestoreIsNotContinuedFromABackupWithOtherRecoveries() throws Exception {
        try (TestCluster old = new TestCluster("before-unfinished-restore", 1)) {
            fill(old, "s", 1, 10);
            old.cli("backup create " + dir).succeeded();
        }
        try (TestCluster fresh = new TestCluster("unfinished-restore", 1)) {
            var later = new ForcedRecovery(2, 7).thenRestored(1_000, 1, GoneIds.NONE);
            fresh.client
                    .admin()
                    .createStreams(List.of(new NewStream(StreamName.of("s"), 1, Retention.EVERYTHING, later)))
                    .join();

            fresh.cli("backup restore " + dir).failedSaying("with other recoveries");
        }
    }

    @Test
    void aLaterGenerationThatDamageCutsShortGivesCutsAgain() throws Exception {
        try (TestCluster old = new TestCluster("before-damaged-standby", 1)) {
            for (int generation = 1; generation <= 2; generation++) {
                fill(old, "s", 2, 10);
                old.cli("backup create " + dir).succeeded();
            }
        }
        Files.delete(dir.resolve("part-1-of-1/000002/000000.data"));
        try (TestCluster standby = new TestCluster("damaged-standby", 1)) {
            standby.cli("backup restore " + dir + " --generation 1").succeeded();
            standby.cli("stream confirm-reset --all").succeeded();
            standby.cli("backup restore " + dir).failedSaying("is missing");
            fill(standby, "s", 3, 10);

            assertThat(resume(standby, "3")).isEqualTo("410");
        }
    }

    @Test
    void aCompleteSalvageOnTopOfARestoreLiftsItsCutsAndPassesOnItsIds() throws Exception {
        var expired = TestCluster.oneEvent();
        try (TestCluster old = new TestCluster("before-backup-and-salvage", 1)) {
            fill(old, "s", 2, 10);
            old.client.retention("brief").limit(1_000, 0).join();
            old.cli("backup create " + dir).succeeded();
            List.of("s", "newer").forEach(name -> fill(old, name, 3, 10));
            appendAndAwaitExpiry(old, "brief", expired);
            LocalProcess node = old.local.process("node-1");
            node.stop();
            Cli.run("backup salvage " + salvaged + " " + node.dataDir()).succeeded();
        }
        try (TestCluster fresh = new TestCluster("after-backup-and-salvage", 1)) {
            fresh.cli("backup restore " + dir).succeeded();
            fresh.cli("backup restore " + salvaged).succeeded();

            SoftAssertions softly = new SoftAssertions();
            softly.assertThat(resume(fresh, "3")).startsWith("id: 4");
            softly.assertThat(
                            fresh.blocking.describe("newer").record().recovery().awaitsReset())
                    .isFalse();
            softly.assertThat(endAfterRetry(fresh, "brief", expired)).isEqualTo(1);
            softly.assertAll();
        }
    }

    @Test
    void aRetryBringsNothingBackThoughTheRestoredStreamIsRecoveredByForce() throws Exception {
        var deleted = TestCluster.oneEvent();
        try (TestCluster old = new TestCluster("before-restore-recovery-and-retry", 1)) {
            old.blocking.append("s", deleted);
            fill(old, "s", 1, 10);
            old.client.retention("s").truncateBefore(1).join();
            old.cli("backup create " + dir).succeeded();
        }
        try (TestCluster fresh = new TestCluster("restore-recovery-and-retry", 2)) {
            fresh.cli("backup restore " + dir).succeeded();
            recoverOnTheFirstNode(fresh);

            assertThat(endAfterRetry(fresh, "s", deleted)).isEqualTo(2);
        }
    }

    /** The old node's clock is slow, so that only the end of the four minutes is left to wait. */
    @Test
    void aRestoreOntoARecoveredStreamEndsOnlyOnceItsGoneEventsCannotBeRetried() throws Exception {
        try (TestCluster old = new TestCluster("before-recovered-standby", 1);
                TestCluster standby = new TestCluster("recovered-standby", 2)) {
            LocalProcess node = old.local.process("node-1");
            old.local.faults().setClockOffset(node, 15_000 - Limits.ID_MEMORY_MILLIS);
            Thread.sleep(1_000);
            fill(old, "s", 2, 10);
            long storedMillis = old.blocking.read("s", 0, 1).getFirst().timeMillis();
            old.client.retention("s").truncateBefore(1).join();
            old.cli("backup create " + dir).succeeded();
            standby.cli("backup restore " + dir).succeeded();
            recoverOnTheFirstNode(standby);
            node.stop();
            Cli.run("backup salvage " + salvaged + " " + node.dataDir()).succeeded();

            standby.cli("backup restore " + salvaged).succeeded();

            assertThat(System.currentTimeMillis() - storedMillis).isGreaterThanOrEqualTo(Limits.ID_MEMORY_MILLIS);
        }
    }

    @Test
    void aStreamThatTheLastGenerationCouldNotReadHoldsOnlyTrueRetries() throws Exception {
        var deleted = TestCluster.oneEvent();
        try (TestCluster cluster = new TestCluster("unread-before-restore", 2)) {
            cluster.blocking.append("s", deleted);
            cluster.wave("", 1, "node-2");
            cluster.client.retention("s").truncateBefore(1).join();
            cluster.cli("backup create " + dir).succeeded();
            cluster.local.process("node-2").stop();
            cluster.cli("node retire node-2 --force --accept-data-loss").succeeded();
            assertThat(cluster.cli("backup create " + dir).exitCode()).isEqualTo(1);
            assertThat(cluster.cli("backup restore " + dir + " --prefix s --as new")
                            .exitCode())
                    .isEqualTo(1);

            assertThat(endAfterRetry(cluster, "new", deleted)).isEqualTo(1);
            assertThat(cluster.blocking.append("new", TestCluster.oneEvent()))
                    .isEqualTo(new AppendResult.Appended(1, 2));
        }
    }

    @Test
    void aSalvageGetsCutsInASecondClusterSinceTheFirstMayHaveGoneOn() throws Exception {
        try (TestCluster old = new TestCluster("before-two-restores", 1)) {
            fill(old, "s", 1, 10);
            LocalProcess node = old.local.process("node-1");
            node.stop();
            Cli.run("backup salvage " + salvaged + " " + node.dataDir()).succeeded();
        }
        for (String answer : List.of("id: 2", "410")) {
            try (TestCluster fresh = new TestCluster("one-of-two-restores", 1)) {
                fresh.cli("backup restore " + salvaged).succeeded();
                fresh.cli("backup restore " + salvaged).succeeded();
                fill(fresh, "s", 2, 10);

                assertThat(resume(fresh, "1")).isEqualTo(answer);
            }
        }
        Cli.run("backup verify " + salvaged).succeeded();
    }

    @Test
    void aStreamThatTheBackupLacksGetsACutThoughItIsFilledWhileTheRestoreRuns() throws Exception {
        try (TestCluster old = new TestCluster("before-early-writer", 1)) {
            fill(old, "saved", 40, 100_000);
            old.cli("backup create " + dir).succeeded();
        }
        try (TestCluster fresh = new TestCluster("after-early-writer", 1)) {
            fresh.blocking.subscribe("s", 0).close();
            var restore = CompletableFuture.supplyAsync(() -> fresh.cli("backup restore " + dir + " --cap 0.5"));
            TestCluster.eventually(
                    "the restore is under way",
                    () -> fresh.client.retention("saved").get().join().nextPosition() > 0);
            fill(fresh, "s", 3, 10);
            restore.join().succeeded();

            assertThat(resume(fresh, "1")).isEqualTo("410");
        }
    }

    @Test
    void aRetryBringsNothingBackAfterASalvageOrUnderANewName() throws Exception {
        var deleted = TestCluster.oneEvent();
        try (TestCluster old = new TestCluster("before-retry", 1)) {
            old.blocking.append("s", deleted);
            old.client.retention("s").delete().join();
            old.local.process("node-1").stop();
            Cli.run("backup salvage " + salvaged + " "
                            + old.local.process("node-1").dataDir())
                    .succeeded();
        }
        try (TestCluster fresh = new TestCluster("after-retry", 1);
                StreamliftClient hasty = StreamliftClient.connect(
                        ClientOptions.of(fresh.local.addresses()).withDeadline(Duration.ofSeconds(3)))) {
            for (String name : List.of("s", "renamed")) {
                fresh.cli("backup restore " + salvaged + " --prefix s --as " + name)
                        .succeeded();

                assertThat(fresh.blocking.append(name, TestCluster.oneEvent()))
                        .isEqualTo(new AppendResult.Appended(1, 2));
                assertThat(hasty.append(name, deleted).join()).isNotInstanceOf(AppendResult.Appended.class);
            }
            assertThat(resume(fresh, "0")).isEqualTo("id: 1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredStreamCanBeRecoveredByForce(boolean fromDirectory) throws Exception {
        try (TestCluster old = new TestCluster("before-restore-and-recovery", 1)) {
            List.of("s", "tailed").forEach(name -> fill(old, name, 2, 10));
            old.client.retention("s").truncateBefore(1).join();
            old.cli("backup create " + dir).succeeded();
        }
        try (TestCluster fresh = new TestCluster("restored-and-recovered", fromDirectory ? 3 : 2)) {
            fresh.blocking.subscribe("tailed", 0).close();
            fresh.cli("backup restore " + dir).succeeded();
            List<String> names = List.of("s", "tailed", "new");
            names.forEach(name -> fill(fresh, name, 2, 10));
            if (fromDirectory) {
                fresh.wave("", 1, "node-2");
            } else {
                fresh.wave("", 2);
            }
            var before = names.stream().map(name -> eventsOf(fresh, name)).toList();
            LocalProcess lost = fresh.local.process("node-2");
            lost.stop();
            fresh.cli("node retire node-2 --force --accept-data-loss").succeeded();

            fresh.cli("stream recover --all --accept-data-loss"
                            + (fromDirectory ? " --from-dir " + lost.dataDir().resolve("node") : ""))
                    .succeeded();

            assertThat(names.stream().map(name -> eventsOf(fresh, name))).isEqualTo(before);
            assertThat(resume(fresh, "1")).isEqualTo("id: 2@" + recoveryEpoch(fresh));
            assertThat(resume(fresh, "2")).isEqualTo("410");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-48, 48})
    void eventsKeepTheirAgesThoughTheFirstWasStampedSoManyHoursOff(int hours) throws Exception {
        try (TestCluster old = new TestCluster("wrong-clock-before-restore", 1)) {
            LocalProcess node = old.local.process("node-1");
            old.local.faults().setClockOffset(node, Duration.ofHours(hours).toMillis());
            Thread.sleep(1_000);
            fill(old, "s", 1, 10);
            old.local.faults().setClockOffset(node, 0);
            Thread.sleep(1_000);
            fill(old, "s", 2, 10);
            Thread.sleep(OLD_MILLIS + 3_000);
            old.cli("backup create " + dir.resolve("live")).succeeded();
            node.stop();
            Cli.run("backup salvage " + dir.resolve("salvaged") + " " + node.dataDir())
                    .succeeded();
        }
        try (TestCluster fresh = new TestCluster("wrong-clock-after-restore", 1)) {
            for (String name : List.of("live", "salvaged")) {
                fresh.cli("backup restore " + dir.resolve(name) + " --prefix s --as " + name)
                        .succeeded();
                var retention = fresh.client.retention(name);

                assertThat(retention.limit(3_600_000, 0).join().firstPosition())
                        .as(name)
                        .isZero();
                assertThat(retention.limit(OLD_MILLIS, 0).join().firstPosition())
                        .as(name)
                        .isEqualTo(3);
            }
        }
    }

    private static void recoverOnTheFirstNode(TestCluster cluster) throws Exception {
        cluster.wave("", 2);
        cluster.local.process("node-2").stop();
        cluster.cli("node retire node-2 --force --accept-data-loss").succeeded();
        cluster.cli("stream recover s --accept-data-loss").succeeded();
    }

    private static void appendAndAwaitExpiry(TestCluster cluster, String name, List<Event> events) throws Exception {
        cluster.blocking.append(name, events);
        TestCluster.eventually(
                "the event expires",
                () -> cluster.client.retention(name).get().join().firstPosition() == 1);
    }

    private static long endAfterRetry(TestCluster cluster, String name, List<Event> events) {
        try (StreamliftClient hasty = StreamliftClient.connect(
                ClientOptions.of(cluster.local.addresses()).withDeadline(Duration.ofSeconds(3)))) {
            hasty.append(name, events).join();
        }
        return cluster.client.retention(name).get().join().nextPosition();
    }

    private static int recoveryEpoch(TestCluster cluster) {
        return cluster.blocking.describe("s").record().recovery().epoch();
    }
}
