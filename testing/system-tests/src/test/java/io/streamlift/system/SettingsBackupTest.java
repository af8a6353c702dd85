package io.streamlift.system;

import static io.streamlift.client.BlockingClient.await;
import static io.streamlift.system.StreamContents.fill;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RetentionDefault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a backup holds besides streams. Its first generation has three tokens, and its second has one of them as revoked. */
class SettingsBackupTest {
    @TempDir
    static Path dir;

    private static TestCluster old;
    private static Token gone;
    private static Token app;
    private static Token leaked;

    @BeforeAll
    static void backUp() throws IOException {
        old = new TestCluster("settings-old", 2, true);
        fill(old, "chat/1", 3, 10);
        old.cli("settings --default-factor 2 --grace-seconds 300").succeeded();
        await(old.client.admin().retentionDefaults().set("chat/", 0, 7));
        await(old.client.admin().retentionDefaults().set("presence/", 60_000, 0));
        old.cli("settings --prefix presence/ --default-factor 1").succeeded();
        gone = tokenIn(old, "gone");
        await(old.client.admin().revokeToken(gone.id()));
        app = tokenIn(old, "app");
        old.cli("token limit " + app.id() + " --requests 900 --weight 3").succeeded();
        leaked = tokenIn(old, "leaked");
        old.cli("backup create " + dir.resolve("all")).succeeded();
        await(old.client.admin().revokeToken(leaked.id()));
        old.cli("backup create " + dir.resolve("all")).succeeded();
    }

    @AfterAll
    static void stop() {
        old.close();
    }

    @Test
    void aNewClusterGetsThemAllButNoTokenThatIsKnownAsRevoked() throws IOException {
        try (TestCluster fresh = new TestCluster("settings-fresh", 2, true)) {
            String restore = "backup restore " + dir.resolve("all") + " --generation 1";
            fresh.cli(restore + " --as copy/").succeeded();
            fresh.cli(restore + " --streams-only").succeeded();
            assertThat(await(fresh.client.admin().tokens()))
                    .as("only its own admin's")
                    .hasSize(1);
            assertThat(defaultsOf(fresh)).isEmpty();

            assertThat(fresh.cli(restore).succeeded().err())
                    .contains(
                            "Restored token " + app.id() + " (app)",
                            "Restored the default factor of 2",
                            "under 'presence/'");

            assertThat(fresh.status().defaultFactor()).isEqualTo(2);
            assertThat(await(fresh.client.admin().factorDefaults()))
                    .containsExactly(new FactorDefault("presence/", 1, 0));
            assertThat(fresh.status().graceMillis()).isEqualTo(300_000);
            assertThat(defaultsOf(fresh)).isEqualTo(defaultsOf(old));
            assertThat(fresh.cli("token list").succeeded().out()).contains("900 requests/s, weight 3");
            read(fresh, app).succeeded();
            fresh.cli("append chat/1 hello" + with(app)).failedSaying("no append right");
            read(fresh, gone).failedSaying("revoked");
            read(fresh, leaked).failedSaying("revoked");
            assertThat(tokenIn(fresh, "later").id()).isGreaterThan(leaked.id());

            await(fresh.client.admin().revokeToken(app.id()));
            assertThat(fresh.cli(restore).succeeded().err()).contains("Did NOT restore token " + app.id() + " (app)");
            read(fresh, app).failedSaying("revoked");
        }
    }

    @Test
    void whatAClusterHasBeenGivenStaysAndIsNamed() throws IOException {
        try (TestCluster used = new TestCluster("settings-used", 1, true)) {
            used.cli("settings --grace-seconds 10").succeeded();
            await(used.client.admin().retentionDefaults().set("chat/", 0, 99));
            List<Token> own = List.of(tokenIn(used, "a"), tokenIn(used, "b"), tokenIn(used, "c"));

            assertThat(used.cli("backup restore --settings-only " + dir.resolve("all"))
                            .succeeded()
                            .err())
                    .contains(
                            "Did NOT restore the grace period",
                            "Did NOT restore the default factor of 2",
                            "Did NOT restore the default for retention under 'chat/'",
                            "Did NOT restore token " + app.id() + " (app)")
                    .doesNotContain("(gone)");

            assertThat(used.blocking.list("")).isEmpty();
            assertThat(used.status().graceMillis()).isEqualTo(10_000);
            assertThat(defaultsOf(used)).extracting(RetentionDefault::maxCount).containsExactly(99L, 0L);
            fill(used, "chat/1", 1, 10);
            read(used, own.getLast()).succeeded();
            read(used, app).failedSaying("the token is wrong");
        }
    }

    @Test
    void aSettingThatWasSetToItsFirstValueStays() throws IOException {
        try (TestCluster chosen = new TestCluster("settings-chosen", 2, true)) {
            chosen.cli("settings --default-factor 1 --grace-seconds 60").succeeded();

            assertThat(chosen.cli("backup restore --settings-only " + dir.resolve("all"))
                            .succeeded()
                            .err())
                    .contains("Did NOT restore the grace period", "Did NOT restore the default factor of 2");

            assertThat(chosen.status().defaultFactor()).isOne();
        }
    }

    /** A table that a salvage has filled with revocations has room only for the tokens that are still valid. */
    @Test
    void aTokenThatHasExpiredSinceTheBackupIsRestoredAfterTheValidOnes() throws IOException, InterruptedException {
        Path backup = dir.resolve("expiring");
        old.cli("token create brief --read chat/ --expires 8s").succeeded();
        long expiredMillis = System.currentTimeMillis() + 8_000;
        var _ = tokenIn(old, "lasting");
        old.cli("backup create " + backup + " --unpaced").succeeded();

        try (TestCluster fresh = new TestCluster("settings-expired", 1, true)) {
            TestCluster.eventually("the token expires", () -> System.currentTimeMillis() > expiredMillis);

            assertThat(fresh.cli("backup restore --settings-only " + backup)
                            .succeeded()
                            .err())
                    .containsSubsequence("(lasting)", "(brief)");
        }
    }

    @Test
    void theBackupsOwnClusterIsGivenNone() {
        old.cli("backup restore --settings-only " + dir.resolve("all")).failedSaying("is of this very cluster");
    }

    @Test
    void aTokenThatMayOnlyReadStillMakesABackupAndIsToldWhatThatLacks() throws IOException {
        Cli create = old.cli("backup create " + dir.resolve("streams") + " --unpaced" + with(app));

        assertThat(create.succeeded().err()).contains("Tokens are not saved");
    }

    @Test
    void whatARunMayNotReadIsCarriedForwardPastAPrune() throws IOException {
        Path backup = dir.resolve("carried");
        await(old.client.admin().retentionDefaults().set("own/", 0, 1));
        old.cli("backup create " + backup).succeeded();
        await(old.client.admin().retentionDefaults().remove("own/"));
        Token job = await(old.client
                .admin()
                .createToken("job", List.of(new Grant(Right.READ, ""), new Grant(Right.ADMIN, "own/"))));

        Cli create = old.cli("backup create " + backup + " --full --unpaced" + with(job));
        assertThat(create.succeeded().err()).contains("The backup keeps the tokens of 2");
        assertThat(Cli.run("backup prune " + backup).succeeded().out()).contains("Deleted generation 1");

        try (TestCluster fresh = new TestCluster("settings-carried", 1, true)) {
            assertThat(fresh.cli("backup restore " + backup).succeeded().err())
                    .contains("These tokens were saved at 2");
            read(fresh, app).succeeded();
            assertThat(defaultsOf(fresh)).extracting(RetentionDefault::prefix).containsExactly("chat/", "presence/");
        }
    }

    private static Token tokenIn(TestCluster cluster, String name) {
        return await(cluster.client.admin().createToken(name, List.of(new Grant(Right.READ, ""))));
    }

    private static List<RetentionDefault> defaultsOf(TestCluster cluster) {
        return await(cluster.client.admin().retentionDefaults().list());
    }

    private static Cli read(TestCluster cluster, Token token) throws IOException {
        return cluster.cli("read chat/1" + with(token));
    }

    private static String with(Token token) throws IOException {
        return " --token-file " + Files.writeString(dir.resolve("token"), token.text());
    }
}
