package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;

import io.streamlift.local.Build;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Uses a cluster through the HTTP API of its last node, since this build's client does not talk to the first two releases. */
record OldCluster(LocalCluster local) {
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    /** Stops the nodes, then the members, and starts them all on that build. */
    void restartOn(Build build) {
        local.stop();
        local.processes().forEach(process -> process.use(build));
        local.start(local.processes());
    }

    void awaitHealthy() throws InterruptedException {
        eventually(
                "the cluster is healthy",
                () -> ask("GET", "/v1/cluster", "")
                        .filter(status -> status.get("healthy").asBoolean())
                        .isPresent());
    }

    void append(String stream) {
        append(stream, UUID.randomUUID());
    }

    void append(String stream, UUID id) {
        require("POST", stream, "/events", "{\"events\": [{\"id\": \"" + id + "\", \"data\": 1}]}");
    }

    JsonNode events(String stream) {
        return require("GET", stream, "/events", "").get("events");
    }

    LocalProcess homeOf(String stream) {
        return local.process(require("GET", stream, "", "").get("nodes").get(0).asString());
    }

    /** Repeats a request about a stream until it succeeds. */
    JsonNode require(String method, String stream, String rest, String body) {
        String path = "/v1/streams/" + URLEncoder.encode(stream, StandardCharsets.UTF_8) + rest;
        long deadlineNanos = System.nanoTime() + TestCluster.PATIENCE.toNanos();
        Optional<JsonNode> answer = ask(method, path, body);
        while (answer.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            answer = ask(method, path, body);
        }
        return answer.orElseThrow(() -> new AssertionError(method + " " + path + " did not succeed"));
    }

    private Optional<JsonNode> ask(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(local.nodes().getLast().http() + path))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(Duration.ofSeconds(20))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        try {
            HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
            return response.statusCode() < 300
                    ? Optional.of(JsonMapper.shared().readTree(response.body()))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
