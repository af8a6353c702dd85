package io.streamlift.system;

import static io.streamlift.system.AfterRecoveryTest.resume;
import static io.streamlift.system.StreamContents.fill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.Checkpoint;
import io.streamlift.client.EventCursor;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.stream.StoredEvent;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A position that names its last event is told "lost" exactly if the stream no longer has that, through every interface. */
class CheckedPositionsTest {
    @TempDir
    Path dir;

    /** The restored cluster cannot know of the recovery, so it lets a bare position from after that go on. */
    @Test
    void oneFromARecoveryAfterTheBackupIsToldLost() throws Exception {
        Path file = dir.resolve("checkpoint");
        List<String> ids;
        try (TestCluster old = new TestCluster("before-checked-positions", 2)) {
            fill(old, "s", 1, 10);
            old.wave("", 1, "node-2");
            LocalProcess owner = old.local.process("node-2");
            fill(old, "s", 3, 10);
            old.cli("backup create " + dir.resolve("backup")).succeeded();
            String first = checkedIds(old, 1).getFirst();
            owner.stop();
            old.cli("node retire node-2 --force --accept-data-loss").succeeded();
            old.cli("stream recover s --accept-data-loss --allow-empty --empty-on node-1")
                    .succeeded();
            long kept = old.client.retention("s").get().join().nextPosition();
            assertThat(kept).isLessThan(3);
            fill(old, "s", 3 - (int) kept, 10);
            ids = List.of(first, checkedIds(old, 3).getLast());
            old.cli("tail s --from 0 --limit 3 --checkpoint " + file).succeeded();
            assertThat(Files.readString(file)).isEqualTo(ids.getLast() + "\n");
        }

        try (TestCluster fresh = new TestCluster("after-checked-positions", 1)) {
            fresh.cli("backup restore " + dir.resolve("backup")).succeeded();
            fresh.cli("stream confirm-reset --all").succeeded();
            String kept = ids.getFirst();
            String gone = ids.getLast();

            assertThat(resume(fresh, "2")).startsWith("id: 3");
            assertThat(resume(fresh, gone)).isEqualTo("410");
            assertThat(followInASet(fresh, gone, 2).getLast()).contains("\"error\":\"lost\"");
            assertThatThrownBy(() -> fresh.blocking.resume("s", Checkpoint.parse(gone)))
                    .hasMessageContaining("now holds another");
            fresh.cli("tail s --checkpoint " + file).failedSaying("now holds another");

            List<String> now = checkedIds(fresh, 4);
            assertThat(resume(fresh, kept)).startsWith("id: 1@").doesNotContain("~");
            assertThat(followInASet(fresh, kept, 3))
                    .as("the id of the opening names the same event")
                    .filteredOn(message -> message.contains("id: "))
                    .map(CheckedPositionsTest::idIn)
                    .isEqualTo(now.subList(0, 2));
            try (EventCursor cursor = fresh.blocking.resume("s", Checkpoint.parse(kept))) {
                assertThat(cursor.checkpoint()).hasToString(now.getFirst());
                StoredEvent next = cursor.poll(TestCluster.PATIENCE).getFirst();
                assertThat(cursor.checkpointAfter(next)).hasToString(now.get(1));
            }
            Files.writeString(file, "\uFEFF" + kept + " \r\n");
            assertThat(fresh.cli("tail s --limit 2 --json --checkpoint " + file).jsonLines())
                    .map(line -> line.get("position").asLong())
                    .containsExactly(1L, 2L);
            assertThat(Files.readString(file)).isEqualTo(now.get(2) + "\n");
        }
    }

    /** The early tail creates the stream in the first epoch, so its record cannot take the salvage's recoveries. */
    @Test
    void oneGoesOnAfterAnEarlyTailABackupAndACompleteSalvage() throws Exception {
        try (TestCluster first = new TestCluster("long-before-early-tail", 1)) {
            fill(first, "s", 1, 10);
            first.cli("backup create " + dir.resolve("long-ago")).succeeded();
        }
        String checked;
        try (TestCluster second = new TestCluster("before-early-tail", 1)) {
            second.cli("backup restore " + dir.resolve("long-ago")).succeeded();
            second.cli("stream confirm-reset --all").succeeded();
            second.cli("backup create " + dir.resolve("backup")).succeeded();
            fill(second, "s", 3, 10);
            checked = checkedIds(second, 3).getLast();
            LocalProcess node = second.local.process("node-1");
            node.stop();
            Cli.run("backup salvage " + dir.resolve("salvage") + " " + node.dataDir())
                    .succeeded();
        }
        try (TestCluster third = new TestCluster("after-early-tail", 1)) {
            third.blocking.subscribe("s", 0).close();
            third.cli("backup restore " + dir.resolve("backup")).succeeded();
            third.cli("backup restore " + dir.resolve("salvage")).succeeded();

            assertThat(resume(third, checked)).isEqualTo("id: 3");
            assertThat(resume(third, "2")).isEqualTo("id: 3");
        }
    }

    /** Of each stream, the backup has the first event at most. The restored cluster gives the later positions to others. */
    @Test
    void oneFromBeforeTheFirstEventTellsHistoriesApart() throws Exception {
        Map<String, Set<String>> starts = new TreeMap<>();
        try (TestCluster old = new TestCluster("before-starts", 1)) {
            List.of("whole", "cut", "cut-truncated", "whole-truncated").forEach(stream -> fill(old, stream, 1, 10));
            old.cli("backup create " + dir.resolve("backup")).succeeded();
            List.of("cut", "cut-truncated").forEach(stream -> fill(old, stream, 2, 10));
            List.of("unsaved", "unsaved-truncated").forEach(stream -> fill(old, stream, 3, 10));
            for (String kind : List.of("whole", "cut", "unsaved")) {
                int end = kind.equals("whole") ? 1 : 3;
                String truncated = kind + "-truncated";
                old.client.retention(truncated).truncateBefore(end).join();
                starts.put(kind, startsAt(old, kind, end, end));
                starts.put(truncated, startsAt(old, truncated, 0, end));
            }
        }

        try (TestCluster fresh = new TestCluster("after-starts", 1)) {
            fresh.cli("backup restore " + dir.resolve("backup")).succeeded();
            fresh.cli("stream confirm-reset --all").succeeded();
            starts.forEach((stream, checkpoints) -> {
                fill(fresh, stream, 4, 10);
                assertThat(checkpoints)
                        .as("every interface names the same start of " + stream)
                        .hasSize(1);
                Checkpoint start = Checkpoint.parse(checkpoints.iterator().next());
                if (stream.startsWith("whole")) {
                    try (EventCursor cursor = fresh.blocking.resume(stream, start)) {
                        assertThat(cursor.startPosition()).isEqualTo(1);
                        // The restore has brought back the event that was deleted, and the next checkpoint must allow
                        // for that.
                        fresh.blocking.resume(stream, cursor.checkpoint()).close();
                    }
                } else {
                    assertLost(fresh, stream, start);
                }
            });
        }
    }

    @Test
    void oneFromAReadIsToldLostIfItsPositionHasChangedAndBeenDeleted() throws Exception {
        List<StoredEvent> read;
        try (TestCluster old = new TestCluster("before-deleted", 1)) {
            fill(old, "s", 1, 10);
            old.cli("backup create " + dir.resolve("backup")).succeeded();
            fill(old, "s", 2, 10);
            read = old.blocking.read("s", 0, 3);
        }
        try (TestCluster fresh = new TestCluster("after-deleted", 1)) {
            fresh.cli("backup restore " + dir.resolve("backup")).succeeded();
            fresh.cli("stream confirm-reset --all").succeeded();
            fill(fresh, "s", 3, 10);
            fresh.client.retention("s").truncateBefore(3).join();

            assertLost(fresh, "s", Checkpoint.after(read.getLast()));
            fresh.blocking.resume("s", Checkpoint.after(read.getFirst())).close();
        }
    }

    @Test
    void anOpenTailGoesOnThoughARestoreHasBroughtBackTheEventBeforeItsStart() throws Exception {
        Checkpoint start;
        try (TestCluster old = new TestCluster("before-brought-back", 1)) {
            fill(old, "s", 1, 10);
            old.cli("backup create " + dir.resolve("backup")).succeeded();
            old.client.retention("s").truncateBefore(1).join();
            try (EventCursor cursor = old.blocking.subscribe("s", StreamliftClient.END)) {
                start = cursor.checkpoint();
            }
        }
        try (TestCluster fresh = new TestCluster("after-brought-back", 1)) {
            fresh.cli("backup restore " + dir.resolve("backup")).succeeded();
            try (EventCursor cursor = fresh.blocking.resume("s", start)) {
                fresh.client.disconnect(Duration.ZERO);
                fill(fresh, "s", 1, 10);
                assertThat(cursor.poll(TestCluster.PATIENCE))
                        .map(StoredEvent::position)
                        .containsExactly(1L);
            }
        }
    }

    @Test
    void oneFromBeyondTheEndGoesOnWaiting() throws Exception {
        try (TestCluster cluster = new TestCluster("beyond-the-end", 1)) {
            fill(cluster, "s", 1, 10);
            String stored;
            try (EventCursor cursor = cluster.blocking.subscribe("s", 3)) {
                stored = cursor.checkpoint().toString();
            }
            try (EventCursor cursor = cluster.blocking.resume("s", Checkpoint.parse(stored))) {
                fill(cluster, "s", 3, 10);
                assertThat(cursor.poll(TestCluster.PATIENCE))
                        .map(StoredEvent::position)
                        .containsExactly(3L);
            }
        }
    }

    private static void assertLost(TestCluster cluster, String stream, Checkpoint from) {
        assertThatThrownBy(() -> cluster.blocking.resume(stream, from), "%s from %s", stream, from)
                .isInstanceOfSatisfying(
                        StreamliftException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.LOST));
    }

    /** What each interface hands out for a tail from the end, from that position, and from a bare checkpoint. */
    private Set<String> startsAt(TestCluster cluster, String stream, long from, long end) throws Exception {
        Set<String> starts = new TreeSet<>();
        for (long start : List.of(StreamliftClient.END, from)) {
            try (EventCursor cursor = cluster.blocking.subscribe(stream, start)) {
                starts.add(cursor.checkpoint().toString());
            }
        }
        var single = requestTo(cluster, "/v1/streams/" + stream + "/events?ids=checked&from=end")
                .header("Accept", "text/event-stream");
        try (HttpClient http = HttpClient.newHttpClient();
                var lines = http.send(single.build(), HttpResponse.BodyHandlers.ofLines())
                        .body()) {
            starts.add(idIn(lines.findFirst().orElseThrow()));
        }
        for (String start : List.of("\"from\": \"end\"", "\"from\": " + from, "\"after\": \"" + (from - 1) + "\"")) {
            String body = "{\"add\": [{\"stream\": \"" + stream + "\", " + start + "}]}";
            starts.add(idIn(messages(
                            requestTo(cluster, "/v1/tails?ids=checked").POST(HttpRequest.BodyPublishers.ofString(body)),
                            2)
                    .getLast()));
        }
        Path file = dir.resolve(stream);
        cluster.cli("tail " + stream + " --from " + from + " --limit 0 --checkpoint " + file)
                .succeeded();
        starts.add(Files.readString(file).strip());
        assertThat(starts).allMatch(text -> Checkpoint.parse(text).nextPosition() == end);
        return starts;
    }

    /** Those of the stream's first events, from a single tail. */
    private static List<String> checkedIds(TestCluster cluster, int count) throws Exception {
        var request = requestTo(cluster, "/v1/streams/s/events?ids=checked").header("Accept", "text/event-stream");
        return messages(request, count).stream().map(CheckedPositionsTest::idIn).toList();
    }

    private static List<String> followInASet(TestCluster cluster, String after, int count) throws Exception {
        String body = "{\"add\": [{\"stream\": \"s\", \"after\": \"" + after + "\"}]}";
        return messages(
                requestTo(cluster, "/v1/tails?ids=checked").POST(HttpRequest.BodyPublishers.ofString(body)), count);
    }

    private static HttpRequest.Builder requestTo(TestCluster cluster, String path) {
        return HttpRequest.newBuilder(URI.create(cluster.local.process("node-1").http() + path));
    }

    /** The first messages that have data, each as its lines. */
    private static List<String> messages(HttpRequest.Builder request, int count) throws Exception {
        HttpClient http = HttpClient.newHttpClient();
        try {
            var lines = http.send(request.build(), HttpResponse.BodyHandlers.ofLines())
                    .body()
                    .iterator();
            List<String> messages = new ArrayList<>();
            for (String message = ""; messages.size() < count; ) {
                String line = lines.next();
                message = line.isEmpty() ? "" : message + line + "\n";
                if (line.startsWith("data: ")) {
                    messages.add(message);
                }
            }
            return messages;
        } finally {
            http.shutdownNow();
        }
    }

    private static String idIn(String message) {
        return message.lines()
                .filter(line -> line.startsWith("id: "))
                .findFirst()
                .orElseThrow()
                .substring("id: ".length());
    }
}
