package io.streamlift.cli.trial.interfaces;

import io.streamlift.client.Credentials;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/** HTTP/1.1. It finds what it needs in the answers without parsing them, so as to leave the cores to the servers. */
final class HttpCaller implements Api {
    private static final String POSITION = "\"position\":";
    private static final String STREAM = "{\"stream\":\"";

    private final HttpClient http;
    private final String token;
    private final List<String> nodes;
    private final boolean inSets;
    private final AtomicInteger turn = new AtomicInteger();

    /** With {@code inSets} the streams of one call are followed over one connection, and otherwise over one each. */
    HttpCaller(LocalCluster cluster, boolean inSets) {
        this(cluster, Credentials.NONE, inSets);
    }

    HttpCaller(LocalCluster cluster, Credentials credentials, boolean inSets) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run);
        SSLContext tls = credentials.tls();
        http = (tls == null ? builder : builder.sslContext(tls)).build();
        token = credentials.token();
        nodes = cluster.nodes().stream().map(LocalProcess::http).toList();
        this.inSets = inSets;
    }

    @Override
    public CompletableFuture<?> append(String stream, String json) {
        String body = "{\"events\":[{\"id\":\"" + UUID.randomUUID() + "\",\"type\":\"posted\",\"data\":" + json + "}]}";
        return send(request("/v1/streams/" + stream + "/events").POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    @Override
    public CompletableFuture<List<Long>> read(String stream, long from, int limit) {
        return send(request("/v1/streams/" + stream + "/events?from=" + from + "&limit=" + limit))
                .thenApply(HttpCaller::positionsIn);
    }

    @Override
    public CompletableFuture<?> follow(List<String> streams, ObjLongConsumer<String> listener) {
        return inSets
                ? followSet(streams, listener)
                : CompletableFuture.allOf(streams.stream()
                        .map(stream -> followOne(stream, listener))
                        .toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private CompletableFuture<?> followOne(String stream, ObjLongConsumer<String> listener) {
        HttpRequest.Builder request =
                request("/v1/streams/" + stream + "/events?from=end").header("accept", "text/event-stream");
        CompletableFuture<Boolean> opened = new CompletableFuture<>();
        listen(request, opened, line -> {
            if (line.startsWith("id: ")) {
                opened.complete(true);
            }
            positionsIn(line).forEach(position -> listener.accept(stream, position));
        });
        return opened;
    }

    private CompletableFuture<?> followSet(List<String> streams, ObjLongConsumer<String> listener) {
        String body = streams.stream()
                .map(stream -> STREAM + stream + "\",\"from\":\"end\"}")
                .collect(Collectors.joining(",", "{\"add\":[", "]}"));
        CompletableFuture<Boolean> opened = new CompletableFuture<>();
        AtomicInteger unopened = new AtomicInteger(streams.size());
        listen(request("/v1/tails").POST(HttpRequest.BodyPublishers.ofString(body)), opened, line -> {
            if (line.equals("event: open") && unopened.decrementAndGet() == 0) {
                opened.complete(true);
            }
            for (long position : positionsIn(line)) {
                int name = line.indexOf(STREAM) + STREAM.length();
                listener.accept(line.substring(name, line.indexOf('"', name)), position);
            }
        });
        return opened;
    }

    private void listen(HttpRequest.Builder request, CompletableFuture<?> opened, Consumer<String> lines) {
        Flow.Subscriber<String> reader = new Flow.Subscriber<>() {
            @Override
            public void onSubscribe(Flow.Subscription body) {
                body.request(Long.MAX_VALUE);
            }

            @Override
            public void onNext(String line) {
                lines.accept(line);
            }

            @Override
            public void onError(Throwable failure) {}

            @Override
            public void onComplete() {}
        };
        var _ = http.sendAsync(request.build(), HttpResponse.BodyHandlers.fromLineSubscriber(reader))
                .whenComplete((_, failure) ->
                        opened.completeExceptionally(new IllegalStateException("a tail has ended", failure)));
    }

    private HttpRequest.Builder request(String path) {
        var request = HttpRequest.newBuilder(URI.create(nodes.get(turn.getAndIncrement() % nodes.size()) + path));
        return token.isEmpty() ? request : request.header("authorization", "Bearer " + token);
    }

    private CompletableFuture<String> send(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(answer -> {
                    if (answer.statusCode() != 200) {
                        throw new IllegalStateException(answer.body());
                    }
                    return answer.body();
                });
    }

    private static List<Long> positionsIn(String text) {
        List<Long> positions = new ArrayList<>();
        for (int at = text.indexOf(POSITION); at >= 0; at = text.indexOf(POSITION, at + 1)) {
            positions.add(Long.parseLong(text, at + POSITION.length(), text.indexOf(',', at), 10));
        }
        return positions;
    }
}
