package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** How many tails one node holds, with a heap of 512 MiB. Each is of a stream of its own, so nothing is shared. */
class ManyTailsTest {
    private static final int OVER_HTTP = 100_000;
    private static final int OVER_GRPC = 50_000;
    private static final int A_REQUEST = 10_000;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    @Timeout(900)
    void oneConnectionFollowsThemAll() throws Exception {
        NodeJs.install();
        try (TestCluster cluster = new TestCluster("many-tails", 3)) {
            followOverHttp(cluster);
            String status = Cli.run("cluster status --json --dir " + cluster.local.dir())
                    .json()
                    .toString();
            NodeJs.run("kurrent/many.test.js", Map.of("CLUSTER", status, "SUBSCRIPTIONS", Integer.toString(OVER_GRPC)));
        } finally {
            http.shutdownNow();
        }
    }

    private void followOverHttp(TestCluster cluster) throws IOException, InterruptedException {
        String tails = cluster.local.nodes().getFirst().http() + "/v1/tails";
        try (SseReader set =
                new SseReader(http.send(request("POST", tails, List.of()), HttpResponse.BodyHandlers.ofLines())
                        .body())) {
            String patch = tails + "/" + set.next().data().get("id").asString();
            for (List<String> streams : TestCluster.names("many/", OVER_HTTP).stream()
                    .gather(Gatherers.windowFixed(A_REQUEST))
                    .toList()) {
                add(set, patch, streams);
            }

            Set<String> written = IntStream.range(0, OVER_HTTP / 100)
                    .mapToObj(n -> "many/" + 100 * n)
                    .collect(Collectors.toSet());
            cluster.appendToEach(List.copyOf(written));
            while (!written.isEmpty()) {
                SseReader.Message message = set.next();
                assertThat(message).hasToString("message " + message.stream() + " 0");
                assertThat(written.remove(message.stream())).isTrue();
            }
            assertThat(http.send(request("PATCH", patch, List.of()), HttpResponse.BodyHandlers.ofString())
                            .body())
                    .isEqualTo("{\"tails\":" + OVER_HTTP + "}");
        }
    }

    /** A busy machine may not create a stream within its tail's ten seconds. */
    private void add(SseReader set, String patch, List<String> streams) throws IOException, InterruptedException {
        Set<String> unopened = new HashSet<>(streams);
        while (!unopened.isEmpty()) {
            assertThat(http.send(request("PATCH", patch, List.copyOf(unopened)), HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(200);
            for (int owed = unopened.size(); owed > 0; owed--) {
                SseReader.Message message = set.next();
                assertThat(unopened)
                        .matches(all -> all.contains(message.stream()), "holds the stream of " + message.data());
                if (message.event().equals("open")) {
                    unopened.remove(message.stream());
                } else {
                    assertThat(message.data().toString()).contains("refused").doesNotContain("room");
                }
            }
        }
    }

    private static HttpRequest request(String method, String uri, List<String> add) {
        String body = add.stream()
                .map(stream -> "{\"stream\": \"" + stream + "\"}")
                .collect(Collectors.joining(",", "{\"add\": [", "]}"));
        return HttpRequest.newBuilder(URI.create(uri))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
    }
}
