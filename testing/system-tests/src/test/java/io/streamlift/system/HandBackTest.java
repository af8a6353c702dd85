package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static io.streamlift.system.TestCluster.names;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An append at factor 1 takes one round, so the witnesses hold events that the owner's disk may lack. */
class HandBackTest {
    private static final double HUNG_MIB_PER_SECOND = 1e-6;

    /** A hundred times what it usually takes. */
    private static final Duration FAULT_TAKES_HOLD = Duration.ofSeconds(2);

    private static final String EARLIER = "an-earlier-event";
    private static final String LAST = "the-last-event";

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

    /** The owner's write never ends, so it can tell neither its witnesses nor the registry a later position. */
    @Test
    void anEventThatReachedOnlyTheWitnessesIsHandedBack() throws Exception {
        try (TestCluster cluster = new TestCluster("hand-back", 4)) {
            cluster.appendToEach(List.of("one"));
            LocalProcess owner = cluster.homeOf("one");
            eventually("its witnesses are given its events", () -> {
                var _ = cluster.client
                        .append("one", List.of(Events.json(EARLIER, "{}")))
                        .join();
                return countHolders(cluster, EARLIER) >= 3;
            });
            cluster.local.faults().slowDisk(owner, HUNG_MIB_PER_SECOND);
            Thread.sleep(FAULT_TAKES_HOLD);
            try (StreamliftClient writer = cluster.connect()) {
                var _ = writer.append("one", List.of(Events.json(LAST, "{}")));
                eventually("two witnesses hold the event", () -> countHolders(cluster, LAST) >= 2);
            }
            owner.kill();
            owner.clearSharedMemory();
            assertThat(holds(owner, LAST)).as("the owner's disk has the event").isFalse();
            cluster.local.faults().heal(owner);

            owner.launchKeepingOldDisk();
            eventually("the node is verified", () -> isVerified(cluster, owner));

            assertThat(cluster.readAll("one").getLast().event().type()).isEqualTo(LAST);
        }
    }

    /** It is made whole if the crash comes before the owner's next heartbeat, and is otherwise old. */
    @Test
    void aCopyThatLacksOnlyTheLastAppendNeverServesWithoutIt(@TempDir Path copies) throws Exception {
        var _ = putBackACopy("hand-back-copy", copies.resolve("copy"), true);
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
                owner.start();
                eventually("the stream is lost", () -> cluster.status().lost() == 1);
                cluster.cli("stream recover one --accept-data-loss --from-dir " + trueDisk.resolve("node"))
                        .succeeded();
            }
            assertThat(cluster.readAll("one")).hasSize(2);
            return madeWhole;
        }
    }

    private static long countHolders(TestCluster cluster, String text) {
        return cluster.local.nodes().stream().filter(node -> holds(node, text)).count();
    }

    /** Whether the text is in the node's journal. */
    private static boolean holds(LocalProcess node, String text) {
        try (var segments = Files.newDirectoryStream(node.dataDir().resolve("node"), "journal-[0-9]*")) {
            for (Path segment : segments) {
                if (Files.readString(segment, StandardCharsets.ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isVerified(TestCluster cluster, LocalProcess owner) {
        return owner.isServing() && cluster.status().nodes().stream().noneMatch(node -> node.lacksWitnesses());
    }
}
