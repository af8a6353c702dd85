package io.streamlift.system;

import static io.streamlift.system.KilledRestoreTest.appendInHaste;
import static io.streamlift.system.KilledRestoreTest.endOf;
import static io.streamlift.system.KilledRestoreTest.killRestore;
import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.StreamMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Takes a stream in each {@link StreamMode} through each path that copies, recovers or opens streams. */
class StreamModesTest {
    private static final String STREAM = "s";
    private static final String UNFINISHED = "its restore has not finished";
    private static final int EVENTS = 60;

    enum Mode {
        OPEN,
        AWAITING_RESET,
        RESTORING,
        STANDBY;

        static Mode of(TestCluster cluster) {
            return switch (cluster.blocking.describe(STREAM).record().recovery().modeAt(endOf(cluster, STREAM))) {
                case StreamMode.Open _ -> OPEN;
                case StreamMode.AwaitingReset _ -> AWAITING_RESET;
                case StreamMode.Restoring _ -> RESTORING;
                case StreamMode.Standby _ -> STANDBY;
            };
        }
    }

    @TempDir
    Path dir;

    @ParameterizedTest
    @EnumSource
    void onlyAHalfRestoredStreamIsNamedByABackupAnExportOrASalvageAndItsCopiesStayShut(Mode mode) throws Exception {
        try (TestCluster cluster = clusterWith(mode)) {
            judge(mode, cluster.cli("export " + dir.resolve("export")));
            judge(mode, cluster.cli("backup create " + dir.resolve("backup")));
            judge(mode, Cli.run("backup verify " + dir.resolve("backup")));
            LocalProcess node = cluster.local.nodes().getFirst();
            node.stop();
            judge(mode, Cli.run("backup salvage " + dir.resolve("salvage") + " " + node.dataDir()));
        }

        for (String copy : new String[] {"backup", "salvage"}) {
            try (TestCluster fresh = new TestCluster("modes-" + copy, 1)) {
                judge(mode, fresh.cli("backup restore " + dir.resolve(copy)));
                if (mode == Mode.RESTORING) {
                    assertShut(fresh);
                    fresh.cli("backup restore " + dir.resolve("whole")).succeeded();
                }
                assertWholeAndOpen(fresh);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRecoveryKeepsAStreamShutUntilItsRestoreEndsOrItsStandbyIsPromoted(Mode mode) throws Exception {
        try (TestCluster cluster = clusterWith(mode)) {
            recoverAll(cluster);

            assertThat(Mode.of(cluster)).isEqualTo(mode == Mode.OPEN ? Mode.AWAITING_RESET : mode);
            if (mode == Mode.RESTORING) {
                assertShut(cluster);
                cluster.cli("backup restore " + dir.resolve("whole")).succeeded();
            } else if (mode == Mode.STANDBY) {
                assertShut(cluster);
                assertThat(appendInHaste(cluster, "new")).isNotInstanceOf(AppendResult.Appended.class);
                cluster.cli("mirror promote").succeeded();
            }
            assertWholeAndOpen(cluster);
        }
    }

    /** The standby of a standby is among these. */
    @ParameterizedTest
    @EnumSource
    void aMirrorCallsAStandbyCurrentOnlyOnceItsSourcesStreamIsWhole(Mode mode) throws Exception {
        try (TestCluster source = clusterWith(mode);
                TestCluster standby = new TestCluster("modes-standby", 1)) {
            Process mirror = startMirror(source, standby);
            try {
                if (mode == Mode.RESTORING) {
                    eventually(
                            "the stream is named",
                            () -> standby.cli("mirror status").out().contains(UNFINISHED));
                    assertThat(standby.cli("mirror status").exitCode()).isNotZero();
                    source.cli("backup restore " + dir.resolve("whole")).succeeded();
                }
                awaitCurrent(standby);
            } finally {
                mirror.destroyForcibly().waitFor();
            }

            assertShut(standby);
            standby.cli("mirror promote").succeeded();
            assertWholeAndOpen(standby);
        }
    }

    @Test
    void aStreamThatWasRecoveredEmptyTakesNoAppendWhileItsOwnBackupFillsIt() throws Exception {
        try (TestCluster cluster = clusterWith(Mode.OPEN)) {
            cluster.cli("backup create " + dir.resolve("own")).succeeded();
            loseDisk(cluster);
            cluster.cli("stream recover s --empty-on node-1 --accept-data-loss").succeeded();

            killRestore(cluster, dir.resolve("own").toString(), STREAM, 0);

            assertShut(cluster);
            cluster.cli("backup restore " + dir.resolve("own")).succeeded();
            assertWholeAndOpen(cluster);
        }
    }

    @Test
    void aStandbyTakesNothingFromARestore() throws Exception {
        try (TestCluster standby = clusterWith(Mode.STANDBY)) {
            standby.cli("backup restore " + dir.resolve("whole")).failedSaying("is a mirror's standby");

            assertThat(standby.client.admin().retentionDefaults().list().join()).isEmpty();
        }
    }

    /** It also leaves a backup of the whole stream. */
    private TestCluster clusterWith(Mode mode) throws Exception {
        TestCluster cluster = new TestCluster("modes", 1);
        try (TestCluster old = new TestCluster("modes-old", 1)) {
            fill(old, STREAM, EVENTS, 100_000);
            old.client.admin().retentionDefaults().set("limited/", 0, 7).join();
            Path whole = dir.resolve("whole");
            old.cli("backup create " + whole).succeeded();
            switch (mode) {
                case OPEN -> fill(cluster, STREAM, EVENTS, 100_000);
                case AWAITING_RESET -> cluster.cli("backup restore " + whole).succeeded();
                case RESTORING -> killRestore(cluster, whole.toString(), STREAM, 0);
                case STANDBY -> mirror(old, cluster);
            }
            assertThat(Mode.of(cluster)).isEqualTo(mode);
            return cluster;
        } catch (Exception | AssertionError e) {
            cluster.close();
            throw e;
        }
    }

    private static void mirror(TestCluster source, TestCluster standby) throws Exception {
        Process mirror = startMirror(source, standby);
        try {
            awaitCurrent(standby);
        } finally {
            mirror.destroyForcibly().waitFor();
        }
    }

    private static Process startMirror(TestCluster source, TestCluster standby) throws IOException {
        source.cli("feed enable --partitions 1").succeeded();
        String line = "mirror run --from-dir " + source.local.dir() + " --to-dir " + standby.local.dir();
        return Cli.java("io.streamlift.cli.Main", line.split(" ", -1))
                .inheritIO()
                .start();
    }

    private static void awaitCurrent(TestCluster standby) throws InterruptedException {
        eventually(
                "the standby is current",
                () -> standby.cli("mirror status").exitCode() == 0 && endOf(standby, STREAM) == EVENTS);
    }

    private static void recoverAll(TestCluster cluster) throws Exception {
        Path setAside = loseDisk(cluster);
        cluster.cli("stream recover --all --accept-data-loss --allow-empty --on-count show --on-age show --from-dir "
                        + setAside)
                .succeeded();
    }

    /** Gives the directory that the node has set aside. */
    private static Path loseDisk(TestCluster cluster) throws IOException, InterruptedException {
        LocalProcess node = cluster.local.nodes().getFirst();
        node.stop();
        Files.writeString(node.dataDir().resolve("node/identity"), "rot");
        node.start();
        eventually("the stream is lost", () -> cluster.status().lost() > 0);
        return node.dataDir().resolve("set-aside-1");
    }

    private static void judge(Mode mode, Cli command) {
        if (mode == Mode.RESTORING) {
            command.failedSaying(UNFINISHED);
        } else {
            command.succeeded();
        }
    }

    private static void assertShut(TestCluster cluster) {
        assertThat(appendInHaste(cluster, STREAM)).isNotInstanceOf(AppendResult.Appended.class);
    }

    private static void assertWholeAndOpen(TestCluster cluster) {
        assertThat(cluster.blocking.append(STREAM, TestCluster.oneEvent()))
                .isEqualTo(new AppendResult.Appended(EVENTS, EVENTS + 1));
    }
}
