package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.registry.AuditEntry;
import io.streamlift.protocol.registry.FactorDefault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Default factors, the audit trail, tokens that expire and the right to operate, on a secured cluster. */
class AdministrationTest {
    @TempDir
    static Path dir;

    private static SecuredCluster secured;
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException, GeneralSecurityException {
        secured = new SecuredCluster("administration");
        cluster = secured.cluster;
    }

    @AfterAll
    static void stop() {
        secured.close();
    }

    @Test
    void newStreamsHaveTheFactorOfTheWaveOverTheirPrefix() throws InterruptedException {
        cluster.appendToEach(List.of("chat/1", "once/1"));
        cluster.cli("wave start --prefix chat/ --factor 3 --watch").succeeded();
        cluster.cli("wave start --prefix once/ --factor 3 --existing-only --watch")
                .succeeded();
        cluster.cli("settings --prefix chat/typing/ --default-factor 2").succeeded();
        assertThat(List.of(factorOfNew("chat/2"), factorOfNew("once/2"), factorOfNew("chat/typing/1")))
                .containsExactly(3, 1, 2);

        assertThat(cluster.cli("settings --prefix chat/typing/ --remove")
                        .succeeded()
                        .out())
                .contains("3 under chat/")
                .doesNotContain("typing");
        cluster.cli("settings --prefix chat/typing/ --remove").failedSaying("there is no default factor");
        cluster.cli("settings --prefix chat/").failedSaying("either --default-factor or --remove");
        cluster.cli("settings --prefix chat/ --default-factor 0").failedSaying("from 1 to 5");
        cluster.cli("settings --prefix chat/ --default-factor 4").failedSaying("there are only 3");

        Token tenant = secured.token(new Grant(Right.ADMIN, "tenant/"));
        assertThat(secured.status("POST /v1/waves {\"prefix\":\"tenant/\",\"factor\":2}", tenant))
                .isEqualTo(200);
        try (StreamliftClient own = secured.connect(tenant)) {
            TestCluster.eventually(
                    "its wave has ended",
                    () -> !own.admin().factorDefaults().join().isEmpty());
            assertThat(own.admin().factorDefaults().join())
                    .containsExactly(new FactorDefault("tenant/", 2, tenant.id()));
            assertThatThrownBy(() -> own.admin().setFactorDefault("chat/", 1).join())
                    .hasMessageContaining("has no admin right");
        }
    }

    @Test
    void theTrailNamesEachCallerOnceAndOutlastsTheRegistrysLeader() throws InterruptedException, IOException {
        long start = lastNumber();
        Token token = secured.token(new Grant(Right.ADMIN, "mod/"));
        String holder = "token " + token.id() + " (test) ";
        cluster.appendToEach(TestCluster.names("mod/", 4));
        try (StreamliftClient own = secured.connect(token)) {
            own.erase("mod/0", List.of(0L)).join();
            assertThatThrownBy(() -> own.erase("mod/0", List.of(99L)).join())
                    .hasCauseInstanceOf(StreamliftException.class);
            own.retention("mod/1").deleteForGood().join();
            own.admin().setFactorDefault("mod/", 2).join();
        }
        assertThat(secured.status("POST /v1/streams/mod%2F2/erase {\"positions\":[0]}", token))
                .isEqualTo(200);
        assertThat(secured.status("DELETE /v1/streams/mod%2F3?for_good=true&expected_position=1", token))
                .isEqualTo(200);
        assertThat(secured.status("POST /v1/waves {\"prefix\":\"mod/\",\"factor\":1}", token))
                .isEqualTo(200);
        cluster.cli("token revoke " + token.id()).succeeded();
        TestCluster.eventually("the notes have arrived", () -> lastNumber() >= start + 8);

        LocalProcess leader = cluster.local.registryLeader().orElseThrow();
        leader.kill();
        List<JsonNode> entries =
                cluster.cli("audit --json --after " + start).succeeded().jsonLines();
        cluster.local.start(List.of(leader));

        String operator = "an operator's or a node's certificate ";
        assertThat(entries)
                .allMatch(entry -> entry.get("address").asString().equals("127.0.0.1"))
                .extracting(entry -> entry.get("caller").asString() + " "
                        + entry.get("action").asString() + " "
                        + entry.get("detail").asString().replaceAll("wave \\d+", "wave"))
                .containsExactlyInAnyOrder(
                        operator + "token.create token " + token.id() + " (test): admin:mod/*",
                        holder + "stream.erase 'mod/0' at 0",
                        holder + "stream.delete-for-good 'mod/1'",
                        holder + "settings.default-factor factor 2 for streams under 'mod/'",
                        holder + "stream.erase 'mod/2' at 0",
                        holder + "stream.delete-for-good 'mod/3'",
                        holder + "wave.start wave: mod/* to factor 1, new streams too",
                        operator + "token.revoke token " + token.id() + " (test)");
        assertThat(cluster.cli("audit --last 2").succeeded().out().lines()).hasSize(2);
        cluster.cli("audit --after 999999").failedSaying("the trail ends at");
        cluster.cli("audit --last 0").failedSaying("1 or more");
    }

    @Test
    void erasuresThatAreMadeWhileTheRegistryIsDownAreRecordedOnceItIsBack() throws InterruptedException, IOException {
        List<String> streams = TestCluster.names("outage/", 20);
        cluster.appendToEach(streams);
        long start = lastNumber();
        List<LocalProcess> members = cluster.local.processes().stream()
                .filter(process -> !cluster.local.nodes().contains(process))
                .toList();

        members.forEach(LocalProcess::kill);
        try {
            streams.stream()
                    .map(stream -> cluster.client.erase(stream, List.of(0L)))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            cluster.local.start(members);
        }

        TestCluster.eventually("the notes have arrived", () -> lastNumber() >= start + streams.size());
        assertThat(cluster.client.admin().audit(start, 100).join().entries())
                .extracting(AuditEntry::detail)
                .containsAll(
                        streams.stream().map(stream -> "'" + stream + "' at 0").toList());
    }

    @Test
    void aTokenEndsWithItsTailsWhenItExpires() throws InterruptedException {
        cluster.appendToEach(List.of("brief/1"));
        Token token = Token.parse(cluster.json("token create brief --read brief/ --expires 12s")
                        .get("token")
                        .asString())
                .orElseThrow();
        long expiresMillis = cluster.client.admin().tokens().join().getLast().expiresMillis();

        try (Stream<String> tail = secured.tail("brief/1", token)) {
            assertThat(tail.toList()).anyMatch(line -> line.contains("has expired"));
        }

        assertThat(System.currentTimeMillis()).isGreaterThanOrEqualTo(expiresMillis);
        var answer = secured.send(secured.request("GET /v1/cluster").header("authorization", "Bearer " + token.text()));
        assertThat(answer.statusCode()).isEqualTo(401);
        assertThat(answer.body()).contains("the token expired at");
        assertThat(cluster.cli("token list").out()).contains("expired 2");
        cluster.cli("token create late --read x --expires 4000d").failedSaying("within 3650 days");
        cluster.cli("token create late --read x --expires soon").failedSaying("a number and s, m, h or d");
    }

    @Test
    void anOperatorSteersTheClusterAndSeesNoEvent() throws IOException {
        cluster.appendToEach(List.of("private/1"));
        Token token = secured.token(new Grant(Right.OPERATE, ""));
        String with = " --token-file " + Files.writeString(dir.resolve("operator"), token.text());

        for (String allowed : List.of(
                "wave start --prefix private/ --factor 2 --dry-run",
                "wave start --prefix private/ --factor 2 --watch",
                "wave list",
                "cluster versions",
                "node list",
                "stream info private/1",
                "stream list --degraded",
                "settings --grace-seconds 60",
                "audit")) {
            cluster.cli(allowed + with).succeeded();
        }
        for (String denied : List.of(
                "read private/1",
                "append private/1 x",
                "token create more --read private/",
                "token list",
                "stream delete private/1",
                "feed enable",
                "export --prefix private/ --unpaced " + dir.resolve("events"))) {
            cluster.cli(denied + with).failedSaying("has no ");
        }
        assertThat(secured.status("GET /v1/streams/private%2F1/replicas", token))
                .isEqualTo(200);
        assertThat(secured.status("GET /v1/streams/private%2F1/events", token)).isEqualTo(403);
        assertThat(secured.status("GET /v1/audit", secured.token(new Grant(Right.OPERATE, "private/"))))
                .isEqualTo(403);
    }

    private static long lastNumber() {
        return cluster.client.admin().audit(0, 1).join().lastNumber();
    }

    private static int factorOfNew(String stream) {
        cluster.appendToEach(List.of(stream));
        return cluster.blocking.describe(stream).record().factor();
    }
}
