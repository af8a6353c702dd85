package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.cli.Main;
import io.streamlift.client.Events;
import io.streamlift.client.Head;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sets of tails, heads and times, as a gateway with a token uses them. Each test has a prefix of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class ManyStreamsTest {
    private final SecuredCluster secured;
    private final TestCluster cluster;

    ManyStreamsTest() throws IOException, GeneralSecurityException {
        secured = new SecuredCluster("many-streams");
        cluster = secured.cluster;
    }

    @AfterAll
    void stop() {
        secured.close();
    }

    @Test
    void tailsAreAddedDroppedAndResumed() {
        Token token = reader("set/");
        cluster.appendToEach(List.of("set/a", "set/a", "set/b"));
        try (SseReader set = open(token, "{'add': [{'stream': 'set/a', 'from': 1}]}")) {
            String patch = "PATCH /v1/tails/" + idOf(set) + " ";
            assertThat(next(set, 2)).containsExactly("open set/a 0", "message set/a 1");

            String both = "{'add': [{'stream': 'set/a'}, {'stream': 'set/b', 'from': 'end'}]}";
            assertThat(call(patch + both, token)).hasToString("{\"tails\":2}");
            assertThat(next(set, 1)).as("a stream that is in the set goes on").containsExactly("open set/b 0");

            call(patch + "{'drop': ['set/a', 'set/never']}", token);
            cluster.appendToEach(List.of("set/a"));
            cluster.appendToEach(List.of("set/b"));
            assertThat(next(set, 2)).containsExactly("dropped set/a", "message set/b 1");
        }
        try (SseReader set = open(token, "{'add': [{'stream': 'set/a', 'after': '1'}]}")) {
            assertThat(next(set, 3)).containsExactly("tails", "open set/a 1", "message set/a 2");
        }
    }

    @Test
    void aTailThatStartsBeyondTheEndIsResumedFromTheIdOfItsOpening() {
        Token token = reader("ahead/");
        cluster.appendToEach(List.of("ahead/a"));
        String id;
        try (SseReader set = open(token, "{'add': [{'stream': 'ahead/a', 'from': 3}]}")) {
            next(set, 1);
            id = set.next().id();
        }
        try (SseReader set = open(token, "{'add': [{'stream': 'ahead/a', 'after': '" + id + "'}]}")) {
            assertThat(next(set, 2)).containsExactly("tails", "open ahead/a +2");
            cluster.appendToEach(List.of("ahead/a", "ahead/a", "ahead/a"));
            assertThat(next(set, 1)).containsExactly("message ahead/a 3");
        }
    }

    @Test
    void eachTailFailsAloneAndARevocationEndsThemAll() {
        Token token = reader("alone/");
        cluster.appendToEach(List.of("alone/gone", "alone/short", "alone/well", "secret"));
        String body = "{'add': [{'stream': 'secret'}, {'stream': 'alone/short', 'after': '5'},"
                + " {'stream': 'alone/gone', 'from': 'end'}, {'stream': 'alone/well', 'from': 'end'}]}";
        try (SseReader set = open(token, body)) {
            String patch = "PATCH /v1/tails/" + idOf(set) + " {}";
            assertThat(next(set, 4))
                    .containsExactlyInAnyOrder(
                            "failed secret forbidden",
                            "failed alone/short lost",
                            "open alone/gone 0",
                            "open alone/well 0");
            assertThat(secured.status(patch, reader("alone/")))
                    .as("another token")
                    .isEqualTo(404);

            cluster.client.retention("alone/gone").deleteForGood().join();
            assertThat(next(set, 1)).containsExactly("failed alone/gone deleted");
            cluster.appendToEach(List.of("alone/well"));
            assertThat(next(set, 1)).containsExactly("message alone/well 1");
            assertThat(call(patch, token)).hasToString("{\"tails\":1}");

            cluster.client.admin().revokeToken(token.id()).join();
            assertThat(next(set, 1)).containsExactly("error  unauthenticated");
        }
    }

    /** The backlog is three times the port's memory, and the stalled reader must hold up no other. */
    @Test
    void aReaderThatStallsIsPausedAndMissesNothing() throws InterruptedException {
        Token token = reader("stalled/");
        List<String> streams = TestCluster.names("stalled/", 1_000);
        cluster.appendToEach(streams);
        String body = streams.stream()
                .map(stream -> "{'stream': '" + stream + "', 'from': 1}")
                .collect(Collectors.joining(",", "{'add': [", "]}"));
        byte[] data = new byte[50_000];
        try (SseReader stalled = open(token, body);
                SseReader quick = open(token, body)) {
            next(stalled, 1 + streams.size());
            next(quick, 1 + streams.size());
            TestCluster.eventually("they share", () -> gauge("http_subscriptions", token) == streams.size());
            assertThat(gauge("http_tails", token)).isGreaterThanOrEqualTo(2 * streams.size());

            Thread writer = Thread.ofVirtual().start(() -> {
                for (int round = 0; round < 4; round++) {
                    streams.forEach(stream -> cluster.blocking.append(stream, List.of(Events.binary("", data))));
                }
            });
            Map<String, Long> stalledAt = new HashMap<>();
            Map<String, Long> quickAt = new HashMap<>();
            for (int events = 0; events < 4 * streams.size(); events++) {
                requireNext(quick.next(), quickAt);
                if (events % 20 == 0) {
                    // A reader that takes nothing for a minute is cut off.
                    requireNext(stalled.next(), stalledAt);
                }
            }
            writer.join();
            while (!stalledAt.equals(quickAt)) {
                requireNext(stalled.next(), stalledAt);
            }
            TestCluster.eventually("they share again", () -> gauge("http_subscriptions", token) == streams.size());
        }
        TestCluster.eventually(
                "all is given back", () -> gauge("http_subscriptions", token) == 0 && gauge("http_tails", token) == 0);
    }

    @Test
    void headsAreReadAloneAndWithinTheTokensRights() {
        Token token = reader("heads/");
        cluster.appendToEach(List.of("heads/a", "heads/a", "heads/a", "heads/gone", "other"));
        cluster.client.retention("heads/a").truncateBefore(1).join();
        cluster.client.retention("heads/gone").deleteForGood().join();

        JsonNode heads =
                call("POST /v1/heads {'streams': ['heads/a', 'other', 'heads/gone', 'heads/none', 'heads/a']}", token);

        assertThat(heads.get("heads").valueStream())
                .map(head -> head.has("error")
                        ? head.get("error").asString()
                        : head.get("first_position") + " to " + head.get("next_position"))
                .containsExactly("1 to 3", "forbidden", "deleted", "0 to 0", "1 to 3");
        String tooMany = String.join(",", Collections.nCopies(Head.MAX_STREAMS + 1, "\"heads/a\""));
        assertThat(secured.status("POST /v1/heads {\"streams\": [" + tooMany + "]}", token))
                .isEqualTo(400);
        try (var client = secured.connect(token)) {
            assertThat(client.blocking().heads(List.of("heads/a", "other")))
                    .satisfiesExactly(
                            head -> assertThat(head).isEqualTo(new Head.Found("heads/a", 1, 3)),
                            head -> assertThat(head).isInstanceOf(Head.Failed.class));
        }
        Cli command = cluster.cli("stream heads heads/a heads/gone");
        assertThat(command.out()).startsWith("heads/a  1  3\nheads/gone  deleted");
        assertThat(command.exitCode()).isEqualTo(1);
    }

    @Test
    void eachAppendOfABatchIsJudgedAloneAndCountsAsARequest() throws InterruptedException {
        Token token = secured.token(new Grant(Right.APPEND, "batch/"));
        String event = "'events': [{'data': 1}]";
        String mixed =
                "{'stream': 'batch/a', %s}, {'stream': 'other', %s}, {'stream': 'batch/b', 'expected_position': 3, %s}"
                        .formatted(event, event, event);
        cluster.appendToEach(List.of("batch/a", "batch/b"));

        assertThat(outcomes(mixed, token)).containsExactlyInAnyOrder("0 stored", "1 forbidden", "2 wrong_position");

        String lastIsBad = "POST /v1/batch {'appends': [{'stream': 'batch/never', %s}, {%s}]}".formatted(event, event);
        assertThat(secured.status(lastIsBad.replace('\'', '"'), token)).isEqualTo(400);
        assertThat(cluster.blocking.heads(List.of("batch/never"))).containsExactly(new Head.Found("batch/never", 0, 0));
        cluster.cli("token limit " + token.id() + " --requests 10").succeeded();
        String many = String.join(",", Collections.nCopies(100, "{'stream': 'batch/a', " + event + "}"));
        TestCluster.eventually(
                "most are over the limit",
                () -> outcomes(many, token).stream()
                                .filter(outcome -> outcome.endsWith(" rate_limited"))
                                .count()
                        > 50);
    }

    private List<String> outcomes(String appends, Token token) {
        return text("POST /v1/batch {\"appends\": [" + appends.replace('\'', '"') + "]}", token)
                .lines()
                .map(JsonMapper.shared()::readTree)
                .map(line -> line.get("index") + " " + line.path("error").asString("stored"))
                .toList();
    }

    @Test
    void headsComeWithTheLastEventsThatFitInTheAnswer() {
        Token token = reader("last/");
        cluster.appendToEach(List.of("last/a", "last/cleared"));
        cluster.blocking.append("last/a", List.of(Events.json("posted", "{\"text\":\"hi\"}")));
        cluster.client.retention("last/cleared").delete().join();
        List<String> large = TestCluster.names("last/large", 100);
        large.forEach(stream -> cluster.blocking.append(stream, List.of(Events.binary("", new byte[100_000]))));

        JsonNode heads = call(
                "POST /v1/heads {'streams': ['last/a', 'last/cleared', 'last/none', 'other'], 'last': true}", token);

        assertThat(heads.get("heads").valueStream())
                .map(head -> head.path("last").path("data").toString())
                .containsExactly("{\"text\":\"hi\"}", "", "", "");
        try (var client = secured.connect(token)) {
            assertThat(client.blocking().headsWithLastEvents(large))
                    .allSatisfy(each -> assertThat(each.last()).isNotNull());
            assertThat(client.withMaxReadBytes(250_000).blocking().headsWithLastEvents(large))
                    .allSatisfy(each ->
                            assertThat(each.head() instanceof Head.Found).isEqualTo(each.last() != null))
                    .filteredOn(each -> each.last() != null)
                    .hasSize(3);
        }
        String body = JsonMapper.shared().writeValueAsString(Map.of("streams", large, "last", true));
        String cutShort = secured.send(
                        secured.request("POST /v1/heads " + body).header("authorization", "Bearer " + token.text()))
                .body();
        assertThat(cutShort).contains("no room for this stream's last event").hasSizeLessThan(6 << 20);
    }

    @Test
    void tailsThatAskForItHearThatTheirStreamWasCleared() throws InterruptedException {
        Token token = reader("clear/");
        cluster.appendToEach(List.of("clear/a", "clear/a"));
        String body = "{'add': [{'stream': 'clear/a', 'after': '1'}]}";
        String asking = "POST /v1/tails?truncations=true " + body.replace('\'', '"');
        try (SseReader unasked = open(token, body);
                SseReader set = new SseReader(secured.events(asking, token));
                Stream<String> single =
                        secured.events("GET /v1/streams/clear%2Fa/events?from=2&truncations=true", token);
                var cursor = cluster.blocking.subscribe("clear/a", 2)) {
            next(unasked, 2);
            next(set, 2);

            cluster.client.retention("clear/a").delete().join();

            assertThat(set.next().data()).hasToString("{\"stream\":\"clear/a\",\"first_kept\":2}");
            assertThat(single.dropWhile(line -> !line.startsWith("event:")).limit(2))
                    .containsExactly("event: truncated", "data: {\"first_kept\":2}");
            try (SseReader wasAway = new SseReader(secured.events(asking, token))) {
                assertThat(next(wasAway, 3)).containsExactly("tails", "open clear/a 1", "truncated clear/a");
            }
            cluster.appendToEach(List.of("clear/a"));
            assertThat(cursor.poll(TestCluster.PATIENCE)).hasSize(1);
            assertThat(cursor.firstKept()).isEqualTo(2);
            assertThat(next(unasked, 1)).containsExactly("message clear/a 2");
            assertThat(next(set, 1)).containsExactly("message clear/a 2");
        }
    }

    @Test
    void anyNodeTakesAChangeOfASetFromItsOwnToken() throws InterruptedException {
        Token token = reader("anywhere/");
        Token other = reader("anywhere/");
        cluster.appendToEach(List.of("anywhere/a"));
        try (SseReader set = open(token, "{}")) {
            String id = idOf(set);
            BiFunction<String, Token, Integer> patchElsewhere = (target, bearer) -> secured.send(secured.request(
                                    "PATCH / {\"add\": [{\"stream\": \"anywhere/a\"}]}")
                            .uri(URI.create(secured.local.nodes().getLast().http() + "/v1/tails/" + target))
                            .header("authorization", "Bearer " + bearer.text()))
                    .statusCode();

            TestCluster.eventually("another token is turned away", () -> patchElsewhere.apply(id, other) == 404);
            TestCluster.eventually("the change is made", () -> patchElsewhere.apply(id, token) < 500);

            assertThat(next(set, 2)).containsExactly("open anywhere/a -1", "message anywhere/a 0");
            assertThat(patchElsewhere.apply(id.replaceFirst("^[0-9]+", "999"), token))
                    .isEqualTo(404);
        }
    }

    @Test
    void aSetFollowsOneStreamUnderSeveralKeys() {
        Token token = reader("keys/");
        cluster.appendToEach(List.of("keys/a"));
        try (SseReader set = open(token, "{'add': [{'stream': 'keys/a', 'key': 'live', 'from': 'end'}]}")) {
            String patch = "PATCH /v1/tails/" + idOf(set) + " ";
            assertThat(set.next().data().get("key").asString()).isEqualTo("live");

            call(patch + "{'add': [{'stream': 'keys/a', 'key': 'history'}]}", token);
            assertThat(next(set, 3)).containsExactly("open keys/a -1", "events keys/a", "message keys/a 0");
            assertThat(call(patch + "{'drop': ['history', 'keys/a']}", token)).hasToString("{\"tails\":1}");
            cluster.appendToEach(List.of("keys/a"));

            assertThat(next(set, 1)).containsExactly("dropped keys/a");
            assertThat(set.next().data().get("key").asString()).isEqualTo("live");
            assertThat(next(set, 1)).containsExactly("message keys/a 1");
        }
    }

    @Test
    void newStreamsGetTheLimitsOfTheirPrefix() {
        cluster.appendToEach(List.of("brief/old"));
        cluster.cli("stream defaults --prefix foreign/ --max-age 90d").succeeded();
        try (var tenant = secured.connect(secured.token(new Grant(Right.ADMIN, "brief/")))) {
            tenant.admin().retentionDefaults().set("brief/", 0, 2).join();

            assertThat(tenant.admin().retentionDefaults().list().join())
                    .map(RetentionDefault::prefix)
                    .containsExactly("brief/");
            assertThatThrownBy(() -> tenant.admin()
                            .retentionDefaults()
                            .remove("foreign/")
                            .join())
                    .hasMessageContaining("no admin right");
        }
        for (int i = 0; i < 3; i++) {
            cluster.appendToEach(List.of("brief/old", "brief/new"));
        }

        assertThat(cluster.blocking.heads(List.of("brief/old", "brief/new")))
                .containsExactly(new Head.Found("brief/old", 0, 4), new Head.Found("brief/new", 1, 3));
        assertThat(cluster.cli("stream defaults --prefix foreign/ --remove")
                        .succeeded()
                        .out())
                .isEqualTo("A new stream under brief/ keeps the last 2 for ever.\n");
        cluster.cli("stream defaults --max-count 1").failedSaying("needs --prefix");
    }

    @Test
    void oneChangeLimitsEveryStreamOfAPrefix() {
        List<String> streams = TestCluster.names("aging/", 1_000);
        cluster.appendToEach(streams);
        cluster.appendToEach(streams);

        cluster.cli("stream defaults --prefix aging/ --max-count 1 --existing").succeeded();

        assertThat(cluster.blocking.heads(streams))
                .isEqualTo(streams.stream()
                        .map(stream -> new Head.Found(stream, 1, 2))
                        .toList());
        cluster.cli("stream defaults --prefix aging/ --remove --existing").failedSaying("--existing needs");
        cluster.cli("stream defaults --prefix aging/ --remove").succeeded();
    }

    @Test
    void aReadFromATimeLeavesNothingOutWhereTimesFall() {
        // The time in seconds is the position plus 1,000, but for one event that is far ahead and a run that is far
        // behind.
        LongUnaryOperator secondOf = at -> at == 2_600 ? 9_000 : at >= 700 && at < 2_300 ? 5 : at + 1_000;
        List<EventBlock> events = LongStream.range(0, 3_000)
                .mapToObj(at -> EventBlock.timed(Events.json("t", "{}"), secondOf.applyAsLong(at) * 1_000))
                .toList();
        for (int at = 0; at < events.size(); at += 500) {
            cluster.client
                    .transfer(StreamName.of("fall/a"))
                    .importEvents(at, EventBlock.concat(events.subList(at, at + 500)))
                    .join();
        }

        for (long second : new long[] {1, 5, 1_100, 1_699, 2_000, 3_400, 3_700, 8_000, 9_001}) {
            Instant time = Instant.ofEpochSecond(second);
            assertThat(cluster.blocking.positionAt("fall/a", time))
                    .isEqualTo(LongStream.range(0, 3_000)
                            .filter(at -> secondOf.applyAsLong(at) >= second)
                            .min()
                            .orElse(3_000));
            assertThat(positions(
                            "GET /v1/streams/fall%2Fa/events?limit=1&direction=backward&from_time=" + time,
                            reader("fall/")))
                    .isEqualTo(
                            LongStream.range(0, 3_000).filter(at -> secondOf.applyAsLong(at) <= second).max().stream()
                                    .boxed()
                                    .toList());
        }
    }

    @Test
    void aReadFromATimeThatLiesAheadIsRightWhileEventsComeAndGo() {
        Token token = reader("racing/");
        cluster.appendToEach(List.of("racing/a"));
        cluster.client.retention("racing/a").limit(0, 1).join();
        AtomicBoolean done = new AtomicBoolean();
        var posting = CompletableFuture.runAsync(
                () -> {
                    while (!done.get()) {
                        cluster.appendToEach(List.of("racing/a"));
                    }
                },
                Thread.ofVirtual()::start);

        String read = "GET /v1/streams/racing%2Fa/events?from_time=2999-01-01T00:00:00Z";
        try {
            for (int round = 0; round < 100; round++) {
                assertThat(positions(read, token)).isEmpty();
                assertThat(positions(read + "&direction=backward", token)).hasSize(1);
            }
        } finally {
            done.set(true);
            posting.join();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--from=0", "--backward"})
    void theCommandFailsIfADeletionTakesAllThatItHadYetToRead(String start) {
        String stream = "cut/" + start;
        cluster.client
                .append(
                        stream,
                        Stream.generate(() -> Events.json("t", "{}"))
                                .limit(1_500)
                                .toList())
                .join();
        PrintWriter deleting = new PrintWriter(new StringWriter() {
            @Override
            public void write(String text, int offset, int length) {
                if (getBuffer().isEmpty()) {
                    cluster.client.retention(stream).delete().join();
                }
                super.write(text, offset, length);
            }
        });
        StringWriter err = new StringWriter();

        int exitCode = Main.commandLine()
                .setOut(deleting)
                .setErr(new PrintWriter(err))
                .execute("read", stream, start, "--dir", cluster.local.dir().toString());

        assertThat(exitCode).isEqualTo(1);
        assertThat(err.toString()).contains("deleted during the read");
    }

    @Test
    void readsAndTailsBeginAtATime() {
        Token token = reader("time/");
        // Positions 0 to 99, two at each even second.
        for (int position = 0; position < 100; position++) {
            cluster.client
                    .transfer(StreamName.of("time/a"))
                    .importEvents(position, EventBlock.timed(Events.json("t", "{}"), 2_000 + position / 2 * 2_000L))
                    .join();
        }
        cluster.client.retention("time/a").truncateBefore(10).join();

        for (int second = 0; second < 105; second++) {
            assertThat(cluster.blocking.positionAt("time/a", Instant.ofEpochSecond(second)))
                    .isEqualTo(Math.clamp((second - 1) / 2 * 2L, 10, 100));
        }
        assertThat(cluster.blocking.positionAt("time/none", Instant.EPOCH)).isZero();
        String read = "GET /v1/streams/time%2Fa/events?limit=1&from_time=";
        assertThat(positions(read + "1970-01-01T01:00:20%2B01:00", token)).containsExactly(18L);
        assertThat(positions(read + "1970-01-01T00:00:20.0001Z", token)).containsExactly(20L);
        assertThat(positions(read + "1970-01-01T00:00:20Z&direction=backward", token))
                .containsExactly(19L);
        assertThat(positions(read + "1970-01-01T00:00:01Z&direction=backward", token))
                .isEmpty();
        assertThat(positions(read + "2999-01-01T00:00:00Z", token)).isEmpty();
        assertThat(secured.status(read + "1970-01-01T00:00:20", token))
                .as("no zone")
                .isEqualTo(400);
        assertThat(secured.status(read + "1970-01-01T00:00:20Z&from=3", token)).isEqualTo(400);
        try (Stream<String> lines =
                secured.events("GET /v1/streams/time%2Fa/events?from_time=1970-01-01T00:00:20Z", token)) {
            assertThat(lines.filter(line -> line.startsWith("id: ")).limit(2)).containsExactly("id: 17", "id: 18");
        }
        for (String command : List.of("read", "tail")) {
            assertThat(cluster.json(command + " time/a --limit 1 --from-time 1970-01-01T00:00:20Z")
                            .get("position")
                            .asLong())
                    .isEqualTo(18);
        }
        assertThat(cluster.json("read time/a --limit 1 --backward --from-time 1h")
                        .get("position")
                        .asLong())
                .isEqualTo(99);
    }

    private static void requireNext(SseReader.Message message, Map<String, Long> reached) {
        long expected = reached.merge(message.stream(), 1L, Long::sum);
        assertThat(message).hasToString("message " + message.stream() + " " + expected);
    }

    private Token reader(String prefix) {
        return secured.token(new Grant(Right.READ, prefix));
    }

    private SseReader open(Token token, String body) {
        return new SseReader(secured.events("POST /v1/tails " + body.replace('\'', '"'), token));
    }

    private static String idOf(SseReader set) {
        return set.next().data().get("id").asString();
    }

    private static List<String> next(SseReader set, int count) {
        return Stream.generate(set::next)
                .limit(count)
                .map(SseReader.Message::toString)
                .toList();
    }

    private List<Long> positions(String line, Token token) {
        return call(line, token)
                .get("events")
                .valueStream()
                .map(event -> event.get("position").asLong())
                .toList();
    }

    private JsonNode call(String line, Token token) {
        return JsonMapper.shared().readTree(text(line.replace('\'', '"'), token));
    }

    private double gauge(String name, Token token) {
        return Double.parseDouble(
                text("GET /metrics", token).replaceFirst("(?s).*\\nstreamlift_" + name + " (\\S+).*", "$1"));
    }

    /** A busy machine may refuse. */
    private String text(String line, Token token) {
        HttpResponse<String> answer;
        do {
            answer = secured.send(secured.request(line).header("authorization", "Bearer " + token.text()));
        } while (answer.statusCode() == 503 || answer.body().contains("\"refused\""));
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        return answer.body();
    }
}
