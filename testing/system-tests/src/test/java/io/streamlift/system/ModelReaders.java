package io.streamlift.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Head;
import io.streamlift.client.HeadWithEvent;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.stream.StoredEvent;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The same questions through each interface, for {@link ReadModelTest}. One thread uses it. */
final class ModelReaders implements AutoCloseable {
    enum Way {
        JAVA,
        HTTP,
        TYPESCRIPT,
        SCAN,
        GRPC,
        COMMAND
    }

    /** Without a position, it reads from an end. For a scan, the limit is that of each page. */
    record Question(String stream, @Nullable Long from, boolean backward, int limit) {}

    record Seen(long position, UUID id) {}

    /** {@code stopped} is whether the reader was told that the stream goes on. */
    record Answer(List<Seen> events, boolean stopped) {}

    record SeenHead(long firstKept, long end, @Nullable Seen last) {}

    private final TestCluster cluster;
    private final String address;
    private final HttpClient http = HttpClient.newHttpClient();
    private final Process node;
    private final PrintStream questions;
    private final BufferedReader answers;

    ModelReaders(TestCluster cluster, String library) throws IOException {
        this.cluster = cluster;
        address = cluster.local.process("node-1").http();
        String grpc = Cli.run("cluster status --json --dir " + cluster.local.dir())
                .json()
                .get("nodes")
                .get(0)
                .get("grpc")
                .asString();
        node = new ProcessBuilder("node", "src/test/node/reads/reader.js", library, address, grpc)
                .redirectErrorStream(true)
                .start();
        questions = new PrintStream(node.getOutputStream(), true, UTF_8);
        answers = node.inputReader();
    }

    Answer read(Way way, Question asked) throws IOException, InterruptedException {
        return switch (way) {
            case JAVA -> inJava(asked);
            case HTTP -> {
                String query = "?limit=" + asked.limit + (asked.backward ? "&direction=backward" : "")
                        + (asked.from == null ? "" : "&from=" + asked.from);
                yield answerIn(
                        send(HttpRequest.newBuilder(
                                URI.create(address + "/v1/streams/" + asked.stream + "/events" + query))),
                        "more");
            }
            case TYPESCRIPT -> answerIn(inNode("read", asked), "overtaken");
            case SCAN -> answerIn(inNode("scan", asked), "overtaken");
            case GRPC -> answerIn(inNode("grpc", asked), "overtaken");
            case COMMAND -> byCommand(asked);
        };
    }

    /** Only Java, HTTP and TypeScript have heads. */
    SeenHead head(Way way, String stream) throws IOException, InterruptedException {
        if (way == Way.JAVA) {
            HeadWithEvent answer =
                    cluster.blocking.headsWithLastEvents(List.of(stream)).getFirst();
            Head.Found head = (Head.Found) answer.head();
            return new SeenHead(
                    head.firstPosition(), head.nextPosition(), answer.last() == null ? null : seen(answer.last()));
        }
        var request = HttpRequest.newBuilder(URI.create(address + "/v1/heads"))
                .POST(HttpRequest.BodyPublishers.ofString("{\"streams\": [\"" + stream + "\"], \"last\": true}"));
        JsonNode head;
        do {
            head = way == Way.HTTP
                    ? send(request).get("heads").get(0)
                    : inNode("head", new Question(stream, null, true, 1));
        } while (head.path("error").asString("").equals("refused"));
        return new SeenHead(
                head.required("first_position").asLong(),
                head.required("next_position").asLong(),
                head.has("last") ? seen(head.get("last")) : null);
    }

    private Answer inJava(Question asked) {
        List<StoredEvent> events = asked.backward
                ? cluster.blocking.readBackward(
                        asked.stream, asked.from == null ? StreamliftClient.END : asked.from, asked.limit)
                : cluster.blocking.read(asked.stream, asked.from == null ? 0 : asked.from, asked.limit);
        return new Answer(events.stream().map(ModelReaders::seen).toList(), false);
    }

    private Answer byCommand(Question asked) {
        Cli run = cluster.cli("read " + asked.stream + " --json --limit " + asked.limit
                + (asked.backward ? " --backward" : "") + (asked.from == null ? "" : " --from " + asked.from));
        if (run.exitCode() != 0) {
            assertThat(run.err()).contains("was deleted during the read");
        }
        return new Answer(run.jsonLines().stream().map(ModelReaders::seen).toList(), run.exitCode() != 0);
    }

    private JsonNode inNode(String way, Question asked) throws IOException {
        var question = JsonMapper.shared()
                .createObjectNode()
                .put("way", way)
                .put("stream", asked.stream)
                .put("backward", asked.backward)
                .put("limit", asked.limit);
        questions.println(asked.from == null ? question : question.put("from", asked.from));
        String line = answers.readLine();
        if (line == null || !line.startsWith("{")) {
            throw new AssertionError("the reader has failed at " + question + ": " + line + " "
                    + answers.lines().toList());
        }
        return JsonMapper.shared().readTree(line);
    }

    /** A busy node may refuse. */
    private JsonNode send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> answer;
        do {
            answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        } while (answer.statusCode() == 503);
        assertThat(answer.statusCode()).as(answer::body).isEqualTo(200);
        return JsonMapper.shared().readTree(answer.body());
    }

    private static Answer answerIn(JsonNode json, String flag) {
        return new Answer(
                json.required("events").valueStream().map(ModelReaders::seen).toList(), json.has(flag));
    }

    private static Seen seen(JsonNode event) {
        return new Seen(
                event.required("position").asLong(),
                UUID.fromString(event.required("id").asString()));
    }

    private static Seen seen(StoredEvent event) {
        return new Seen(event.position(), event.event().id());
    }

    @Override
    public void close() {
        node.destroyForcibly();
        http.shutdownNow();
    }
}
