package io.streamlift.registry.state;

import static io.streamlift.protocol.access.TokenLimits.Change.KEEP;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Secret;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.CreateToken;
import io.streamlift.protocol.registry.AdminRequest.LimitToken;
import io.streamlift.protocol.registry.AdminRequest.ListTokens;
import io.streamlift.protocol.registry.AdminRequest.RestoreToken;
import io.streamlift.protocol.registry.AdminRequest.RevokeToken;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Tokens;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokensTest {
    private static final List<Grant> CHAT = List.of(new Grant(Right.READ, "chat/"));

    private final Scene scene = new Scene(1);

    @Test
    void aLateRepeatOfTheCreationDoesNotBringARevokedTokenBack() {
        CreateToken create = fresh();
        long id = ask(create).tokens().getFirst().id();
        ask(new RevokeToken(id));
        ask(create);
        assertThat(ask(new ListTokens(0)).tokens()).singleElement().matches(TokenInfo::revoked);
    }

    @Test
    void heartbeatsTellOfEveryChangeAndTheTableSurvivesARestart() {
        long id = ask(fresh()).tokens().getFirst().id();
        long created = scene.beat(scene.node(1)).tokensVersion();
        assertThat(ask(new ListTokens(created)).tokens()).isEmpty();
        ask(new RevokeToken(id));
        assertThat(scene.beat(scene.node(1)).tokensVersion()).isGreaterThan(created);
        assertThat(new Registry(scene.store).query(new ListTokens(created))).isEqualTo(ask(new ListTokens(0)));
    }

    @Test
    void aFullTableMakesRoomOnlyByForgettingARevokedTokenAndNeverReusesItsId() {
        for (int i = 0; i < TokenCommands.MAX_TOKENS; i++) {
            ask(fresh());
        }
        assertThat(scene.rejection(fresh())).contains("revoke one");
        ask(new RevokeToken(TokenCommands.MAX_TOKENS));
        assertThat(ask(fresh()).tokens().getFirst().id()).isGreaterThan(TokenCommands.MAX_TOKENS);
        assertThat(ask(new ListTokens(0)).tokens())
                .hasSize(TokenCommands.MAX_TOKENS)
                .noneMatch(TokenInfo::revoked);
        assertThat(scene.rejection(saved(TokenCommands.MAX_TOKENS))).contains("tokens already");
    }

    @Test
    void aRestoredTokenKeepsItsIdReplacesNoneAndStaysRevoked() {
        long own = ask(fresh()).tokens().getFirst().id();
        RestoreToken restore = saved(70);

        ask(restore);
        ask(saved(5));
        ask(new RevokeToken(70));
        ask(restore);

        assertThat(scene.rejection(saved(own))).contains("another token has that id");
        assertThat(ask(fresh()).tokens().getFirst().id()).isGreaterThan(70);
        assertThat(ask(new ListTokens(0)).tokens())
                .hasSize(4)
                .contains(restore.token().asRevoked());
        assertThat(new Registry(scene.store).query(new ListTokens(0))).isEqualTo(ask(new ListTokens(0)));
    }

    @Test
    void limitsChangeOneAtATimeSurviveARestartAndAreKeptFromClientsThatCouldNotReadThem() {
        long id = ask(fresh()).tokens().getFirst().id();
        long created = scene.beat(scene.node(1)).tokensVersion();

        ask(new LimitToken(id, new TokenLimits.Change(100, 2_000, KEEP)));
        ask(new LimitToken(id, new TokenLimits.Change(TokenLimits.UNLIMITED, KEEP, 5)));

        assertThat(scene.beat(scene.node(1)).tokensVersion()).isGreaterThan(created);
        assertThat(((Tokens) new Registry(scene.store).query(new ListTokens(0))).tokens())
                .extracting(TokenInfo::limits)
                .containsExactly(new TokenLimits(TokenLimits.UNLIMITED, 2_000, 5));
        assertThat(ask(new ListTokens(0, false)).tokens())
                .extracting(TokenInfo::limits)
                .containsExactly(TokenLimits.NONE);
        assertThat(scene.rejection(new LimitToken(id, new TokenLimits.Change(KEEP, KEEP, 0))))
                .contains("weight");
        assertThat(ask(new RevokeToken(id)).tokens().getFirst().limits()).isEqualTo(TokenLimits.NONE);
        assertThat(scene.rejection(new LimitToken(id, TokenLimits.Change.NOTHING)))
                .contains("revoked");
    }

    private static RestoreToken saved(long id) {
        return new RestoreToken(new TokenInfo(id, "old", CHAT, Secret.random().digest(), 1, false));
    }

    @Test
    void aTokenThatCouldDoNothingIsRejected() {
        String digest = Secret.random().digest();
        assertThat(scene.rejection(new CreateToken("app", List.of(), digest))).contains("grants");
        assertThat(scene.rejection(new CreateToken("app", List.of(new Grant(Right.READ, "\n")), digest)))
                .contains("control characters");
        assertThat(scene.ask(new RevokeToken(7))).isInstanceOf(RegistryReply.NotFound.class);
    }

    private static CreateToken fresh() {
        return new CreateToken("app", CHAT, Secret.random().digest());
    }

    private Tokens ask(AdminRequest request) {
        return (Tokens) scene.ask(request);
    }
}
