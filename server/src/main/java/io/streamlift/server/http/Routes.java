package io.streamlift.server.http;

import static io.streamlift.server.http.Route.delete;
import static io.streamlift.server.http.Route.get;
import static io.streamlift.server.http.Route.patch;
import static io.streamlift.server.http.Route.post;
import static io.streamlift.server.http.Route.put;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Quota;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.server.metrics.Exposition;
import io.streamlift.server.metrics.NodeMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Which request goes where. Only those marked {@code open} need no token; the rest check what their caller may do. */
final class Routes {
    private static final AdminRequest TABLE = new AdminRequest.Status();
    private static final AdminRequest SCAN = new AdminRequest.ListByPrefix("", null, 1, false);

    /** This leaves an append time to be stored within its deadline. */
    private static final int MAX_ACKNOWLEDGEMENT_BYTES = 16 << 10;

    private static final long BODY_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Gateway gateway;
    private final Supplier<NodeMetrics> metrics;

    final List<Route> table = List.of(
            get("/", open(_ -> Pages.console("index.html"))),
            get("/console/{file}", open(Pages::console)),
            get("/openapi.yaml", open(_ -> Pages.openApi())),
            get("/healthz", (request, _) -> completedFuture(health(request))).withParameters("require"),
            get("/readyz", (request, _) -> completedFuture(readiness(request, false))),
            get("/readyz/fail-open", (request, _) -> completedFuture(readiness(request, true))),
            get("/metrics", (request, _) -> identify(request).thenApplyAsync(_ -> nodeMetrics(), request.thread())),
            get("/metrics/cluster", listing(TABLE, ClusterRoutes::new, ClusterRoutes::metrics)),
            post("/v1/streams/{name}/events", streams(StreamRoutes::append)).withBody(),
            get("/v1/streams/{name}/events", streams(StreamRoutes::read))
                    .withParameters("from", "from_time", "limit", "direction", EventId.PARAMETER, SseText.TRUNCATIONS),
            post("/v1/streams/{name}/erase", streams(StreamRoutes::erase)).withBody(),
            get("/v1/streams/{name}", streams(StreamRoutes::describe)),
            delete("/v1/streams/{name}", retention(RetentionRoutes::delete))
                    .withParameters(RetentionRoutes.EXPECTED, RetentionRoutes.FOR_GOOD),
            post("/v1/streams/{name}/truncate", retention(RetentionRoutes::truncate))
                    .withBody(),
            get("/v1/streams/{name}/retention", retention(RetentionRoutes::show)),
            put("/v1/streams/{name}/retention", retention(RetentionRoutes::limit))
                    .withBody(),
            get("/v1/streams/{name}/replicas", diagnosis(DiagnosisRoutes::replicas)),
            get("/v1/streams", listing(SCAN, ListingRoutes::new, ListingRoutes::list))
                    .withParameters("prefix", "condition", "wave", "after", "limit"),
            get("/v1/retention-defaults", listing(TABLE, RetentionDefaultRoutes::new, RetentionDefaultRoutes::list)),
            put("/v1/retention-defaults", defaults(RetentionDefaultRoutes::set)).withBody(),
            delete("/v1/retention-defaults", defaults(RetentionDefaultRoutes::remove))
                    .withParameters(RetentionDefaultRoutes.PREFIX, RetentionDefaultRoutes.EXPECTED),
            post("/v1/batch", api(BatchRoute::new, (route, _) -> route.answer()))
                    .withBody(),
            post("/v1/heads", api(HeadsRoute::new, (route, _) -> route.answer()))
                    .withBody(),
            post("/v1/tails", api(TailSetRoutes::new, (routes, _) -> routes.open()))
                    .withParameters(EventId.PARAMETER, SseText.TRUNCATIONS)
                    .withBody(),
            patch("/v1/tails/{id}", atItsNode(TailSetRoutes::new, TailSetRoutes::change))
                    .withBody(),
            get("/v1/feed", listing(SCAN, FeedRoutes::new, FeedRoutes::status)),
            post("/v1/feed/groups/{name}/workers", api(FeedRoutes::new, FeedRoutes::work))
                    .withBody(),
            post("/v1/feed/workers/{id}/ack", acknowledgement()).withBody(),
            get("/v1/waves", listing(TABLE, ClusterRoutes::new, ClusterRoutes::listWaves)),
            post("/v1/waves", cluster((routes, _) -> routes.startWave())).withBody(),
            get("/v1/waves/{id}", wave(AdminRequest.GetWave::new)),
            get("/v1/waves/{id}/appends", cluster(ClusterRoutes::waveAppends)),
            post("/v1/waves/{id}/pause", wave(AdminRequest.PauseWave::new)),
            post("/v1/waves/{id}/resume", wave(AdminRequest.ResumeWave::new)),
            post("/v1/waves/{id}/cancel", wave(AdminRequest.CancelWave::new)),
            put("/v1/nodes/{name}/maintenance", cluster(ClusterRoutes::beginMaintenance))
                    .withBody(),
            delete("/v1/nodes/{name}/maintenance", cluster(ClusterRoutes::endMaintenance)),
            get("/v1/factor-defaults", listing(TABLE, SettingsRoutes::new, SettingsRoutes::factorDefaults)),
            get("/v1/audit", listing(TABLE, SettingsRoutes::new, SettingsRoutes::audit))
                    .withParameters("after", "limit"),
            get("/v1/cluster", listing(TABLE, ClusterRoutes::new, ClusterRoutes::status)),
            get("/v1/cluster/activity", cluster((routes, _) -> routes.activity()))
                    .withParameters("seconds"));

    private interface Operation<R> {
        CompletableFuture<Reply> answer(R routes, String subject);
    }

    private interface Admitted {
        CompletableFuture<Reply> answer(StreamliftClient client, ApiRequest request, Caller caller, String subject);
    }

    private interface Group<R> {
        R of(StreamliftClient client, ApiRequest request, Caller caller);
    }

    Routes(Gateway gateway, Supplier<NodeMetrics> metrics) {
        this.gateway = gateway;
        this.metrics = metrics;
    }

    CompletableFuture<? extends Reply> answer(ApiRequest request) {
        List<String> path = request.path();
        String method = request.head().method().name();
        // Load balancers probe with HEAD. The API does not take it, since a tail has no end to leave out.
        String wanted = method.equals("HEAD") && !path.getFirst().equals("v1") ? "GET" : method;
        List<String> allowed = new ArrayList<>();
        for (Route route : table) {
            Optional<String> subject = route.match(path);
            if (subject.isPresent() && route.method().equals(wanted)) {
                route.requireOnlyKnownInput(request);
                return route.handler().answer(request, subject.get());
            }
            subject.ifPresent(_ -> allowed.add(route.method()));
        }
        throw allowed.isEmpty()
                ? ApiException.notFound("there is no such path; a slash in a stream's name is written %2F")
                : ApiException.methodNotAllowed(String.join(", ", allowed));
    }

    CompletableFuture<Caller> identify(ApiRequest request) {
        return gateway.identify(request.token());
    }

    private static Route.Handler open(Function<String, Reply> page) {
        return (_, subject) -> completedFuture(page.apply(subject));
    }

    private Route.Handler streams(Operation<StreamRoutes> operation) {
        return api(StreamRoutes::new, operation);
    }

    private Route.Handler retention(Operation<RetentionRoutes> operation) {
        return api(RetentionRoutes::new, operation);
    }

    private Route.Handler defaults(Function<RetentionDefaultRoutes, CompletableFuture<Reply>> operation) {
        return api(RetentionDefaultRoutes::new, (routes, _) -> operation.apply(routes));
    }

    private Route.Handler diagnosis(Operation<DiagnosisRoutes> operation) {
        return api(DiagnosisRoutes::new, operation);
    }

    private Route.Handler cluster(Operation<ClusterRoutes> operation) {
        return api(ClusterRoutes::new, operation);
    }

    private Route.Handler wave(LongFunction<AdminRequest> action) {
        return cluster((routes, id) -> routes.onWave(id, action));
    }

    /** Charges the caller as the native port does for that request. */
    private <R> Route.Handler listing(AdminRequest like, Group<R> group, Function<R, CompletableFuture<Reply>> list) {
        return admitted((client, request, caller, _) ->
                gateway.list(caller, like, request.thread(), () -> list.apply(group.of(client, request, caller))));
    }

    private <R> Route.Handler api(Group<R> group, Operation<R> operation) {
        return admitted(
                (client, request, caller, subject) -> operation.answer(group.of(client, request, caller), subject));
    }

    /** For a request whose subject is the id of something that lives on one node. */
    private <R> Route.Handler atItsNode(Group<R> group, Operation<R> operation) {
        return admitted((client, request, caller, id) -> request.traffic()
                .forwarding
                .ifElsewhere(id, request, client)
                .orElseGet(() -> operation.answer(group.of(client, request, caller), id)));
    }

    /** A limit of bytes pauses a worker's items. If it refused their acknowledgements too, the worker would never get anywhere. */
    private Route.Handler acknowledgement() {
        Route.Handler large = atItsNode(FeedRoutes::new, FeedRoutes::acknowledge);
        return (request, id) -> request.body().length > MAX_ACKNOWLEDGEMENT_BYTES
                ? large.answer(request, id)
                : gateway.admit(request.token())
                        .thenComposeAsync(
                                pass -> {
                                    pass.caller().quota().admitAnotherPart();
                                    pass.caller().quota().sent(request.body().length);
                                    ApiRequest admitted = request.from(pass.caller());
                                    return request.traffic()
                                            .forwarding
                                            .ifElsewhere(id, admitted, pass.client())
                                            .orElseGet(() -> new FeedRoutes(pass.client(), admitted, pass.caller())
                                                    .acknowledge(id));
                                },
                                request.thread());
    }

    private Route.Handler admitted(Admitted then) {
        return (request, subject) -> gateway.admit(request.token()).thenCompose(pass -> {
            Quota quota = pass.caller().quota();
            int bytes = request.body().length;
            quota.admit(bytes);
            // A body needs its turn only while it is being parsed.
            return quota.turns()
                    .takeForBody(bytes, request.requester().arrivedNanos() + BODY_PATIENCE_NANOS, request.thread())
                    .thenComposeAsync(
                            turn -> {
                                try {
                                    return then.answer(
                                            pass.client(), request.from(pass.caller()), pass.caller(), subject);
                                } finally {
                                    turn.end();
                                }
                            },
                            request.threadFor(bytes));
        });
    }

    private Reply nodeMetrics() {
        return Reply.ok(Exposition.CONTENT_TYPE, metrics.get().text());
    }

    /** A node that is not fit still answers 200 unless asked otherwise, or a supervisor would restart it for being slow. */
    private Reply health(ApiRequest request) {
        String required = request.parameter("require");
        if (!required.isEmpty() && !required.equals("fit")) {
            throw ApiException.malformed("require can only be fit");
        }
        gateway.requireServing();
        if (!required.isEmpty()) {
            request.traffic().refuseIfCutOff();
        }
        Fitness fitness = Fitness.values()[
                metrics.get().values().getOrDefault("fitness", 0L).intValue()];
        String word = fitness.name().toLowerCase(Locale.ROOT);
        if (!required.isEmpty() && fitness != Fitness.FIT) {
            throw ApiException.refused("this node serves, but is " + word);
        }
        return Reply.json(out -> {
            out.writeStringProperty("status", "serving");
            out.writeStringProperty("fitness", word);
            out.writeBooleanProperty("demoted", metrics.get().values().getOrDefault("demoted", 0L) != 0);
        });
    }

    /** Some balancers use no node when none is ready. For those, a node that may be among the last survivors stays ready. */
    private Reply readiness(ApiRequest request, boolean failsOpen) {
        gateway.requireServing();
        if (!failsOpen || !request.traffic().cutOff.mayBeBestChoice()) {
            request.traffic().refuseIfCutOff();
        }
        if (metrics.get().values().getOrDefault("ready", 0L) == 0) {
            throw ApiException.refused(
                    "this node serves, but cannot stand in for a peer yet; `streamlift node list` shows why");
        }
        return Reply.json(out -> out.writeStringProperty("status", "ready"));
    }
}
