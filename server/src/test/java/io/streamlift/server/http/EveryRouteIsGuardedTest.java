package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.Requester;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.access.Denial;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Secret;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.server.metrics.NodeMetrics;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Walks the table of routes, so that a new one fails here until it checks its caller or is listed as an exception. */
class EveryRouteIsGuardedTest {
    private static final Set<String> OPEN = Set.of(
            "GET /",
            "GET /console/{file}",
            "GET /openapi.yaml",
            "GET /healthz",
            "GET /readyz",
            "GET /readyz/fail-open");

    private static final Set<String> FOR_ANY_TOKEN = Set.of(
            "GET /metrics",
            "GET /metrics/cluster",
            "GET /v1/cluster",
            "GET /v1/waves",
            "GET /v1/retention-defaults",
            "GET /v1/factor-defaults",
            "GET /v1/feed");

    /** It answers only the token that started the worker, which {@code FeedOverHttpTest} checks. */
    private static final String FOR_ITS_STARTER = "POST /v1/feed/workers/{id}/ack";

    /** These judge each stream of their body alone, which {@code ManyStreamsTest} checks on a real cluster. */
    private static final Set<String> FOR_MANY_STREAMS =
            Set.of("POST /v1/batch", "POST /v1/heads", "POST /v1/tails", "PATCH /v1/tails/{id}");

    private final Token stranger = new Token(1, Secret.random());
    private final StreamliftClient client = StreamliftClient.connect("127.0.0.1:1");
    private final Routes routes;

    EveryRouteIsGuardedTest(@TempDir Path certs) {
        Tls tls = Tls.load(Authority.create(certs).issue(new Holder(Role.NODE, "n", List.of()), Duration.ofDays(2)));
        TokenInfo known = new TokenInfo(
                1,
                "stranger",
                List.of(new Grant(Right.ADMIN, "other/")),
                stranger.secret().digest(),
                0,
                false);
        Authenticator gate = new Authenticator(tls, _ -> completedFuture(new RegistryReply.Tokens(1, List.of(known))));
        gate.identify(stranger.text()).join();
        routes = new Routes(new Gateway(gate, () -> client, () -> true), NodeMetrics::none);
    }

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void noneButTheListedAnswersWithoutAToken() {
        assertThat(routes.table)
                .filteredOn(route -> !OPEN.contains(nameOf(route)))
                .isNotEmpty()
                .allSatisfy(route ->
                        assertThat(denialOf(route, "")).as(nameOf(route)).isEqualTo(Denial.Kind.UNIDENTIFIED));
    }

    /** A wave's prefix must be fetched before it can be judged, so those routes are tested on a real cluster. */
    @Test
    void noneButTheListedAnswersATokenForOtherStreams() {
        assertThat(routes.table)
                .filteredOn(route -> !OPEN.contains(nameOf(route)) && !FOR_ANY_TOKEN.contains(nameOf(route)))
                .filteredOn(route -> !nameOf(route).contains("/v1/waves/{id}"))
                .filteredOn(route -> !nameOf(route).equals(FOR_ITS_STARTER))
                .filteredOn(route -> !FOR_MANY_STREAMS.contains(nameOf(route)))
                .isNotEmpty()
                .allSatisfy(route -> assertThat(denialOf(route, stranger.text()))
                        .as(nameOf(route))
                        .isEqualTo(Denial.Kind.FORBIDDEN));
    }

    private Denial.@Nullable Kind denialOf(Route route, String token) {
        HttpRequest head = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(route.method()),
                route.template().replaceAll("\\{\\w+}", "1")
                        + (route.parameters().contains("prefix") ? "?prefix=1" : ""));
        head.headers().set("authorization", "Bearer " + token);
        String body =
                route.template().equals("/v1/waves") ? "{\"prefix\": \"\", \"factor\": 1}" : "{\"prefix\": \"1\"}";
        CompletableFuture<?> answer = routes.answer(new ApiRequest(
                head,
                route.readsBody() ? body.getBytes(StandardCharsets.UTF_8) : new byte[0],
                Runnable::run,
                new Traffic(new TailMemory(32 << 20), HeapPlan.ofThisProcess()),
                new Budget(1).open(() -> {}),
                new Requester(System.nanoTime(), System.nanoTime(), () -> true, () -> false, consent -> consent)));
        return answer.isCompletedExceptionally() && answer.exceptionNow() instanceof Denial denial
                ? denial.kind()
                : null;
    }

    private static String nameOf(Route route) {
        return route.method() + " " + route.template();
    }
}
