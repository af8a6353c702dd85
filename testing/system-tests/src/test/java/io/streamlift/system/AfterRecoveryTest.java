package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What an operator and the subscribers meet after two of three nodes have been lost and their disks salvaged. */
@Timeout(180)
class AfterRecoveryTest {
    /** What {@link #resume} gives for a tail that ends with the error "lost", which has that status in other answers. */
    private static final String LOST = "410";

    @Test
    void streamsGetTheirFactorBackAndTailsAreFencedAtTheCut() throws Exception {
        try (TestCluster cluster = new TestCluster("after-recovery", 3)) {
            cluster.appendToEach(List.of("s", "s"));
            cluster.blocking.subscribe("unused", 0).close();
            cluster.wave("", 3);
            StringBuilder recover = new StringBuilder("stream recover --all --accept-data-loss");
            for (String name : List.of("node-2", "node-3")) {
                cluster.local.process(name).stop();
                cluster.cli("node retire " + name + " --force --accept-data-loss")
                        .succeeded();
                recover.append(" --from-dir ")
                        .append(cluster.local.process(name).dataDir().resolve("node"));
            }

            cluster.cli("stream recover unused --accept-data-loss").failedSaying("no copy survives");
            cluster.cli(recover.toString()).succeeded();
            assertThat(cluster.status().degraded()).isEqualTo(2);

            cluster.appendToEach(List.of("s", "s"));
            int epoch = cluster.blocking.describe("s").record().recovery().epoch();
            assertThat(resume(cluster, "1")).isEqualTo("id: 2@" + epoch);
            assertThat(resume(cluster, "2@" + epoch)).isEqualTo("id: 3@" + epoch);
            assertThat(resume(cluster, "2")).isEqualTo("410");
            assertThat(resume(cluster, "2@")).isEqualTo("400");
            cluster.cli("stream confirm-reset --all").succeeded();
            assertThat(resume(cluster, "2")).isEqualTo("id: 3@" + epoch);

            cluster.local.addNodes(2);
            eventually("repair has ended", () -> cluster.status().degraded() == 0);
            assertThat(List.of("s", "unused"))
                    .allMatch(stream -> cluster.blocking.describe(stream).factor() == 3);
            assertThat(cluster.readAll("s")).hasSize(4);
        }
    }

    /** The id of the first event that such a tail is given, or the status if that is an error. */
    static String resume(TestCluster cluster, String lastEventId) throws Exception {
        URI events = URI.create(cluster.local.process("node-1").http() + "/v1/streams/s/events");
        HttpRequest request = HttpRequest.newBuilder(events)
                .headers("Accept", "text/event-stream", "Last-Event-ID", lastEventId)
                .build();
        HttpClient http = HttpClient.newHttpClient();
        try {
            HttpResponse<Stream<String>> response = http.send(request, HttpResponse.BodyHandlers.ofLines());
            assertThat(response.statusCode()).isEqualTo(200);
            return response.body()
                    .map(line -> line.startsWith("data: {\"error\":\"lost\"") ? LOST : line)
                    .filter(line -> line.startsWith("id: ") || line.equals(LOST))
                    .findFirst()
                    .orElseThrow();
        } finally {
            http.shutdownNow();
        }
    }
}
