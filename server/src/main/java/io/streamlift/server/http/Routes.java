package io.streamlift.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftClient;
import io.streamlift.server.access.Caller;
import io.streamlift.server.access.Gate;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Which request goes where. */
final class Routes {
    private final Gate gate;
    private final Supplier<StreamliftClient> client;
    private final BooleanSupplier serving;
    private final Metrics metrics;
    private final byte[] statusPage = resource("status.html");

    Routes(Gate gate, Supplier<StreamliftClient> client, BooleanSupplier serving, Metrics metrics) {
        this.gate = gate;
        this.client = client;
        this.serving = serving;
        this.metrics = metrics;
    }

    CompletableFuture<? extends Reply> answer(ApiRequest request) {
        List<String> path = request.path();
        if (path.size() > 1 && path.getFirst().equals("v1")) {
            requireServing();
            return asCaller(request, caller -> answerV1(request, caller, path.subList(1, path.size())));
        }
        if (path.equals(List.of("metrics"))) {
            request.method("GET", "HEAD");
            return asCaller(request, _ -> completedFuture(metrics.scrape()));
        }
        Supplier<Reply> page = switch (String.join("/", path)) {
            case "" -> () -> Reply.ok("text/html; charset=utf-8", statusPage);

            case "healthz" -> this::health;
            default -> throw noSuchPath();
        };
        request.method("GET", "HEAD");
        return completedFuture(page.get());
    }

    private CompletableFuture<Reply> asCaller(
            ApiRequest request, Function<Caller, CompletableFuture<? extends Reply>> route) {
        CompletableFuture<Caller> caller = gate.identify(request.token());
        Function<Caller, CompletableFuture<Reply>> answer =
                known -> route.apply(known).thenApply(reply -> reply);
        return caller.isDone() ? caller.thenCompose(answer) : caller.thenComposeAsync(answer, request.thread());
    }

    /** The second segment, where there is one, is a stream's name or a wave's id. */
    private CompletableFuture<? extends Reply> answerV1(ApiRequest request, Caller caller, List<String> path) {
        List<String> shape = new ArrayList<>(path);
        String subject = path.size() > 1 ? shape.set(1, "*") : "";
        StreamRoutes streams = new StreamRoutes(client.get(), request, caller);
        ClusterRoutes cluster = new ClusterRoutes(client.get(), request, caller);
        return switch (String.join(" ", shape)) {
            case "streams * events" ->
                request.method("GET", "POST").equals("GET") ? streams.read(subject) : streams.append(subject);
            case "streams *" -> only("GET", request, () -> streams.describe(subject));
            case "waves" -> request.method("GET", "POST").equals("GET") ? cluster.listWaves() : cluster.startWave();
            case "waves *" -> only("GET", request, () -> cluster.onWave(subject, Admin::wave));
            case "waves * pause" -> only("POST", request, () -> cluster.onWave(subject, Admin::pauseWave));
            case "waves * resume" -> only("POST", request, () -> cluster.onWave(subject, Admin::resumeWave));
            case "waves * cancel" -> only("POST", request, () -> cluster.onWave(subject, Admin::cancelWave));
            case "cluster" -> only("GET", request, cluster::status);
            default -> throw noSuchPath();
        };
    }

    private Reply health() {
        requireServing();
        return Reply.json(out -> out.writeStringProperty("status", "serving"));
    }

    private void requireServing() {
        if (!serving.getAsBoolean()) {
            throw ApiException.refused("this node is starting or stopping");
        }
    }

    private static <T> T only(String method, ApiRequest request, Supplier<T> route) {
        request.method(method);
        return route.get();
    }

    private static ApiException noSuchPath() {
        return ApiException.notFound("there is no such path; a slash in a stream's name is written %2F");
    }

    private static byte[] resource(String name) {
        try (InputStream in = requireNonNull(Routes.class.getResourceAsStream(name))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
