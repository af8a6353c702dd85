package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Events;
import io.streamlift.feed.FeedGroup;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Workers over HTTP whose groups are far behind. */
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

            try (SseReader worker = start(cluster)) {
                assertThat(worker.next().event()).isEqualTo("worker");
                SseReader.Message first = worker.next();

                assertThat(first.event()).isEqualTo("fell_behind");
                assertThat(first.data().get("partition").asInt()).isZero();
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
