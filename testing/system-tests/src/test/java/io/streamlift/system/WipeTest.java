package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.sealed.StoredBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** P11 on real directories: what has been erased or deleted leaves every file, though its stream has moved and its nodes have failed. */
class WipeTest {
    private static final int EVENTS = 3_000;

    /** So that the history is compressed, and a search of the files as they are would find little. */
    private static final String FILLER = "a message that repeats itself, ".repeat(8);

    private static final Pattern MARK = Pattern.compile("<<(\\w+/\\w+)#(\\d+)>>");

    @Test
    void erasedAndDeletedEventsLeaveEveryFileAfterAMoveACrashAndAMembersReturn() throws Exception {
        try (TestCluster cluster = new TestCluster("wipe", 4)) {
            cluster.cli("settings --grace-seconds 3600").succeeded();
            List.of("moved/long", "moved/gone", "alone/long").forEach(stream -> fill(cluster, stream, EVENTS));
            List.of("moved/short", "alone/short").forEach(stream -> fill(cluster, stream, 2));
            cluster.wave("moved/", 3, "node-1", "node-2", "node-3");
            TestCluster.eventually(
                    "the history has been compressed",
                    () -> marksOn(cluster.local.process("node-1"), true).size() >= EVENTS);
            List<Long> some = LongStream.range(0, EVENTS)
                    .filter(position -> position % 7 == 0)
                    .boxed()
                    .toList();

            cluster.blocking.erase("moved/long", some.subList(0, 100));
            cluster.wave("moved/", 3, "node-2", "node-3", "node-4");
            LocalProcess away = cluster.local.process("node-4");
            away.stop();
            cluster.blocking.erase("moved/long", some.subList(100, some.size()));
            cluster.blocking.erase("moved/short", List.of(0L));
            cluster.client.retention("moved/gone").deleteForGood().join();
            Cli whileAway = cluster.cli("cluster wiped");
            away.start();
            cluster.blocking.erase("alone/long", some);
            cluster.blocking.erase("alone/short", List.of(0L));
            LocalProcess crashed = cluster.homeOf("alone/short");
            crashed.kill();
            crashed.start();
            Instant asked = Instant.now();
            Predicate<String> gone = mark ->
                    mark.startsWith("moved/gone") || Long.parseLong(mark.substring(mark.indexOf('#') + 1)) % 7 == 0;
            assertThat(marksOn(away, false)).as("before the wipe").anyMatch(gone);

            JsonNode wiped = cluster.json("cluster wiped --now --wait 5m");

            whileAway.failedSaying("it does not answer");
            assertThat(Instant.parse(wiped.get("wiped_before").asString())).isAfter(asked);
            Set<String> left = new TreeSet<>();
            cluster.local.nodes().forEach(node -> left.addAll(marksOn(node, false)));
            assertThat(left.stream().filter(gone)).isEmpty();
            assertThat(left).hasSize(2 * (EVENTS - some.size()) + 2);

            crashed.stop();
            crashed.start();
            assertThat(Instant.parse(
                            cluster.json("cluster wiped").get("wiped_before").asString()))
                    .isBetween(asked.minus(Duration.ofMinutes(15)), Instant.now());
            assertThat(cluster.readAll("moved/long").stream()
                            .filter(StoredEvent::erased)
                            .map(StoredEvent::position))
                    .isEqualTo(some);

            Files.createDirectory(away.dataDir().resolve("set-aside-1"));
            Files.writeString(
                    Files.createDirectories(away.dataDir().resolve("saved-copies"))
                            .resolve("a-1.jsonl"),
                    "{}");
            TestCluster.eventually(
                    "the saved copy is counted",
                    () -> cluster.cli("cluster wiped").out().contains("saved-copies/"));
            cluster.cli("cluster wiped")
                    .failedSaying("may still be in saved-copies/ of node-4, set-aside-*/ of node-4");
        }
    }

    private static void fill(TestCluster cluster, String stream, int events) {
        IntStream.range(0, events)
                .mapToObj(position -> Events.json("message", "\"<<" + stream + "#" + position + ">>" + FILLER + "\""))
                .gather(Gatherers.windowFixed(50))
                .forEach(batch ->
                        assertThat(cluster.blocking.append(stream, batch)).isInstanceOf(AppendResult.Appended.class));
    }

    /** Searches every file below the node's data directory. The node is paused while they are read. */
    private static Set<String> marksOn(LocalProcess node, boolean onlyCompressed) {
        MemoryFolder files = new MemoryFolder();
        node.pause();
        try (Stream<Path> paths = Files.walk(node.dataDir())) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                files.replace(node.dataDir().resolve("node").relativize(path).toString(), Files.readAllBytes(path));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            node.resume();
        }
        Set<String> marks = new TreeSet<>();
        StoredBytes.forEach(files, (place, bytes) -> {
            if (!onlyCompressed || place.endsWith("decompressed")) {
                MARK.matcher(new String(bytes, StandardCharsets.ISO_8859_1))
                        .results()
                        .forEach(mark -> marks.add(mark.group(1) + "#" + mark.group(2)));
            }
        });
        return marks;
    }
}
