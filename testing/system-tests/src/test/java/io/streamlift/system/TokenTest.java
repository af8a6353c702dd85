package io.streamlift.system;

import static io.streamlift.protocol.access.Right.ADMIN;
import static io.streamlift.protocol.access.Right.APPEND;
import static io.streamlift.protocol.access.Right.READ;
import static io.streamlift.system.TestCluster.eventually;
import static io.streamlift.system.TestCluster.oneEvent;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.Credentials;
import io.streamlift.client.EventBatch;
import io.streamlift.client.EventCursor;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Probe;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Secret;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.tls.Tls;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tools.jackson.databind.JsonNode;

/** What tokens allow and refuse, on each of the three ways in. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TokenTest {
    private static final String EVENT = " {\"events\": [{\"data\": 1}]}";

    private final SecuredCluster secured;
    private final TestCluster cluster;

    TokenTest() throws Exception {
        secured = new SecuredCluster("tokens");
        cluster = secured.cluster;
        cluster.appendToEach(List.of("chat/1", "bank/1"));
    }

    @AfterAll
    void close() {
        secured.close();
    }

    @Test
    void aClientWithNoTokenOrAWrongOneIsToldSoAtOnce() {
        Token real = secured.token(Grant.EVERYTHING);
        Credentials anonymous = Credentials.of(Tls.load(secured.certs("ca.pem")));
        Map<String, Credentials> attempts = Map.of(
                "only TLS",
                Credentials.NONE,
                "needs a token",
                anonymous,
                "wrong",
                anonymous.withToken(new Token(real.id(), Secret.random()).text()),
                "is wrong",
                anonymous.withToken(new Token(1_000_000, real.secret()).text()));
        attempts.forEach((words, credentials) -> {
            try (StreamliftClient client = secured.connect(credentials)) {
                assertThat(client.append("chat/1", oneEvent()).join())
                        .isInstanceOfSatisfying(
                                AppendResult.Denied.class,
                                denied -> assertThat(denied.reason()).contains(words));
                assertDenied(() -> BlockingClient.await(client.view()));
            }
        });
    }

    @Test
    void aTokenReachesOnlyItsPrefixesWithOnlyItsRights() {
        try (StreamliftClient client =
                secured.connect(secured.token(new Grant(READ, "chat/"), new Grant(APPEND, "log/")))) {
            BlockingClient app = client.blocking();
            assertThat(app.read("chat/1", 0, 1)).hasSize(1);
            assertThat(app.append("log/1", oneEvent())).isInstanceOf(AppendResult.Appended.class);
            assertThat(app.describe("log/1").factor()).isEqualTo(1);

            assertThat(app.append("chat/new", oneEvent())).isInstanceOf(AppendResult.Denied.class);
            assertDenied(() -> app.read("log/1", 0, 1));
            assertDenied(() -> app.readBackward("bank/1", StreamliftClient.END, 1));
            assertDenied(() -> app.describe("bank/1"));
            assertThat(client.retention("chat/1").get().join()).isNotNull();
            assertDenied(() -> BlockingClient.await(client.retention("bank/1").get()));
            assertDenied(() -> BlockingClient.await(client.retention("chat/1").delete()));
            assertDenied(() ->
                    BlockingClient.await(client.retention("chat/never-written").delete()));
            assertDenied(() -> BlockingClient.await(client.retention("log/1").truncateBefore(1)));
            assertDenied(() -> app.inspect("node-1", "bank/1"));
            assertDenied(() -> BlockingClient.await(tailsEnd(client, "bank/new")));
            assertDenied(() -> BlockingClient.await(client.admin().startWave(wave("chat/"))));
        }
        for (String stream : List.of("chat/new", "bank/new")) {
            assertThatThrownBy(() -> cluster.blocking.describe(stream))
                    .isInstanceOfSatisfying(
                            StreamliftException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NO_SUCH_STREAM));
        }
    }

    @Test
    void anAdminOfAPrefixRunsItsOwnWavesAndNothingElse() throws Exception {
        long foreign = cluster.wave("bank/", 2).id();
        Token token = secured.token(new Grant(ADMIN, "chat/"));
        try (StreamliftClient client = secured.connect(token)) {
            long own = client.admin().startWave(wave("chat/1")).join().id();
            assertThat(client.admin().awaitWave(own, _ -> {}).join().state()).isEqualTo(WaveStatus.State.DONE);
            assertThat(client.admin().waves().join())
                    .extracting(WaveStatus::id)
                    .contains(own)
                    .doesNotContain(foreign);
            assertThat(secured.status("GET /v1/waves/" + own, token)).isEqualTo(200);
            StreamName inPrefix = StreamName.of("chat/1");
            assertDenied(() -> BlockingClient.await(client.readCopy(1, inPrefix, 0)));
            assertDenied(() -> BlockingClient.await(
                    client.restore(1, inPrefix, 1, new byte[25], 0, 0, EventBlock.EMPTY, new byte[0])));
            for (AdminRequest request : List.of(
                    new AdminRequest.StartWave(UUID.randomUUID(), wave("chat")),
                    new AdminRequest.DryRun(wave(""), null),
                    new AdminRequest.GetWave(foreign),
                    new AdminRequest.PauseWave(foreign),
                    new AdminRequest.ResumeWave(foreign),
                    new AdminRequest.CancelWave(foreign),
                    new AdminRequest.SetWaveCap(foreign, 1),
                    new AdminRequest.ListPending(foreign, null, 1),
                    new AdminRequest.Explain(List.of(StreamName.of("chat/1"), StreamName.of("bank/1"))),
                    new AdminRequest.ListStreamsOn(1, null, 10),
                    new AdminRequest.Retire("node-1", true),
                    new AdminRequest.AddMember("intruder"),
                    new AdminRequest.CreateToken(
                            "more", List.of(Grant.EVERYTHING), Secret.random().digest()),
                    new AdminRequest.ListTokens(0),
                    new AdminRequest.LimitToken(token.id(), new TokenLimits.Change(0, 0, 9)),
                    new AdminRequest.RevokeToken(1))) {
                assertDenied(() -> BlockingClient.await(client.admin().send(request, RegistryReply.class)));
            }
        }
        for (String line : List.of(
                "GET /v1/waves/%d",
                "POST /v1/waves/%d/pause", "POST /v1/waves/%d/resume", "POST /v1/waves/%d/cancel")) {
            assertThat(secured.status(line.replace("%d", Long.toString(foreign)), token))
                    .as(line)
                    .isEqualTo(403);
        }
        assertThat(secured.send(secured.request("GET /v1/waves").header("authorization", "Bearer " + token.text()))
                        .body())
                .contains("chat/1")
                .doesNotContain("bank/");
    }

    @Test
    void httpTakesOnlyABearerAndChecksItsGrants() {
        Token token = secured.token(new Grant(READ, "chat/"), new Grant(APPEND, "log/"));
        assertThat(secured.status("GET /v1/streams/chat%2F1/events", token)).isEqualTo(200);
        assertThat(secured.status("POST /v1/streams/log%2F2/events" + EVENT, token))
                .isEqualTo(200);
        assertThat(secured.status("GET /metrics", token)).isEqualTo(200);
        assertThat(secured.status("POST /v1/streams/chat%2F1/events" + EVENT, token))
                .isEqualTo(403);
        assertThat(secured.status("GET /v1/streams/log%2F2/events", token)).isEqualTo(403);
        assertThat(secured.status("GET /v1/streams/chat%2F..%2Fbank%2F1/events", token))
                .as("a name is no path")
                .isEqualTo(404);
        assertThat(secured.status("POST /v1/waves {\"prefix\": \"chat/\", \"factor\": 3}", token))
                .isEqualTo(403);
        assertThat(secured.status("GET /v1/cluster", new Token(token.id(), Secret.random())))
                .isEqualTo(401);

        String basic = Base64.getEncoder().encodeToString(("a:" + token.text()).getBytes(StandardCharsets.UTF_8));
        assertThat(secured.send(secured.request("GET /v1/cluster").header("authorization", "Basic " + basic))
                        .statusCode())
                .isEqualTo(401);
        assertThat(secured.send(secured.request("POST /v1/streams/log%2F2/events" + EVENT))
                        .statusCode())
                .isEqualTo(401);
        assertThat(secured.send(secured.request("GET /metrics")).statusCode()).isEqualTo(401);
        assertThat(secured.send(secured.request("GET /healthz")).statusCode()).isEqualTo(200);
    }

    @Test
    void strangersWhoNeverFinishTheirBodiesLeaveRoomForOthers() throws Exception {
        URI url = URI.create(secured.node().http());
        String head = "POST /v1/streams/s/events HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8000001\r\n\r\n";
        List<Socket> strangers = new ArrayList<>();
        try {
            for (int i = 0; i < 24; i++) {
                Socket stranger = requireNonNull(secured.local.admin().tls())
                        .getSocketFactory()
                        .createSocket(url.getHost(), url.getPort());
                strangers.add(stranger);
                stranger.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
                stranger.getOutputStream().write(new byte[8_000_000]);
            }
            // More than the room that eight such bodies would leave.
            String padded = " ".repeat(6_000_000) + EVENT;
            assertThat(secured.status("POST /v1/streams/room/events" + padded, secured.token(Grant.EVERYTHING)))
                    .isEqualTo(200);
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void aStockKurrentClientIsHeldToItsToken() throws Exception {
        NodeJs.install();
        Token token = secured.token(new Grant(READ, "grpc/"), new Grant(APPEND, "grpc/"), new Grant(READ, "chat/"));
        NodeJs.run(
                "kurrent/secured.test.js",
                Map.of(
                        "CLUSTER",
                        Cli.run("cluster status --json --dir " + secured.local.dir())
                                .json()
                                .toString(),
                        "AUTHORITY",
                        secured.certs("ca.pem").toString(),
                        "TOKEN",
                        token.text(),
                        "ADMIN_TOKEN",
                        secured.token(Grant.EVERYTHING).text(),
                        "NODE_EXTRA_CA_CERTS",
                        secured.certs("ca.pem").toString(),
                        "JAVA",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "CLASSPATH",
                        System.getProperty("java.class.path"),
                        "REVOKE",
                        "token revoke " + token.id() + " --dir " + secured.local.dir(),
                        "WRONG_TOKEN",
                        new Token(token.id(), Secret.random()).text()));
    }

    @Test
    void revokingEndsOpenTailsAndConnectionsAndSparesOtherTokens() throws Exception {
        Token doomed = secured.token(new Grant(ADMIN, "chat/"));
        try (StreamliftClient client = secured.connect(doomed);
                StreamliftClient bystander = secured.connect(secured.token(new Grant(READ, "chat/")));
                Stream<String> events = secured.tail("chat/1", doomed)) {
            CompletableFuture<Long> opened = new CompletableFuture<>();
            CompletableFuture<?> ended = tailsEnd(client, "chat/1", opened);
            CompletableFuture<?> spared = tailsEnd(bystander, "chat/1");
            opened.join();
            assertThat(client.append("chat/2", oneEvent()).join()).isInstanceOf(AppendResult.Appended.class);

            cluster.cli("token revoke " + doomed.id()).succeeded();
            assertDenied(() -> BlockingClient.await(ended.orTimeout(60, TimeUnit.SECONDS)));
            assertThat(events.toList()).anyMatch(line -> line.contains("has been revoked"));
            eventually(
                    "appends are denied",
                    () -> client.append("chat/2", oneEvent()).join() instanceof AppendResult.Denied);
            assertThat(secured.status("GET /v1/streams/chat%2F1/events", doomed))
                    .isEqualTo(401);
            assertThat(bystander.blocking().read("chat/1", 0, 1)).hasSize(1);
            assertThat(spared).isNotDone();
        }
    }

    @Test
    void aTokenThatRevokesItselfIsToldThatItDid() {
        Token token = secured.token(Grant.EVERYTHING);
        try (StreamliftClient client = secured.connect(token)) {
            assertThat(client.admin().revokeToken(token.id()).join().revoked()).isTrue();
        }
    }

    @Test
    void theCommandLineMakesListsAndUsesTokensAndTheClusterKeepsNoSecret() throws Exception {
        String text =
                cluster.cli("token create cli --append cli/").succeeded().out().strip();
        Path file = Files.writeString(secured.local.dir().resolve("cli.token"), text + "\n");
        String remote = " --connect " + secured.node().address() + " --tls " + secured.certs("ca.pem")
                + " --token-file " + file;
        Cli.run("append cli/1 hello" + remote).succeeded();
        Cli.run("read cli/1" + remote).failedSaying("has no read right on 'cli/1'");
        cluster.cli("token list --token-file " + file).failedSaying("has no admin right on the whole cluster");
        Cli.run("read cli/1 --connect " + secured.node().address() + " --token-file " + file)
                .failedSaying("never sent in the clear");

        JsonNode listed = cluster.json("token list").get("tokens");
        assertThat(listed.get(listed.size() - 1).get("grants").toString()).isEqualTo("[\"append:cli/*\"]");
        String secret = text.substring(text.lastIndexOf('_') + 1);
        for (LocalProcess process : secured.local.processes()) {
            assertThat(Files.readString(process.log())).doesNotContain(secret);
        }
    }

    @Test
    void aNodeThatIsCutOffFromTheRegistryLearnsOfARevocationThroughItsPeers() throws Exception {
        Token token = secured.token(new Grant(READ, "chat/"));
        LocalProcess node = secured.local.nodes().getLast();
        Probe probe = Probe.with(Credentials.ofToken(secured.certs("ca.pem"), token.text()));
        String metrics = node.http() + "/metrics";
        eventually(
                "it knows the token",
                () -> probe.get(metrics, 5_000).filter(page -> page.ok()).isPresent());
        secured.local.faults().cutFromRegistry(node);
        try {
            eventually(
                    "it is cut off",
                    () -> cluster.status().nodes().stream()
                            .anyMatch(each -> each.info().name().equals(node.name())
                                    && each.info().state() == NodeInfo.State.DOWN));

            cluster.client.admin().revokeToken(token.id()).join();

            eventually(
                    "it has heard",
                    () -> probe.get(metrics, 5_000).filter(page -> !page.ok()).isPresent());
        } finally {
            secured.local.faults().heal(node);
        }
        eventually("it is back", () -> cluster.status().nodes().stream().allMatch(ClusterStatus.NodeStatus::isHealthy));
    }

    @Test
    void checksGoOnWhileTheRegistryIsDownAndTokensOutliveARestartOfEverything() throws Exception {
        Token reader = secured.token(new Grant(READ, "chat/"));
        Token revoked = secured.token(new Grant(READ, "chat/"));
        cluster.client.admin().revokeToken(revoked.id()).join();
        for (LocalProcess node : secured.local.nodes()) {
            Probe probe = Probe.with(Credentials.ofToken(secured.certs("ca.pem"), revoked.text()));
            eventually(
                    node + " has heard",
                    () -> probe.get(node.http() + "/metrics", 5_000)
                            .filter(page -> !page.ok())
                            .isPresent());
        }
        Runnable check = () -> {
            try (StreamliftClient good = secured.connect(reader);
                    StreamliftClient bad = secured.connect(revoked)) {
                assertThat(good.blocking().read("chat/1", 0, 1)).hasSize(1);
                assertDenied(() -> good.blocking().read("bank/1", 0, 1));
                assertDenied(() -> bad.blocking().read("chat/1", 0, 1));
            }
            assertThat(secured.status("GET /metrics", reader)).isEqualTo(200);
            assertThat(secured.status("GET /metrics", revoked)).isEqualTo(401);
        };
        try {
            secured.local.kill(secured.local.registry());
            check.run();
            assertThat(secured.status("GET /metrics", new Token(1_000_000, Secret.random())))
                    .as("a token that may be too new to have been heard of")
                    .isEqualTo(503);
            secured.local.kill(secured.local.nodes());
        } finally {
            secured.local.start(secured.local.processes());
        }
        check.run();
    }

    @Test
    void aReadOnlyTokensTailsCreateNothingAndHearTheFirstEvent() throws Exception {
        Token reader = secured.token(new Grant(READ, "later/"));
        List<String> streams = List.of("later/native", "later/sse");
        try (StreamliftClient client = secured.connect(reader);
                EventCursor tail = client.blocking().subscribe("later/native", StreamliftClient.END);
                Stream<String> events = secured.tail("later/sse", reader)) {
            for (String stream : streams) {
                assertThat(secured.status("GET /v1/streams/" + stream.replace("/", "%2F"), reader))
                        .as(stream)
                        .isEqualTo(404);
            }

            cluster.appendToEach(streams);

            assertThat(tail.poll(TestCluster.PATIENCE)).hasSize(1);
            assertThat(events.filter(line -> line.startsWith("id:")).findFirst())
                    .contains("id: 0");
        }
    }

    private static WaveSpec wave(String prefix) {
        return WaveSpec.of(Selection.ofPrefix(prefix), 3);
    }

    private static CompletableFuture<?> tailsEnd(StreamliftClient client, String stream) {
        return tailsEnd(client, stream, new CompletableFuture<>());
    }

    private static CompletableFuture<?> tailsEnd(
            StreamliftClient client, String stream, CompletableFuture<Long> opened) {
        CompletableFuture<?> ended = new CompletableFuture<>();
        var _ = client.subscribe(stream, 0, new SubscriptionListener() {
            @Override
            public void onOpen(long from) {
                opened.complete(from);
            }

            @Override
            public void onEvents(EventBatch batch) {}

            @Override
            public void onError(StreamliftException error) {
                ended.completeExceptionally(error);
            }
        });
        return ended;
    }

    private static void assertDenied(ThrowingCallable attempt) {
        assertThatThrownBy(attempt)
                .isInstanceOfSatisfying(
                        StreamliftException.class,
                        e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(ErrorCode.DENIED));
    }
}
