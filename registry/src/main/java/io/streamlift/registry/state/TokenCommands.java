package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.registry.AdminRequest.CreateToken;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Tokens;
import io.streamlift.protocol.registry.StoredPrefixes;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.table.TokenTable;
import java.util.List;

/** Making, limiting, listing and revoking tokens. One that is revoked or has expired stays listed until its room is needed. */
final class TokenCommands {
    static final int MAX_TOKENS = TokenInfo.MAX_IN_CLUSTER;

    /** Leaves later ids room within the 18 digits of a token's text. */
    private static final long MAX_RESTORED_ID = 1L << 48;

    private static final long MAX_LIFETIME_MILLIS = 3_650 * 86_400_000L;

    private final Tables tables;
    private final TokenTable tokens;

    TokenCommands(Tables tables) {
        this.tables = tables;
        tokens = tables.tokens;
    }

    Tokens create(CreateToken request) {
        requireWellFormed(request);
        TokenInfo token = tokens.all().stream()
                .filter(earlier -> earlier.digest().equals(request.digest()))
                .findFirst()
                .orElseGet(() -> add(request));
        return new Tokens(tokens.version(), List.of(token));
    }

    /** A full table may have forgotten a token with that id or digest, and nodes and tickets rely on neither coming back. */
    Tokens restore(TokenInfo saved) {
        require(
                !tables.globals.replays(OldRule.FOURTH_VERSION_REQUESTS_REFUSED),
                "tokens can be restored only after 'cluster finalize'");
        requireWellFormed(new CreateToken(saved.name(), saved.grants(), saved.digest()));
        requireValid(saved.limits());
        require(saved.id() > 0 && saved.id() <= MAX_RESTORED_ID, "no cluster has given out the id " + saved.id());
        TokenInfo present = tokens.get(saved.id());
        if (present != null) {
            require(present.digest().equals(saved.digest()), "another token has that id");
            return new Tokens(tokens.version(), List.of(present));
        }
        List<TokenInfo> all = tokens.all();
        require(all.size() < MAX_TOKENS, "the cluster has had " + MAX_TOKENS + " tokens already");
        require(
                all.stream().noneMatch(other -> other.digest().equals(saved.digest())),
                "another token has that secret");
        tokens.put(saved);
        return new Tokens(tokens.version(), List.of(saved));
    }

    RegistryReply revoke(long id) {
        TokenInfo token = tokens.get(id);
        if (token == null) {
            return new RegistryReply.NotFound("there is no token " + id);
        }
        if (!token.revoked()) {
            tokens.put(token.asRevoked());
        }
        return new Tokens(tokens.version(), List.of(token.asRevoked()));
    }

    RegistryReply limit(long id, TokenLimits.Change change) {
        require(
                !tables.globals.replays(OldRule.FOURTH_VERSION_REQUESTS_REFUSED),
                "tokens can be limited only after 'cluster finalize'");
        TokenInfo token = tokens.get(id);
        if (token == null) {
            return new RegistryReply.NotFound("there is no token " + id);
        }
        require(!token.revoked(), "token " + id + " has been revoked");
        TokenInfo limited = token.with(change.applyTo(token.limits()));
        requireValid(limited.limits());
        if (!limited.equals(token)) {
            tokens.put(limited);
        }
        return new Tokens(tokens.version(), List.of(limited));
    }

    Tokens list(long knownVersion, boolean withLimits) {
        List<TokenInfo> news = knownVersion == tokens.version() ? List.of() : tokens.all();
        return new Tokens(
                tokens.version(),
                withLimits
                        ? news
                        : news.stream()
                                .map(token -> token.with(TokenLimits.NONE).expiringAt(TokenInfo.NEVER))
                                .toList());
    }

    private static void requireValid(TokenLimits limits) {
        require(limits.isValid(), "a limit cannot be negative, and a weight is from 1 to " + TokenLimits.MAX_WEIGHT);
    }

    private static void requireWellFormed(CreateToken request) {
        require(
                request.name().matches("[\\w.@/-]{1,64}"),
                "a token's name is 1 to 64 letters, digits and any of _.@/-");
        require(request.digest().matches("[0-9a-f]{64}"), "a token's digest is a SHA-256 in hexadecimal");
        require(!request.grants().isEmpty(), "a token needs one or more grants");
        require(
                request.lifetimeMillis() >= 0 && request.lifetimeMillis() <= MAX_LIFETIME_MILLIS,
                "a token expires within 3650 days, or never");
        request.grants().forEach(grant -> requirePrefix(grant.prefix()));
    }

    private TokenInfo add(CreateToken request) {
        List<TokenInfo> all = tokens.all();
        if (all.size() == MAX_TOKENS) {
            long oldest = all.stream()
                    .filter(token -> token.revoked() || token.hasExpiredAt(tables.globals.wallMillis))
                    .findFirst()
                    .orElseThrow(() -> new Rejection("there are " + MAX_TOKENS + " tokens already; revoke one"))
                    .id();
            tokens.remove(oldest);
            tables.tickets.forgetToken(oldest);
        }
        TokenInfo token = new TokenInfo(
                tokens.version() + 1,
                request.name(),
                request.grants(),
                request.digest(),
                tables.globals.wallMillis,
                false,
                TokenLimits.NONE,
                request.lifetimeMillis() == 0 ? TokenInfo.NEVER : tables.globals.wallMillis + request.lifetimeMillis());
        tokens.put(token);
        return token;
    }

    /** For the logs of earlier versions, which checked only some prefixes, each in its turn. {@link Registry} now checks them all first. */
    static void requirePrefix(String prefix) {
        String problem = StoredPrefixes.problemWith(prefix);
        if (problem != null) {
            throw new Rejection(problem);
        }
    }
}
