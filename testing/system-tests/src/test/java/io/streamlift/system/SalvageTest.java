package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream at factor 1 is lost when its node's disk is set aside. An operator can bring back what that disk holds. */
class SalvageTest {
    @Test
    void streamsComeBackFromAnOldDiskAndFromADamagedOne() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage", 1)) {
            LocalProcess node = cluster.local.process("node-1");
            List<String> streams = new ArrayList<>(TestCluster.names("chat/", 100));
            streams.add("large");
            for (int i = 0; i < 30; i++) {
                cluster.blocking.append("large", List.of(Events.json("big", "\"" + "x".repeat(50_000) + "\"")));
            }
            // A start seals everything, so that the copy has both history and a journal.
            node.stop();
            node.start();
            cluster.appendToEach(streams);
            List<Event> last = TestCluster.oneEvent();
            AppendResult stored = cluster.blocking.append("large", last);
            List<String> before = contents(cluster, streams);
            node.kill();
            Path backup = cluster.local.dir().resolve("backup");
            node.copyDataTo(backup);
            node.start();
            cluster.appendToEach(List.of("chat/0", "newer"));
            node.stop();
            node.restoreDataFrom(backup);
            node.start();
            eventually("all is lost", () -> cluster.status().lost() == 102);

            String fromOld = "stream recover --all --from-dir " + node.dataDir().resolve("set-aside-1");
            cluster.cli(fromOld)
                    .failedSaying("large would, with --accept-data-loss, be recovered on node-1 with 32 events");
            assertThat(cluster.status().lost()).isEqualTo(102);
            cluster.cli(fromOld + " --accept-data-loss").failedSaying("newer stays lost: no copy survives");
            assertThat(contents(cluster, streams)).isEqualTo(before);
            assertThat(cluster.blocking.append("large", last))
                    .as("a retry is still known")
                    .isEqualTo(stored);

            assertThat(cluster.json("stream recover newer --empty-on node-1 --accept-data-loss")
                            .get("end")
                            .asLong())
                    .isZero();
            assertThat(cluster.blocking.append("newer", 0, TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);

            node.kill();
            Files.writeString(node.dataDir().resolve("node/identity"), "rot");
            node.start();
            eventually("all is lost again", () -> cluster.status().lost() == 102);
            cluster.cli("stream recover --all --accept-data-loss --from-dir "
                            + node.dataDir().resolve("set-aside-2"))
                    .succeeded();

            cluster.local.addNodes(1);
            cluster.wave("", 1, "node-2");
            node.kill();
            assertThat(contents(cluster, streams)).isEqualTo(before);
            assertThat(cluster.readAll("newer")).hasSize(1);
        }
    }

    @Test
    void aDirectoryFromBeforeAnEarlierRecoveryIsNotUsedThoughItsCopyIsLonger() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-twice", 1)) {
            LocalProcess node = cluster.local.process("node-1");
            cluster.appendToEach(List.of("s", "s", "s"));
            setAside(cluster, node, 1);
            cluster.cli("stream recover s --empty-on node-1 --accept-data-loss").succeeded();
            cluster.appendToEach(List.of("s"));
            List<String> present = contents(cluster, List.of("s"));
            setAside(cluster, node, 1);

            String fromFirst = "stream recover s --accept-data-loss --from-dir "
                    + node.dataDir().resolve("set-aside-1");
            cluster.cli(fromFirst).failedSaying("a history that an earlier recovery gave up");
            cluster.cli(fromFirst + " --from-dir " + node.dataDir().resolve("set-aside-2"))
                    .succeeded();

            assertThat(contents(cluster, List.of("s"))).hasSize(1).isEqualTo(present);
            assertThat(node.dataDir().resolve("registry-members")).isNotEmptyFile();
        }
    }

    @Test
    void anEventThatMayHaveExpiredIsRecoveredFromACopyWithoutAgesOnlyAsTheOperatorSays() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-age", 1)) {
            LocalProcess node = cluster.local.process("node-1");
            List<String> streams = List.of("shown", "hidden");
            Path file = cluster.local.dir().resolve("old.jsonl");
            Files.write(
                    file,
                    streams.stream()
                            .map(stream ->
                                    "{\"stream\": \"" + stream + "\", \"time\": \"2020-01-01T00:00:00Z\", \"data\": 1}")
                            .toList());
            cluster.cli("import " + file + " --unpaced").succeeded();
            cluster.appendToEach(streams);
            node.kill();
            Path old = cluster.local.dir().resolve("old");
            node.copyDataTo(old);
            Files.writeString(old.resolve("node/identity"), "rot");
            node.start();
            for (String stream : streams) {
                cluster.client.retention(stream).limit(3_600_000, 0).join();
                assertThat(cluster.blocking.read(stream, 0, 10)).hasSize(1);
            }
            setAside(cluster, node, 2);
            String options = " --accept-data-loss --from-dir " + old.resolve("node");

            cluster.cli("stream recover hidden" + options).failedSaying("events 0 to 0 may have expired");
            cluster.cli("stream recover hidden --on-age hide" + options).succeeded();
            cluster.cli("stream recover shown --on-age show" + options).succeeded();

            assertThat(cluster.blocking.read("hidden", 0, 10)).hasSize(1);
            assertThat(cluster.readAll("shown")).hasSize(2);
        }
    }

    /** A slow clock makes the copy count the event as younger than its stamp says, as lost time would. */
    @Test
    void aRecoveryWaitsUntilItsCopyHidesAnEventThatMayHaveExpired() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-expiry", 3)) {
            // Beside such clocks, an import is refused for a stream that already has an age limit.
            cluster.client.retention("s").limit(0, 1_000).join();
            cluster.wave("", 3);
            for (int node = 1; node <= 3; node++) {
                cluster.local.faults().setClockOffset(cluster.local.process("node-" + node), -60_000);
            }
            Thread.sleep(1_000);
            long timeMillis = System.currentTimeMillis() - 3_600_000 - 45_000;
            cluster.client
                    .transfer(StreamName.of("s"))
                    .importEvents(0, EventBlock.timed(TestCluster.oneEvent().getFirst(), timeMillis))
                    .join();
            cluster.client.retention("s").limit(3_600_000, 0).join();
            Thread.sleep(2_000);
            List<String> lost = List.of("node-2", "node-3");
            for (String node : lost) {
                cluster.local.process(node).stop();
            }
            lost.forEach(node -> cluster.cli("node retire " + node + " --force --accept-data-loss")
                    .succeeded());

            cluster.cli("stream recover s --accept-data-loss").succeeded();

            assertThat(cluster.client.retention("s").get().join().firstPosition())
                    .isEqualTo(1);
        }
    }

    @Test
    void streamsThatKeptNoEventCanBeRecoveredAgainFromTheirHeirsDisk() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-empty", 1)) {
            LocalProcess node = cluster.local.process("node-1");
            cluster.appendToEach(List.of("emptied", "emptied", "deleted"));
            cluster.client.retention("emptied").delete().join();
            cluster.client.retention("deleted").deleteForGood().join();

            for (String directory : List.of("set-aside-1", "set-aside-2")) {
                // The node recovers the one that is deleted for good by itself.
                setAside(cluster, node, 1);
                cluster.cli("stream recover --all --accept-data-loss --from-dir "
                                + node.dataDir().resolve(directory))
                        .succeeded();
            }

            assertThat(cluster.blocking.append("emptied", 2, TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);
            assertThat(cluster.blocking.append("deleted", TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Deleted.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyWithAHoleIsRecoveredOnlyInTheWayThatTheOperatorChooses(boolean compressed) throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-damage-" + compressed, 1)) {
            LocalProcess node = cluster.local.process("node-1");
            for (String stream : List.of("events", "positions")) {
                for (String filler : List.of("first ", "second", "third ")) {
                    cluster.blocking.append(stream, List.of(bigEvent(filler, compressed)));
                }
            }
            // A start seals everything.
            node.stop();
            node.start();
            node.stop();
            // A compressed block holds the word once.
            assertThat(replaceInFiles(node.dataDir(), "second", "rotten", "history-"))
                    .as("places damaged")
                    .isEqualTo(2);
            Files.writeString(node.dataDir().resolve("node/identity"), "rot");
            node.start();
            eventually("both are lost", () -> cluster.status().lost() == 2);
            String options = " --accept-data-loss --from-dir " + node.dataDir().resolve("set-aside-1");

            cluster.cli("stream recover events" + options).failedSaying("see --on-damage");
            cluster.cli("stream recover events --on-damage keep_events" + options)
                    .succeeded();
            cluster.cli("stream recover positions --on-damage keep_positions" + options)
                    .succeeded();

            assertThat(cluster.readAll("events")).hasSize(1);
            assertThat(cluster.blocking.read("positions", 0, 10))
                    .map(StoredEvent::position)
                    .containsExactly(2L);
            assertThat(cluster.blocking.append("events", 1, TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);
            assertThat(cluster.blocking.append("positions", 3, TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);
        }
    }

    @Test
    void damageInAJournalIsReportedAndWhatFollowsItIsKept() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-journal", 1)) {
            LocalProcess node = cluster.local.process("node-1");
            cluster.appendToEach(List.of("last", "whole"));
            cluster.blocking.append("last", List.of(Events.json("text", "\"secondsecond\"")));
            cluster.appendToEach(List.of("whole"));
            List<String> whole = contents(cluster, List.of("whole"));
            node.kill();
            Files.writeString(node.dataDir().resolve("node/identity"), "rot");
            assertThat(replaceInFiles(node.dataDir(), "secondsecond", "rottenrotten", ""))
                    .as("places damaged")
                    .isPositive();
            node.start();
            eventually("both are lost", () -> cluster.status().lost() == 2);
            String options = " --accept-data-loss --from-dir " + node.dataDir().resolve("set-aside-1");

            // On a slow machine the event has been sealed too, and is then a hole before a known end.
            cluster.cli("stream recover --all" + options).failedSaying("see --on-damage");
            assertThat(cluster.blocking.append("last", TestCluster.oneEvent())).isInstanceOf(AppendResult.Lost.class);
            cluster.cli("stream recover --all --on-damage keep_events" + options)
                    .succeeded();

            assertThat(contents(cluster, List.of("whole"))).hasSize(2).isEqualTo(whole);
        }
    }

    @Test
    void theDirectoryOfASyncNodeIsNotTakenForAMembersAtFactorTwo() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-sync-node", 4)) {
            List<LocalProcess> dead = beginToGrowFromTwoToThree(cluster);
            cluster.local.kill(dead);
            dead.forEach(node -> cluster.cli("node retire " + node.name() + " --force --accept-data-loss")
                    .succeeded());
            String from = "stream recover s --accept-data-loss --from-dir ";

            Path ofSyncNode = dead.getLast().dataDir().resolve("node");
            cluster.cli(from + ofSyncNode).failedSaying("s stays lost: no copy survives");
            Files.writeString(ofSyncNode.resolve("identity"), "rot");
            cluster.cli(from + ofSyncNode).failedSaying("s stays lost: no copy survives");

            cluster.cli(from + dead.getFirst().dataDir().resolve("node")).succeeded();
            assertThat(cluster.readAll("s")).hasSize(100);
        }
    }

    @Test
    void norIsThatOfASyncNodeWhichDiedBeforeItsMoveWasAborted() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-aborted", 4)) {
            List<LocalProcess> dead = beginToGrowFromTwoToThree(cluster);
            dead.getLast().kill();
            cluster.cli("wave cancel 2").succeeded();
            cluster.cli("node retire " + dead.getLast().name() + " --force --accept-data-loss")
                    .succeeded();
            eventually("the move is aborted", () -> cluster.status().syncing() == 0);
            cluster.local.kill(dead.subList(0, 2));
            dead.subList(0, 2)
                    .forEach(node -> cluster.cli("node retire " + node.name() + " --force --accept-data-loss")
                            .succeeded());
            String from = "stream recover s --accept-data-loss --from-dir ";

            cluster.cli(from + dead.getLast().dataDir().resolve("node")).failedSaying("s stays lost: no copy survives");

            cluster.cli(from + dead.getFirst().dataDir().resolve("node")).succeeded();
            assertThat(cluster.readAll("s")).hasSize(100);
        }
    }

    /** It may go on acknowledging events, which a plan that is made now would leave out. */
    @Test
    void theCopyOfAMemberIsNotReadUntilThatHasHeardOfTheLoss() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-unheard", 3)) {
            cluster.appendToEach(List.of("s"));
            cluster.wave("", 2, "node-1", "node-2");
            cluster.local.faults().cutFromRegistry(cluster.local.process("node-1"));
            eventually(
                    "node-1 is out of touch",
                    () -> cluster.status().nodes().stream()
                            .anyMatch(node -> node.info().state() == NodeInfo.State.DOWN));
            cluster.local.process("node-2").kill();
            cluster.cli("node retire node-2 --force").succeeded();

            cluster.cli("stream recover s").failedSaying("s stays lost: node-1 has not heard");

            cluster.local.faults().healAll();
            eventually(
                    "node-1 is back",
                    () -> cluster.status().nodes().stream()
                            .noneMatch(node -> node.info().state() == NodeInfo.State.DOWN));
            cluster.cli("stream recover s --accept-data-loss").succeeded();
            assertThat(cluster.readAll("s")).hasSize(1);
        }
    }

    /** Nodes hear of a retirement only with their next heartbeat, and not at all while they are cut off. */
    @Test
    void streamsThatWaitForARetiredDiskAreFoundBeforeAnyNodeHasHeardOfThat() throws Exception {
        try (TestCluster cluster = new TestCluster("salvage-stale-view", 3)) {
            cluster.appendToEach(List.of("s"));
            cluster.wave("", 3);
            cluster.local.kill(List.of(cluster.local.process("node-2"), cluster.local.process("node-3")));
            eventually(
                    "both are down",
                    () -> cluster.status().nodes().stream()
                                    .filter(node -> node.info().state() == NodeInfo.State.DOWN)
                                    .count()
                            == 2);
            // So that nothing but the command itself lies between the retirement and the question.
            cluster.cli("stream recover s").failedSaying("s is not lost");

            cluster.cli("node retire node-3 --force").succeeded();

            cluster.cli("stream recover --all").failedSaying("s stays lost: node-2 is");
            cluster.cli("stream recover s").failedSaying("s stays lost: node-2 is");
        }
    }

    /** Returns the two members of stream s, and last its sync node, which has been sent a part of its 100 events. */
    private static List<LocalProcess> beginToGrowFromTwoToThree(TestCluster cluster) throws Exception {
        for (int i = 0; i < 100; i++) {
            cluster.blocking.append("s", List.of(Events.json("big", '"' + "x".repeat(50_000) + '"')));
        }
        // The first owner stays a member, or it would keep a whole copy that has left.
        LocalProcess owner = cluster.homeOf("s");
        // Repair would part two members that share a zone, with no cap, and so make the third node a member.
        Stream<LocalProcess> elsewhere =
                cluster.local.nodes().stream().filter(node -> !node.zone().equals(owner.zone()));
        List<LocalProcess> nodes =
                Stream.concat(Stream.of(owner), elsewhere).limit(3).toList();
        List<String> names = nodes.stream().map(LocalProcess::name).toList();
        cluster.wave("", 2, names.get(0), names.get(1));
        WaveSpec slowly = WaveSpec.of(Selection.EVERYTHING, 3).withOnto(names).withCap(50_000);
        var _ = cluster.client.admin().startWave(slowly).join();
        eventually(
                "a part has been copied",
                () -> cluster.client.inspect(names.getLast(), "s").join().end() > 0);
        return nodes;
    }

    /** The word over and over, or once and then random bytes. */
    private static Event bigEvent(String word, boolean compressible) {
        byte[] data = word.repeat(50_000).getBytes(ISO_8859_1);
        if (!compressible) {
            new Random(word.hashCode()).nextBytes(data);
            System.arraycopy(word.getBytes(ISO_8859_1), 0, data, 0, word.length());
        }
        return new Event(UUID.randomUUID(), "big", new byte[0], data, false);
    }

    /** Changes the files whose names have the prefix, and returns in how many places. */
    static int replaceInFiles(Path directory, String text, String replacement, String prefix) throws IOException {
        int places = 0;
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String bytes = Files.readString(file, ISO_8859_1);
                if (file.getFileName().toString().startsWith(prefix) && bytes.contains(text)) {
                    places += bytes.split(text, -1).length - 1;
                    Files.writeString(file, bytes.replace(text, replacement), ISO_8859_1);
                }
            }
        }
        return places;
    }

    /** Damages the identity of the only node, so that it sets its disk aside and joins as a new node. */
    static void setAside(TestCluster cluster, LocalProcess node, int streams) throws Exception {
        node.kill();
        Files.writeString(node.dataDir().resolve("node/identity"), "rot");
        node.start();
        eventually("its streams are lost", () -> cluster.status().lost() == streams);
    }

    private static List<String> contents(TestCluster cluster, List<String> streams) {
        return streams.stream()
                .flatMap(stream -> cluster.readAll(stream).stream()
                        .map(stored -> "%s %d %d %s %d"
                                .formatted(
                                        stream,
                                        stored.position(),
                                        stored.timeMillis(),
                                        stored.event().id(),
                                        Arrays.hashCode(stored.event().data()))))
                .toList();
    }
}
