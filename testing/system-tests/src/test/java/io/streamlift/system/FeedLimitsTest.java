package io.streamlift.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Events;
import io.streamlift.feed.FeedGroup;
import io.streamlift.feed.GroupStatus;
import io.streamlift.feed.core.GroupCheckpoint;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.server.http.EventLine;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Workers over HTTP whose groups are far behind or damaged. */
@Timeout(300)
class FeedLimitsTest {
    private static final int HEAP_MIB = 256;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @AfterEach
    void close() {
        http.shutdownNow();
    }

    /** A page for each partition would be the whole heap. */
    @Test
    void aWorkerOf256PartitionsCatchesUpWithLargeEventsOnASmallHeap() throws Exception {
        try (TestCluster cluster = new TestCluster("feed-small-heap", 1, false, HEAP_MIB)) {
            cluster.cli("feed enable --partitions 256").succeeded();
            List<String> streams = TestCluster.names("large/", 300);
            String text = '"' + "x".repeat(1_000_000) + '"';
            streams.forEach(stream -> cluster.blocking.append(stream, List.of(Events.json("large", text))));

            try (SseReader worker = start(cluster)) {
                String ack =
                        "/v1/feed/workers/" + worker.next().data().get("id").asString() + "/ack";
                Thread.sleep(5_000);
                Set<String> given = new HashSet<>();
                while (given.size() < streams.size()) {
                    SseReader.Message item = worker.next();
                    assertThat(item.event()).isEqualTo("events");
                    given.add(item.stream());
                    post(cluster, ack, "{\"through\": " + item.id() + "}").close();
                }
                assertThat(given).containsExactlyInAnyOrderElementsOf(streams);
            }
        }
    }

    @Test
    void aGroupThatIsFurtherBehindThanTheFeedKeepsIsToldSo() throws Exception {
        try (TestCluster cluster = new TestCluster("feed-behind", 1)) {
            long feed = cluster.json("feed enable --partitions 1 --keep 5s")
                    .get("id")
                    .asLong();
            FeedGroup.of(cluster.client, "all").start(_ -> {}).close();
            cluster.appendToEach(List.of("missed"));
            TestCluster.eventually(
                    "its notice has been stored, and has expired",
                    () -> cluster.client
                                    .retention("$feed/" + feed + "/0")
                                    .get()
                                    .join()
                                    .firstPosition()
                            > 0);
            GroupStatus status = FeedGroup.of(cluster.client, "all").status().orElseThrow();
            assertThat(status.lagMillis()).isGreaterThanOrEqualTo(5_000);

            try (SseReader worker = start(cluster)) {
                assertThat(worker.next().event()).isEqualTo("worker");
                SseReader.Message first = worker.next();

                assertThat(first.event()).isEqualTo("fell_behind");
                assertThat(first.data().get("partition").asInt()).isZero();
            }
        }
    }

    /** Decoded at once, they would be many times the heap. */
    @Test
    void checkpointsThatATokenHasFilledEndNoNode() throws Exception {
        try (TestCluster cluster = new TestCluster("feed-forged", 1, false, HEAP_MIB)) {
            long id = cluster.json("feed enable --partitions 256").get("id").asLong();
            var notice = new Notice(StreamName.of("a"), 0, Notice.NO_CUT, 0, false, 0, 1);
            var cursor = new GroupCheckpoint.Cursor(0, null, 0, false);
            byte[] checkpoint = new GroupCheckpoint(0, "", cursor, Collections.nCopies(149_000, notice), 0, 0).encode();
            byte[] lease = new LeaseEvent(LeaseEvent.NOBODY, checkpoint).encode();
            for (int partition = 0; partition < 256; partition++) {
                cluster.blocking.append(
                        new FeedSetting(id, 256).groupLease("all", partition).toString(),
                        List.of(new Event(UUID.randomUUID(), LeaseEvent.TYPE, new byte[0], lease, false)));
            }

            HttpRequest scrape = HttpRequest.newBuilder(
                            URI.create(cluster.local.nodes().getFirst().http() + "/metrics/cluster"))
                    .build();
            TestCluster.eventually(
                    "a scrape has read the groups",
                    () -> http.sendAsync(scrape, HttpResponse.BodyHandlers.ofString())
                            .join()
                            .body()
                            .contains("streamlift_cluster_feed_readable 1"));
        }
    }

    /** The file is the one that the node would save, had a false vouch made the partition go on without that notice. */
    @Test
    void noticesInASavedCopyAreGivenBackToTheFeed() throws Exception {
        try (TestCluster cluster = new TestCluster("feed-saved", 1)) {
            cluster.appendToEach(List.of("unannounced"));
            long id = cluster.json("feed enable --partitions 1").get("id").asLong();
            String partition = new FeedSetting(id, 1).partition(0).toString();
            WireWriter notices = new WireWriter();
            notices.u8(1);
            new Notice(StreamName.of("unannounced"), 0, Notice.NO_CUT, 0, false, 0, 1).write(notices);
            Event lost = new Event(UUID.randomUUID(), "notices", new byte[0], notices.toByteArray(), false);
            Path saved = cluster.local.nodes().getFirst().dataDir().resolve("saved-copies");
            Path file = saved.resolve(UUID.nameUUIDFromBytes(partition.getBytes(UTF_8)) + "-2.jsonl");

            try (SseReader worker = start(cluster)) {
                assertThat(worker.next().event()).isEqualTo("worker");
                Files.createDirectories(saved);
                Files.move(
                        Files.write(saved.resolve("draft"), EventLine.write(partition, new StoredEvent(0, 1, lost))),
                        file);

                assertThat(worker.next()).hasToString("events unannounced 1");
                TestCluster.eventually("the file has gone", () -> !Files.exists(file));
            }
        }
    }

    private SseReader start(TestCluster cluster) throws IOException, InterruptedException {
        return new SseReader(post(cluster, "/v1/feed/groups/all/workers", "{\"from\": \"start\"}"));
    }

    /** A busy machine may refuse. */
    private Stream<String> post(TestCluster cluster, String path, String body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.local.nodes().getFirst().http() + path))
                .header("content-type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<Stream<String>> answer = http.send(request, HttpResponse.BodyHandlers.ofLines());
        while (answer.statusCode() == 503) {
            answer.body().close();
            answer = http.send(request, HttpResponse.BodyHandlers.ofLines());
        }
        assertThat(answer.statusCode()).isEqualTo(200);
        return answer.body();
    }
}
