package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy from after a node's last heartbeat is no older than anything that the registry has seen, and may still lack events. */
class LateCopyRecoveryTest {
    private static final List<String> STREAMS = List.of("written", "empty");

    @TempDir
    Path copies;

    @Test
    void aReplicatedStreamIsNotSaidToBeWholeOrNeverWritten() throws Exception {
        try (TestCluster cluster = new TestCluster("late-copy-replicated", 3)) {
            String options = loseTheLastAppends(cluster, "node-1", "node-2");

            assertThat(cluster.json("stream recover written" + options)
                            .get("note")
                            .asString())
                    .contains("from position 1 on are given up");
            cluster.cli("stream recover empty" + options).failedSaying("--allow-empty");
        }
    }

    /** On a slow machine the witnesses may already have swapped both events for a position, or just the first. */
    @Test
    void atFactorOneTheWitnessesMakeItWholeOrShowThatItIsOld() throws Exception {
        try (TestCluster cluster = new TestCluster("late-copy-alone", 3)) {
            String options = loseTheLastAppends(cluster, "node-1");

            String note =
                    cluster.json("stream recover written" + options).get("note").asString();
            if (note.contains("given up")) {
                assertThat(note)
                        .contains(
                                "is older than",
                                "from position " + cluster.readAll("written").size() + " on");
            } else {
                assertThat(cluster.readAll("written")).hasSize(2);
            }
            Cli recovery = cluster.cli("stream recover empty" + options);
            if (recovery.exitCode() == 0) {
                assertThat(cluster.readAll("empty")).hasSize(1);
            } else {
                recovery.failedSaying("--allow-empty");
                assertThat(note)
                        .as("the witnesses cannot have had all that was lost")
                        .contains("given up");
            }
        }
    }

    /** Returns the options for a recovery from a copy of the first member that lacks one event of each stream. */
    private String loseTheLastAppends(TestCluster cluster, String... quorum) throws InterruptedException {
        List<LocalProcess> members =
                Stream.of(quorum).map(cluster.local::process).toList();
        cluster.appendToEach(List.of("written"));
        cluster.blocking.subscribe("empty", 0).close();
        cluster.wave("", quorum.length, quorum);
        eventually(
                "the old copies are dropped",
                () -> cluster.status().nodes().stream().allMatch(node -> node.toDrop() == 0));
        STREAMS.forEach(stream ->
                cluster.client.retention(stream).get().exceptionally(_ -> null).join());
        members.forEach(cluster.local.faults()::cutFromRegistry);
        Thread.sleep(1_000);
        Path copy = copies.resolve("copy");
        members.getFirst().pause();
        members.getFirst().copyDataTo(copy);
        members.getFirst().resume();
        ProcessHandle first =
                ProcessHandle.of(members.getFirst().pid().orElseThrow()).orElseThrow();
        cluster.appendToEach(STREAMS);
        first.destroyForcibly();
        cluster.local.kill(members);
        members.forEach(member -> cluster.cli("node retire " + member.name() + " --force --accept-data-loss")
                .succeeded());
        return " --accept-data-loss --from-dir " + copy.resolve("node");
    }
}
