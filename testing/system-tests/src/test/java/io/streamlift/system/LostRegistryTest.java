package io.streamlift.system;

import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.StreamContents.under;
import static io.streamlift.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostRegistryTest {
    @TempDir
    Path dir;

    @Test
    void theNodesDirectoriesGiveBackEveryEventAndDeletion() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry", 4)) {
            List<LocalProcess> nodes = old.local.nodes();
            old.appendToEach(TestCluster.names("many/", 1_500));
            for (String stream :
                    List.of("three/grown", "three/truncated", "three/gone", "moved/truncated", "moved/gone")) {
                fill(old, stream, 30, 50_000);
            }
            old.wave("many/", 4);
            old.wave("three/", 3, "node-1", "node-2", "node-3");
            old.wave("moved/", 1, "node-3");
            old.wave("moved/", 1, "node-4");
            salvage(nodes).failedSaying("still runs");

            // Node 1 misses all that follows, and node 3 keeps the copies that have left it.
            nodes.getFirst().stop();
            fill(old, "three/grown", 5, 50);
            for (String prefix : List.of("three/", "moved/")) {
                old.client
                        .retention(prefix + "truncated")
                        .truncateAndLimit(4, 3_600_000, 100)
                        .join();
                old.client.retention(prefix + "gone").deleteForGood().join();
            }
            old.appendToEach(TestCluster.names("many/", 100));
            old.cli("wave start --prefix moved/truncated --factor 2 --onto node-2,node-4 --cap 0.01")
                    .succeeded();
            eventually(
                    "a move has begun",
                    () -> !old.blocking.describe("moved/truncated").next().isEmpty());
            List<String> prefixes = List.of("many/", "three/", "moved/");
            List<Map<String, List<String>>> before =
                    prefixes.stream().map(prefix -> under(old, prefix)).toList();
            old.local.kill(old.local.processes());
            old.local.registry().forEach(LocalProcess::wipe);

            try (TestCluster fresh = new TestCluster("after-lost-registry", 4)) {
                Runbook.run(
                        command -> command.contains("salvaged"),
                        Map.of(
                                "/backups",
                                dir.toString(),
                                "/mnt",
                                old.local.dir().toString(),
                                "$NEW",
                                fresh.local.addresses().getFirst() + " --timeout 90"));

                assertThat(prefixes.stream().map(prefix -> under(fresh, prefix)))
                        .isEqualTo(before);
                for (String gone : List.of("three/gone", "moved/gone")) {
                    assertThat(fresh.blocking.append(gone, TestCluster.oneEvent()))
                            .isInstanceOf(AppendResult.Deleted.class);
                }
            }

            Cli withoutOne = salvage(nodes.subList(0, 3));
            withoutOne.failedSaying("no directory is known to be its own");
            assertThat(withoutOne.err())
                    .contains("moved/truncated: the directories of most")
                    .doesNotContain("three/", "many/");
            salvage(List.of(nodes.get(0), nodes.get(3))).failedSaying("three/grown: the directories of most");
        }
    }

    @Test
    void nodesThatNoWitnessKnowsAreMissedAndADamagedIdentityStopsNothing() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-factor-two", 2)) {
            List<LocalProcess> nodes = old.local.nodes();
            old.cli("settings --default-factor 2").succeeded();
            fill(old, "s", 3, 50);
            old.local.kill(old.local.processes());

            salvage(nodes.subList(0, 1)).failedSaying("the node with id");
            verify().failedSaying("the node with id");

            java.nio.file.Files.writeString(nodes.getFirst().dataDir().resolve("node/identity"), "rot");
            assertThat(salvage(nodes).out()).contains("3 events");
        }
    }

    @Test
    void anOldOrDamagedDirectoryIsNamedAndGivesWhatItHas() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-old", 3)) {
            old.appendToEach(List.of("s"));
            LocalProcess home = old.homeOf("s");
            home.stop();
            home.copyDataTo(dir.resolve("copy"));
            home.start();
            for (String word : List.of("one", "two", "secondsecond", "four", "five")) {
                assertThat(old.blocking.append("s", List.of(Events.json(word, "1"))))
                        .isInstanceOf(AppendResult.Appended.class);
            }
            old.local.kill(old.local.processes());
            salvage(old.local.nodes()).succeeded();

            assertThat(SalvageTest.replaceInFiles(home.dataDir(), "secondsecond", "rottenrotten", "journal"))
                    .isPositive();
            // On a slow machine the events have been sealed too.
            assertThat(salvage(old.local.nodes()).out()).containsPattern("[3-6] events");

            home.restoreDataFrom(dir.resolve("copy"));
            salvage(old.local.nodes()).failedSaying("it is an old copy");
            verify().failedSaying("s: the backup lacks");
        }
    }

    @Test
    void aCopyFromBeforeADeletionIsNamed() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-deletion", 3)) {
            old.appendToEach(List.of("s"));
            LocalProcess home = old.homeOf("s");
            home.pause();
            home.copyDataTo(dir.resolve("copy"));
            home.resume();
            old.client.retention("s").truncateBefore(1).join();
            old.local.nodes().forEach(LocalProcess::stop);
            salvage(old.local.nodes()).succeeded();

            home.restoreDataFrom(dir.resolve("copy"));

            salvage(old.local.nodes()).failedSaying("it is an old copy");
        }
    }

    @Test
    void soIsAnOldCopyOfANodeThatHadNoWitnesses() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-unwitnessed", 3)) {
            old.cli("settings --default-factor 3").succeeded();
            old.appendToEach(List.of("s"));
            LocalProcess home = old.homeOf("s");
            home.pause();
            home.copyDataTo(dir.resolve("copy"));
            home.resume();
            old.appendToEach(List.of("s"));
            old.appendToEach(List.of("s"));
            home.stop();
            old.local.nodes().forEach(LocalProcess::stop);

            home.restoreDataFrom(dir.resolve("copy"));

            salvage(old.local.nodes()).failedSaying("it is an old copy");
        }
    }

    @Test
    void theNewestNodeIsAskedForThoughNoOtherSharesAStreamWithIt() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-newest", 1)) {
            old.appendToEach(List.of("s"));
            old.local.addNodes(1);
            old.wave("s", 1, "node-2");
            eventually(
                    "the old copy is dropped",
                    () -> old.status().nodes().stream().allMatch(node -> node.toDrop() == 0));
            old.local.nodes().forEach(LocalProcess::stop);

            salvage(List.of(old.local.process("node-1"))).failedSaying("the node with id 2");
        }
    }

    @Test
    void aDiskThatWasReplacedIsNotMissed() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-replaced", 3)) {
            old.cli("settings --default-factor 3").succeeded();
            fill(old, "s", 3, 50);
            LocalProcess replaced = old.local.nodes().getLast();
            replaced.kill();
            replaced.wipe();
            replaced.start();
            awaitNoteOfVacancy(old.local.nodes());
            old.local.kill(old.local.processes());

            salvage(old.local.nodes()).succeeded();
        }
    }

    @Test
    void aNodeThatLeadsNothingIsNotMissed() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-followers", 3)) {
            fill(old, "only", 3, 50);
            for (LocalProcess node : old.local.nodes()) {
                old.wave("only", 1, node.name());
                fill(old, "only", 3, 50);
            }
            old.local.kill(old.local.processes());

            salvage(old.local.nodes()).succeeded();
        }
    }

    @Test
    void aRetiredNodeIsMissedOnlyIfStreamsWereLostWithIt() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-retired", 5)) {
            List<LocalProcess> nodes = old.local.nodes();
            old.appendToEach(TestCluster.names("many/", 200));
            old.cli("node drain node-5 --watch").succeeded();
            nodes.get(4).stop();
            old.cli("node retire node-5").succeeded();
            awaitNoteOfVacancy(nodes.subList(0, 4));
            int lost = old.status().nodes().stream()
                    .map(ClusterStatus.NodeStatus::info)
                    .filter(node -> node.name().equals("node-4"))
                    .findAny()
                    .orElseThrow()
                    .id();
            nodes.get(3).stop();
            old.cli("node retire node-4 --force --accept-data-loss").succeeded();
            // What they noted must outlast a start, which also shows them the second retirement.
            for (LocalProcess node : nodes.subList(0, 3)) {
                node.stop();
                node.start();
            }
            old.local.kill(old.local.processes());

            salvage(nodes.subList(0, 4)).succeeded();
            Cli withoutTheLost = salvage(nodes.subList(0, 3));
            withoutTheLost.failedSaying("the node with id " + lost + ":");
            assertThat(withoutTheLost.err()).containsOnlyOnce("the node with id");
        }
    }

    @Test
    void aRetirementIsKnownAsSoonAsItIsAnswered() throws Exception {
        try (TestCluster old = new TestCluster("lost-registry-just-retired", 4)) {
            List<LocalProcess> nodes = old.local.nodes();
            old.appendToEach(TestCluster.names("many/", 200));
            old.cli("node drain node-4 --watch").succeeded();
            nodes.get(3).stop();

            old.client
                    .admin()
                    .send(new AdminRequest.Retire("node-4", false, false), RegistryReply.Done.class)
                    .join();
            old.local.kill(old.local.processes());

            salvage(nodes.subList(0, 3)).succeeded();
        }
    }

    /** The release's node 4 had been retired, and its directories do not show that. */
    @Test
    void theFirstReleasesDirectoriesAreNotSaidToShowThatANodeIsMissing() throws Exception {
        Path old = Release.FIRST.unpack("stopped", dir);

        Cli salvage = Cli.run("backup salvage %s %2$s/node-1/data %2$s/node-2/data %2$s/node-3/data %2$s/node-4/data"
                .formatted(dir.resolve("all"), old));

        salvage.failedSaying("release 0.1.0 noted no retirements");
        assertThat(salvage.err()).containsOnlyOnce("the node with id");
    }

    private static void awaitNoteOfVacancy(List<LocalProcess> nodes) throws InterruptedException {
        eventually(
                "a witness knows that nothing was lost",
                () -> nodes.stream()
                        .anyMatch(node -> Files.contentOf(node.log().toFile(), UTF_8)
                                .contains("has been retired, and no stream was lost")));
    }

    private Cli salvage(List<LocalProcess> nodes) {
        return Cli.run("backup salvage " + dir.resolve("partial")
                + nodes.stream().map(node -> " " + node.dataDir()).collect(Collectors.joining()));
    }

    private Cli verify() {
        return Cli.run("backup verify " + dir.resolve("partial"));
    }
}
