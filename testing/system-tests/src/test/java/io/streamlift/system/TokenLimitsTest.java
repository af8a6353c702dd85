package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Subscription;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** A token gets its limit and no more on each of the three ways in, and nothing that is refused is stored. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TokenLimitsTest {
    private static final int EVENT_BYTES = 10_000;
    private static final int EVENTS = 600;

    private final SecuredCluster secured;
    private final TestCluster cluster;

    TokenLimitsTest() throws Exception {
        secured = new SecuredCluster("token-limits");
        cluster = secured.cluster;
        for (int i = 0; i < EVENTS; i += 50) {
            assertThat(cluster.blocking.append("history", events(50, EVENT_BYTES)))
                    .isInstanceOf(AppendResult.Appended.class);
        }
    }

    @AfterAll
    void close() {
        secured.close();
    }

    @Test
    void theCommandLineSetsShowsAndLiftsLimits() throws Exception {
        Token token = limited("--requests 50 --bytes 2MiB");

        assertThat(cluster.cli("token limit " + token.id() + " --weight 4")
                        .succeeded()
                        .out())
                .contains("50 requests/s, 2097152 bytes/s, weight 4");
        cluster.cli("token limit " + token.id() + " --requests unlimited").succeeded();

        assertThat(cluster.cli("token list").succeeded().out()).contains("  2097152 bytes/s, weight 4");
        cluster.cli("token limit " + token.id() + " --requests 0").failedSaying("unlimited");
        cluster.cli("token limit 999999 --requests 1").failedSaying("no token 999999");
    }

    @Test
    void httpAnswersTheExcessWith429AndCountsItAndSparesOthers() throws Exception {
        Token token = limited("--requests 5");
        Token other = secured.token(Grant.EVERYTHING);
        String append = "POST /v1/streams/http/events {\"events\": [{\"data\": 1}]}";
        long beganNanos = System.nanoTime();
        List<HttpResponse<String>> answers = new ArrayList<>();

        while (answers.stream().filter(answer -> answer.statusCode() == 429).count() < 50) {
            answers.add(secured.send(secured.request(append).header("authorization", "Bearer " + token.text())));
            assertThat(secured.status("GET /v1/streams/history", other)).isEqualTo(200);
            assertThat(answers).hasSizeLessThan(1_000);
        }

        int stored = answers.size() - 50;
        assertThat(stored).isBetween(5, (int) (5 * (1 + secondsSince(beganNanos))) + 1);
        assertThat(cluster.blocking.read("http", 0, 1_000)).hasSize(stored);
        assertThat(answers.getLast().headers().firstValue("retry-after")).contains("1");
        assertThat(answers.getLast().body()).contains("rate_limited", "5 requests a second");
        assertThat(secured.send(secured.request("GET /metrics").header("authorization", "Bearer " + other.text()))
                        .body())
                .contains(
                        "streamlift_token_refused_total{token=\"" + token.id() + "\"} 50.0",
                        "streamlift_token_requests_total{token=\"" + token.id() + "\"} " + stored + ".0");
    }

    @Test
    void theJavaClientIsPacedAndWhatDoesNotFitItsDeadlineIsRefused() throws Exception {
        try (StreamliftClient client = secured.connect(limited("--requests 20"))) {
            assertThat(client.blocking().append("native", events(1, 1))).isInstanceOf(AppendResult.Appended.class);
            StreamliftClient hurried = client.withDeadline(Duration.ofSeconds(4));
            long beganNanos = System.nanoTime();

            List<AppendResult> results = IntStream.range(0, 500)
                    .mapToObj(_ -> hurried.append("native", events(1, 1)).thenApply(result -> {
                        assertThat(!(result instanceof AppendResult.Unknown) || secondsSince(beganNanos) > 3.9)
                                .as("only a deadline leaves an append in doubt: " + result)
                                .isTrue();
                        return result;
                    }))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();

            long stored = results.stream()
                    .filter(AppendResult.Appended.class::isInstance)
                    .count();
            // An append that was admitted may still wait for the disk at its deadline. One that was refused must say
            // so.
            long admitted = results.stream()
                    .filter(result -> !(result instanceof AppendResult.Refused))
                    .count();
            assertThat(stored).isGreaterThanOrEqualTo(25);
            assertThat(admitted).isLessThanOrEqualTo((long) (20 * (1 + secondsSince(beganNanos))) + 1);
            assertThat(results.toString()).contains("over its limit of 20 requests a second");
            assertThat(cluster.blocking.append("native", events(1, 1)))
                    .as("the end, after all that was not refused and nothing else")
                    .isEqualTo(new AppendResult.Appended(admitted + 1, admitted + 2));
        }
    }

    @Test
    void readsAndTailsAreSlowedToTheLimitOfBytesAndLoseNothing() throws Exception {
        try (StreamliftClient client = secured.connect(limited("--bytes 1MiB"))) {
            requireSlowedAndWhole(() -> positionsOf(client.blocking().read("history", 0, EVENTS)));
            requireSlowedAndWhole(() -> tailOf(client));
        }
        Token token = limited("--bytes 1MiB");
        requireSlowedAndWhole(() -> {
            try (SseReader tail = new SseReader(secured.tail("history", token))) {
                return Stream.generate(tail::next)
                        .filter(message -> message.data().has("data_base64"))
                        .limit(EVENTS)
                        .map(message -> message.data().get("position").asLong())
                        .toList();
            }
        });
    }

    @Test
    void aStockKurrentClientIsHeldToItsLimits() throws Exception {
        NodeJs.install();
        NodeJs.run(
                "kurrent/limited.test.js",
                Map.of(
                        "CLUSTER",
                                Cli.run("cluster status --json --dir " + secured.local.dir())
                                        .json()
                                        .toString(),
                        "AUTHORITY", secured.certs("ca.pem").toString(),
                        "FEW_REQUESTS", limited("--requests 5").text(),
                        "FEW_BYTES", limited("--bytes 1MiB").text(),
                        "ADMIN_TOKEN", secured.token(Grant.EVERYTHING).text()));
    }

    /** Six megabytes at one a second, less a second's burst and what the last pages overdraw. */
    private static void requireSlowedAndWhole(Callable<List<Long>> reading) throws Exception {
        long beganNanos = System.nanoTime();
        assertThat(reading.call()).isEqualTo(LongStream.range(0, EVENTS).boxed().toList());
        assertThat(secondsSince(beganNanos)).isGreaterThan(2.5);
    }

    private static List<Long> tailOf(StreamliftClient client) throws InterruptedException {
        List<Long> positions = new CopyOnWriteArrayList<>();
        SubscriptionListener listener = new SubscriptionListener() {
            @Override
            public void onEvents(EventBatch batch) {
                positions.addAll(positionsOf(batch.events()));
            }

            @Override
            public void onError(StreamliftException error) {
                positions.add(-1L);
            }
        };
        try (Subscription _ = client.subscribe("history", 0, listener)) {
            TestCluster.eventually("the tail has caught up", () -> positions.size() >= EVENTS);
        }
        return positions;
    }

    private static List<Long> positionsOf(List<StoredEvent> events) {
        return events.stream().map(StoredEvent::position).toList();
    }

    /** Returns once every node has the limits: a node that accepts a later token has fetched the whole table. */
    private Token limited(String limits) throws InterruptedException {
        String text = cluster.cli("token create limited --admin h --admin n --admin grpc " + limits)
                .succeeded()
                .out();
        Token later = secured.token(Grant.EVERYTHING);
        for (var node : secured.local.nodes()) {
            var request = secured.request("GET /metrics").uri(URI.create(node.http() + "/metrics"));
            TestCluster.eventually(
                    "the node knows the token",
                    () -> secured.send(request.setHeader("authorization", "Bearer " + later.text()))
                                    .statusCode()
                            == 200);
        }
        return Token.parse(text.strip()).orElseThrow();
    }

    private static List<Event> events(int count, int bytes) {
        return IntStream.range(0, count)
                .mapToObj(_ -> new Event(UUID.randomUUID(), "", new byte[0], new byte[bytes], false))
                .toList();
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
