package io.streamlift.cli.access;

import io.streamlift.cli.session.Durations;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.Admin;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.client.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        header = "Make, limit, list and revoke the tokens of a secured cluster.",
        description = "These need an operator's certificate, or a token with admin on every name.",
        footer = {
            "%nExample:",
            "  streamlift token create chat-service --read chat/ --append chat/ --tls certs/operator --connect n1:7400"
        })
public final class TokenCommand {
    static final class Grants {
        @Option(names = "--read", paramLabel = "PREFIX", description = "Read and tail. '' is every stream.")
        List<String> read = new ArrayList<>();

        @Option(names = "--append", paramLabel = "PREFIX", description = "Append, but not read.")
        List<String> append = new ArrayList<>();

        @Option(
                names = "--erase",
                paramLabel = "PREFIX",
                description = "Erase single events, but neither read nor append.")
        List<String> erase = new ArrayList<>();

        @Option(
                names = "--operate",
                paramLabel = "PREFIX",
                description =
                        "Run waves and diagnose streams, but see no event. With '', also the console, drains and settings.")
        List<String> operate = new ArrayList<>();

        @Option(
                names = "--admin",
                paramLabel = "PREFIX",
                description = "All of these, and deleting. With '', all that an operator's certificate can do.")
        List<String> admin = new ArrayList<>();

        List<Grant> all() {
            List<Grant> all = new ArrayList<>();
            read.forEach(prefix -> all.add(new Grant(Right.READ, prefix)));
            append.forEach(prefix -> all.add(new Grant(Right.APPEND, prefix)));
            erase.forEach(prefix -> all.add(new Grant(Right.ERASE, prefix)));
            operate.forEach(prefix -> all.add(new Grant(Right.OPERATE, prefix)));
            admin.forEach(prefix -> all.add(new Grant(Right.ADMIN, prefix)));
            return all;
        }
    }

    static final class Rates {
        @Option(
                names = "--requests",
                paramLabel = "N",
                converter = RateConverter.class,
                description = "The most requests a second to each node, or 'unlimited'.")
        long requests = TokenLimits.Change.KEEP;

        @Option(
                names = "--bytes",
                paramLabel = "N",
                converter = RateConverter.class,
                description = "The most bytes a second to and from each node, such as 500KiB or 10MiB, or 'unlimited'.")
        long bytes = TokenLimits.Change.KEEP;

        @Option(
                names = "--weight",
                paramLabel = "N",
                converter = RateConverter.Weight.class,
                description = "Its share of a busy node, beside other tokens' weights: 1 to 1000. A new token has 1.")
        int weight = TokenLimits.Change.KEEP;

        TokenLimits.Change change() {
            return new TokenLimits.Change(requests, bytes, weight);
        }
    }

    record Created(long id, String token) {}

    record Listed(
            long id,
            String name,
            String created,
            boolean revoked,
            @Nullable String expires,
            boolean expired,
            List<String> grants,
            @Nullable Long requestsPerSecond,
            @Nullable Long bytesPerSecond,
            int weight) {
        static Listed of(TokenInfo token) {
            return new Listed(
                    token.id(),
                    token.name(),
                    Instant.ofEpochSecond(token.createdMillis() / 1000).toString(),
                    token.revoked(),
                    token.expiresMillis() == TokenInfo.NEVER
                            ? null
                            : Instant.ofEpochSecond(token.expiresMillis() / 1000)
                                    .toString(),
                    token.hasExpiredAt(System.currentTimeMillis()),
                    token.grants().stream().map(Grant::toString).toList(),
                    unlessUnlimited(token.limits().requestsPerSecond()),
                    unlessUnlimited(token.limits().bytesPerSecond()),
                    token.limits().weight());
        }

        private static @Nullable Long unlessUnlimited(long rate) {
            return rate == TokenLimits.UNLIMITED ? null : rate;
        }

        String state() {
            if (revoked) {
                return "revoked";
            }
            return expires == null ? "valid" : (expired ? "expired " : "valid until ") + expires;
        }

        String describeLimits() {
            List<String> parts = new ArrayList<>();
            if (requestsPerSecond != null) {
                parts.add(requestsPerSecond + " requests/s");
            }
            if (bytesPerSecond != null) {
                parts.add(bytesPerSecond + " bytes/s");
            }
            if (weight != TokenLimits.NONE.weight()) {
                parts.add("weight " + weight);
            }
            return parts.isEmpty() ? "none" : String.join(", ", parts);
        }
    }

    @Command(
            header = "Make a token, and print it. It cannot be shown again.",
            description = "Each of --read, --append, --erase, --operate and --admin may be repeated.")
    void create(
            @Parameters(paramLabel = "NAME", description = "Who or what it is for.") String name,
            @Mixin Grants grants,
            @Option(
                            names = "--expires",
                            paramLabel = "TIME",
                            description =
                                    "Let it work only for so long, such as 12h or 90d. Default: until it is revoked.")
                    @Nullable
                    String expires,
            @Mixin Rates rates,
            @Mixin Target target,
            @Mixin Output output) {
        Duration lifetime = Duration.ofMillis(expires == null ? 0 : Durations.millis("--expires", expires));
        try (Session session = target.connect()) {
            Admin admin = session.client().admin();
            Token token = BlockingClient.await(admin.createToken(name, grants.all(), lifetime));
            if (!rates.change().equals(TokenLimits.Change.NOTHING)) {
                limitOrRevoke(admin, token.id(), rates.change());
            }
            output.print(new Created(token.id(), token.text()), token.text());
        }
    }

    /** Nobody has been shown the token yet, so nobody can use it without its limits. */
    private static void limitOrRevoke(Admin admin, long id, TokenLimits.Change change) {
        try {
            BlockingClient.await(admin.limitToken(id, change));
        } catch (StreamliftException e) {
            BlockingClient.await(admin.revokeToken(id).exceptionally(_ -> null));
            throw e;
        }
    }

    @Command(
            header = "Change what a token may use of each node.",
            description = "A limit that is not given stays as it is. Nodes apply the change within about a second.")
    void limit(
            @Parameters(paramLabel = "ID", description = "From 'token list'; also the number in the token.") long id,
            @Mixin Rates rates,
            @Mixin Target target,
            @Mixin Output output) {
        try (Session session = target.connect()) {
            Listed token =
                    Listed.of(BlockingClient.await(session.client().admin().limitToken(id, rates.change())));
            output.print(token, "The limits of token " + id + " (" + token.name + "): " + token.describeLimits() + ".");
        }
    }

    @Command(header = "Show every token, what it grants, and its limits.")
    void list(@Mixin Target target, @Mixin Output output) {
        try (Session session = target.connect()) {
            List<Listed> tokens = BlockingClient.await(session.client().admin().tokens()).stream()
                    .map(Listed::of)
                    .toList();
            output.print(
                    Map.of("tokens", tokens),
                    Output.table(
                            "ID,NAME,CREATED,STATE,GRANTS,LIMITS",
                            tokens,
                            one -> List.of(
                                    one.id,
                                    one.name,
                                    one.created,
                                    one.state(),
                                    String.join(" ", one.grants),
                                    one.describeLimits())));
        }
    }

    @Command(
            header = "Revoke a token for good.",
            description =
                    "It succeeds once at least half of the nodes hold the revocation. The token's connections and tails"
                            + " end within a second, or within 60 s on a node that is cut off.")
    void revoke(
            @Parameters(paramLabel = "ID", description = "From 'token list'; also the number in the token.") long id,
            @Mixin Target target,
            @Mixin Output output) {
        try (Session session = target.connect()) {
            TokenInfo token = BlockingClient.await(session.client().admin().revokeToken(id));
            output.print(Listed.of(token), "Token " + id + " (" + token.name() + ") is revoked.");
        } catch (StreamliftException e) {
            if (e.code() == ErrorCode.UNKNOWN) {
                output.warn("Nodes that are cut off may still accept the token. Repeat this until it succeeds.");
            }
            throw e;
        }
    }
}
