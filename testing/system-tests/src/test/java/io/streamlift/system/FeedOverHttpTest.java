package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.streamlift.client.Events;
import io.streamlift.feed.FeedGroup;
import io.streamlift.feed.FeedWorker;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Workers of the feed over server-sent events, with tokens. Each test has a group and a prefix of one name. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class FeedOverHttpTest {
    private final SecuredCluster secured;
    private final TestCluster cluster;
    private final String groups;

    FeedOverHttpTest() throws IOException, GeneralSecurityException {
        secured = new SecuredCluster("feed-http");
        cluster = secured.cluster;
        groups = "$feed/" + cluster.json("feed enable --partitions 2").get("id").asLong() + "/groups/";
    }

    @AfterAll
    void stop() {
        secured.close();
    }

    @Test
    void whatIsAcknowledgedDoesNotComeAgainAndTheRestDoes() throws InterruptedException {
        Token token = tokenFor("again");
        try (SseReader worker = open("again", token)) {
            String ack = ackOf(worker);
            cluster.appendToEach(List.of("other/1", "again/1"));
            SseReader.Message first = worker.next();
            assertThat(first).hasToString("events again/1 1");
            assertThat(first.data().at("/events/0/type").asString()).isEqualTo("test");
            assertThat(secured.status(ack + "{\"through\": 2}", token)).isEqualTo(400);
            assertThat(secured.status(ack + "{\"through\": 1}", tokenFor("again")))
                    .as("another token")
                    .isEqualTo(404);
            assertThat(call(ack + "{\"through\": 1}", token)).hasToString("{\"unacknowledged\":0}");
            assertThat(secured.status(ack + "{\"through\": 1}", token)).isEqualTo(200);

            cluster.blocking.erase("again/1", List.of(0L));
            assertThat(worker.next().data().at("/events/0/erasure").asBoolean()).isTrue();
            TestCluster.eventually("the lag shows", () -> lagSeconds("again", token) >= 1);
        }
        try (SseReader worker = open("again", token)) {
            String ack = ackOf(worker);
            assertThat(worker.next().data().at("/events/0/position").asLong()).isOne();
            call(ack + "{\"through\": 1}", token);
            cluster.client.retention("again/1").truncateBefore(1).join();
            assertThat(worker.next().data()).hasToString("{\"stream\":\"again/1\",\"first_kept\":1}");
            call(ack + "{\"through\": 2}", token);
            TestCluster.eventually("the lag has gone", () -> lagSeconds("again", token) == 0);
            assertThat(call("GET /v1/feed", token).get("groups").findValuesAsString("name"))
                    .containsExactly("again");

            FeedGroup.of(cluster.client, "again").delete();
            assertThat(worker.next()).hasToString("error  deleted");
        }
    }

    @Test
    void aWorkerNeedsRightsOnItsWholePrefixAndOnItsGroup() {
        Token token = tokenFor("rights");

        assertThat(secured.status(start("rights", "r"), token)).isEqualTo(403);
        assertThat(secured.status(start("others", "rights/"), token)).isEqualTo(403);
        assertThat(secured.status(start("rights%2F0", "rights/"), token)).isEqualTo(400);
        try (SseReader worker = open("rights", token)) {
            ackOf(worker);
            assertThat(secured.status(start("rights", "rights/a"), token))
                    .as("another prefix")
                    .isEqualTo(400);

            cluster.client.admin().revokeToken(token.id()).join();
            assertThat(worker.next()).hasToString("error  unauthenticated");
        }
    }

    @Test
    void aForgedCheckpointShowsNoOtherStream() {
        Token token = tokenFor("forged");
        cluster.appendToEach(List.of("secret/1"));
        forgeCheckpoint("forged", List.of(new Notice(StreamName.of("secret/1"), 0, Notice.NO_CUT, 0, false, 0, 1)));

        HttpResponse<String> answer = send(start("forged", "forged/"), token);

        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains("checkpoint that cannot be read");
        assertThat(FeedGroup.of(cluster.client, "forged").delete()).isTrue();
    }

    @Test
    void aCheckpointThatIsLargerThanAWorkerWouldSaveIsRefused() {
        Notice notice = new Notice(StreamName.of("huge/1"), 0, Notice.NO_CUT, 0, false, 0, 1);
        forgeCheckpoint("huge", Collections.nCopies(70_000, notice));

        HttpResponse<String> answer = send(start("huge", "huge/"), tokenFor("huge"));

        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains("larger than a worker would save");
        assertThat(FeedGroup.of(cluster.client, "huge").delete()).isTrue();
    }

    @Test
    void aCheckpointOfMoreStreamsThanAWorkerWouldSaveIsRefused() {
        Notice notice = new Notice(StreamName.of("many/1"), 0, Notice.NO_CUT, 0, false, 0, 1);
        forgeCheckpoint("many", Collections.nCopies(40_000, notice));
        Token token = tokenFor("many");

        assertThat(send(start("many", "many/"), token).body()).contains("larger than a worker would save");
        assertThat(call("GET /v1/feed", token).get("groups")).isEmpty();
    }

    @Test
    void theMetricsNameOnlyTheGroupsOfTheirCaller() throws InterruptedException {
        Token token = tokenFor("private");
        try (SseReader worker = open("private", token)) {
            ackOf(worker);

            TestCluster.eventually("its own token sees it", () -> lagSeconds("private", token) >= 0);
            assertThat(send("GET /metrics/cluster", tokenFor("stranger")).body())
                    .contains("streamlift_cluster_feed_readable 1")
                    .doesNotContain("private");
        }
    }

    @Test
    void aWorkerThatNamesItsIncarnationIsRefusedByTheNextGroupOfThatName() {
        Token token = tokenFor("named");
        String incarnation;
        try (SseReader worker = open("named", token)) {
            incarnation = worker.next().data().get("incarnation").asString();
        }
        FeedGroup group = FeedGroup.of(cluster.client, "named").prefix("named/");
        group.incarnation(Long.parseLong(incarnation)).start(_ -> {}).close();

        group.delete();
        group.start(_ -> {}).close();

        HttpResponse<String> answer = secured.send(secured.request(start("named", "named/"))
                .header("authorization", "Bearer " + token.text())
                .header("streamlift-incarnation", incarnation));
        assertThat(answer.statusCode()).isEqualTo(410);
    }

    @Test
    void aTokenThatNamesAnEarlierFeedWorksForItsOwnGroupOnly() {
        Token token = secured.token(new Grant(Right.READ, "kept/"), new Grant(Right.APPEND, "$feed/1/groups/kept/"));

        try (SseReader worker = open("kept", token)) {
            assertThat(worker.next().event()).isEqualTo("worker");
        }
        assertThat(secured.status(start("kept2", "kept/"), token)).isEqualTo(403);
    }

    @Test
    void aPartitionIsHandedOverOnlyOnceItsItemsAreAcknowledged() throws InterruptedException {
        Token token = tokenFor("handover");
        List<String> streams = TestCluster.names("handover/", 20);
        Set<String> givenToSecond = ConcurrentHashMap.newKeySet();
        try (SseReader first = open("handover", token)) {
            String ack = ackOf(first);
            cluster.appendToEach(streams);
            for (String _ : streams) {
                assertThat(first.next().event()).isEqualTo("events");
            }

            try (FeedWorker _ = FeedGroup.of(cluster.client, "handover")
                    .prefix("handover/")
                    .start(item -> givenToSecond.add(((FeedItem.OfStream) item).stream()))) {
                for (int second = 0; second < 8; second++) {
                    call(ack + "{\"through\": 0}", token);
                    Thread.sleep(1_000);
                }
                assertThat(givenToSecond).isEmpty();

                call(ack + "{\"through\": " + streams.size() + "}", token);
                TestCluster.eventually("the second worker has a partition", () -> {
                    cluster.appendToEach(streams);
                    return !givenToSecond.isEmpty();
                });
            }
        }
    }

    @Test
    void aStreamGoesOnOnceItsOwnItemIsAcknowledged() throws InterruptedException {
        Token token = tokenFor("also");
        try (SseReader worker = open("also", token)) {
            String ack = ackOf(worker);
            cluster.appendToEach(List.of("also/slow"));
            assertThat(worker.next()).hasToString("events also/slow 1");
            cluster.appendToEach(List.of("also/quick"));
            assertThat(worker.next()).hasToString("events also/quick 2");

            assertThat(call(ack + "{\"through\": 0, \"also\": [2]}", token)).hasToString("{\"unacknowledged\":1}");

            cluster.appendToEach(List.of("also/quick"));
            assertThat(worker.next()).hasToString("events also/quick 3");
        }
    }

    @Test
    void aCallerWhoseHeartbeatsStopLosesItsPartitions() throws InterruptedException {
        Token token = tokenFor("silent");
        HttpRequest.Builder start = secured.request(start("silent", "silent/"))
                .header("authorization", "Bearer " + token.text())
                .header("streamlift-heartbeats", "true");
        try (SseReader worker = new SseReader(secured.events(start))) {
            String ack = ackOf(worker);
            IntSupplier held = () ->
                    call("GET /v1/feed", token).at("/groups/0/partitions_held").asInt();
            TestCluster.eventually("it has both partitions", () -> {
                call(ack + "{\"through\": 0}", token);
                return held.getAsInt() == 2;
            });

            TestCluster.eventually("its leases have expired", Duration.ofSeconds(40), () -> held.getAsInt() == 0);
        }
    }

    @Test
    void aLimitOfBytesSlowsTheItemsAndRefusesNoAcknowledgement() throws InterruptedException {
        Token token = tokenFor("limited");
        List<String> streams = TestCluster.names("limited/", 4);
        String text = '"' + "x".repeat(50_000) + '"';
        try (SseReader worker = open("limited", token)) {
            String ack = ackOf(worker);
            cluster.cli("token limit " + token.id() + " --bytes 20KiB").succeeded();
            String probe = "POST /v1/heads {\"streams\": []" + " ".repeat(30_000) + "}";
            TestCluster.eventually("the limit holds", () -> secured.status(probe, token) == 429);

            streams.forEach(stream -> cluster.blocking.append(stream, List.of(Events.json("large", text))));

            for (String _ : streams) {
                call(ack + "{\"through\": " + worker.next().id() + "}", token);
            }
        }
    }

    /** Together they are several times the memory that the port has for answers. */
    @Test
    void theLargestEventsPassWhileNoneIsAcknowledgedAtFirst() throws InterruptedException {
        Token token = tokenFor("large");
        List<String> streams = TestCluster.names("large/", 150);
        try (SseReader worker = open("large", token)) {
            ackOf(worker);
        }
        String text = '"' + "x".repeat(1_000_000) + '"';
        streams.forEach(stream -> cluster.blocking.append(stream, List.of(Events.json("large", text))));

        try (SseReader worker = open("large", token)) {
            String ack = ackOf(worker);
            TestCluster.eventually(
                    "the worker has both partitions",
                    () -> call("GET /v1/feed", token)
                                    .at("/groups/0/partitions_held")
                                    .asInt()
                            == 2);
            Thread.sleep(5_000);
            Set<String> given = new HashSet<>();
            while (given.size() < streams.size()) {
                SseReader.Message item = worker.next();
                given.add(item.stream());
                call(ack + "{\"through\": " + item.id() + "}", token);
            }
            assertThat(given).containsExactlyInAnyOrderElementsOf(streams);
        }
    }

    @Test
    void aWorkerThatAcknowledgesNothingIsEnded() throws InterruptedException {
        Token token = tokenFor("stalled");
        try (SseReader worker = open("stalled", token)) {
            ackOf(worker);
            cluster.appendToEach(List.of("stalled/1"));

            assertThat(worker.next()).hasToString("events stalled/1 1");
            assertThat(worker.next()).hasToString("error  refused");
            TestCluster.eventually(
                    "its partitions are free",
                    () -> call("GET /v1/feed", token)
                                    .at("/groups/0/partitions_held")
                                    .asInt()
                            == 0);
        }
    }

    private void forgeCheckpoint(String group, List<Notice> unfinished) {
        WireWriter checkpoint = new WireWriter();
        checkpoint.string(group + "/");
        checkpoint.varint(0);
        checkpoint.list(unfinished, Notice::write);
        checkpoint.fixed64(0);
        checkpoint.varint(0);
        byte[] lease = new LeaseEvent(LeaseEvent.NOBODY, checkpoint.toByteArray()).encode();
        cluster.blocking.append(
                groups + group + "/0",
                List.of(new Event(UUID.randomUUID(), LeaseEvent.TYPE, new byte[0], lease, false)));
    }

    private Token tokenFor(String group) {
        return secured.token(new Grant(Right.READ, group + "/"), new Grant(Right.APPEND, groups + group + "/"));
    }

    private static String start(String group, String prefix) {
        return "POST /v1/feed/groups/" + group + "/workers {\"prefix\": \"" + prefix + "\"}";
    }

    private SseReader open(String group, Token token) {
        return new SseReader(secured.events(start(group, group + "/"), token));
    }

    /** Takes the first message, and gives the request for acknowledging, less its body. */
    @CanIgnoreReturnValue
    private static String ackOf(SseReader worker) {
        return "POST /v1/feed/workers/" + worker.next().data().get("id").asString() + "/ack ";
    }

    /** Not a number if the scrape lacks it. */
    private double lagSeconds(String group, Token token) {
        String series = "streamlift_cluster_feed_group_lag_seconds{group=\"" + group + "\"} ";
        return send("GET /metrics/cluster", token)
                .body()
                .lines()
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findAny()
                .orElse(Double.NaN);
    }

    @CanIgnoreReturnValue
    private JsonNode call(String line, Token token) {
        HttpResponse<String> answer = send(line, token);
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        return JsonMapper.shared().readTree(answer.body());
    }

    /** A busy machine may refuse. */
    private HttpResponse<String> send(String line, Token token) {
        HttpResponse<String> answer;
        do {
            answer = secured.send(secured.request(line).header("authorization", "Bearer " + token.text()));
        } while (answer.statusCode() == 503);
        return answer;
    }
}
