package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static io.streamlift.system.TestCluster.names;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An append at factor 1 takes one round, so the witnesses hold events that the owner's disk may lack. */
class HandBackTest {
    private static final int ATTEMPTS = 5;

    @Test
    void anOwnerThatIsKilledUnderLoadKeepsItsDiskAndEveryEvent() throws Exception {
        List<String> streams = names("one/", 12);
        try (TestCluster cluster = new TestCluster("hand-back-load", 4);
                Load load = new Load(cluster, streams)) {
            LocalProcess owner = cluster.homeOf(streams.getFirst());
            for (List<LocalProcess> victims : List.of(List.of(owner), cluster.local.nodes(), List.of(owner))) {
                load.awaitProgress();
                cluster.local.kill(victims);
                victims.forEach(LocalProcess::clearSharedMemory);
                cluster.local.start(victims);
            }

            load.awaitProgress();
            load.stopAndVerify();
            assertThat(cluster.status().nodes()).as("no disk was set aside").hasSize(4);
        }
    }

    /**
     * Witnesses swap the event for a position after half a second, and the copy is then simply old. That is right too, and may happen on a
     * busy machine, but it shows no hand-back.
     */
    @Test
    void aCopyThatLacksOnlyTheLastAppendIsMadeWhole(@TempDir Path copies) throws Exception {
        boolean madeWhole = false;
        for (int attempt = 1; attempt <= ATTEMPTS && !madeWhole; attempt++) {
            madeWhole = putBackACopy("hand-back-" + attempt, copies.resolve("copy-" + attempt), true);
        }
        assertThat(madeWhole).isTrue();
    }

    @Test
    void afterACleanStopThatCopyIsOldAndTheTrueDiskHasBothEvents(@TempDir Path copies) throws Exception {
        assertThat(putBackACopy("hand-back-old", copies.resolve("copy"), false)).isFalse();
    }

    /** Says whether the copy was made whole. Otherwise it was recognised as old. */
    private static boolean putBackACopy(String label, Path copy, boolean crashes) throws Exception {
        List<String> stream = List.of("one");
        try (TestCluster cluster = new TestCluster(label, 4)) {
            cluster.appendToEach(stream);
            LocalProcess owner = cluster.homeOf("one");
            owner.pause();
            owner.copyDataTo(copy);
            owner.resume();
            ProcessHandle process = ProcessHandle.of(owner.pid().orElseThrow()).orElseThrow();
            cluster.appendToEach(stream);
            if (crashes) {
                // With no delay, since its next heartbeat would show the registry that the copy is old.
                process.destroyForcibly();
                owner.kill();
            } else {
                owner.stop();
            }
            Path trueDisk = Path.of(copy + "-true");
            owner.copyDataTo(trueDisk);
            owner.clearSharedMemory();
            owner.restoreDataFrom(copy);

            owner.launchKeepingOldDisk();
            eventually("the node is verified, or exits", () -> !owner.isRunning() || isVerified(cluster, owner));

            boolean madeWhole = owner.isRunning();
            if (!madeWhole) {
                assertThat(owner.log()).content().contains("is old");
                cluster.expectHalt(owner, "this is not the data directory");
                if (crashes) {
                    // Five attempts with a recovery each could outlast a test's time limit on a slow machine.
                    return false;
                }
                owner.start();
                eventually("the stream is lost", () -> cluster.status().lost() == 1);
                cluster.cli("stream recover one --accept-data-loss --from-dir " + trueDisk.resolve("node"))
                        .succeeded();
            }
            assertThat(cluster.readAll("one")).hasSize(2);
            return madeWhole;
        }
    }

    private static boolean isVerified(TestCluster cluster, LocalProcess owner) {
        return owner.isServing() && cluster.status().nodes().stream().noneMatch(node -> node.lacksWitnesses());
    }
}
