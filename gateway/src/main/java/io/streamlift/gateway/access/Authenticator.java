package io.streamlift.gateway.access;

import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * What all of a node's ports share: their TLS, and who each token is. HTTP and gRPC reach the cluster through a client
 * that has every right, so they must ask the {@link Caller} before each thing they do for it.
 */
public final class Authenticator {
    private final @Nullable Tls tls;
    private final KnownTokens tokens;
    private final AdminProxy errands;
    private final AuditQueue audit;
    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;

    /** Null on a node that is not secured, or does not serve yet. */
    private volatile @Nullable TokenGossip gossip;

    /**
     * Asks the registry nothing yet.
     *
     * @param tls the node's certificate, or null to speak in the clear and let anyone do anything
     */
    public Authenticator(@Nullable Tls tls, Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this.tls = tls;
        this.registry = registry;
        tokens = new KnownTokens(registry);
        errands = new AdminProxy(registry);
        audit = new AuditQueue(registry);
    }

    /** The listener is given each newer table of tokens, with those that are revoked. It must not block. */
    public void onNewTokens(Consumer<List<TokenInfo>> listener) {
        tokens.onNewTable(listener);
    }

    /** The gate of a node that is not secured. */
    public static Authenticator open() {
        return new Authenticator(
                null, _ -> CompletableFuture.completedFuture(new RegistryReply.Unavailable("never asked")));
    }

    /** The token in an Authorization header: a bearer's, or the password of a user of any name. Otherwise empty. */
    public static String tokenIn(String authorization) {
        String[] parts = authorization.strip().split(" +", 2);
        try {
            return switch (parts.length == 2 ? parts[0].toLowerCase(Locale.ROOT) : "") {
                case "bearer" -> parts[1];
                case "basic" -> {
                    String pair = new String(Base64.getDecoder().decode(parts[1]), StandardCharsets.UTF_8);
                    yield pair.substring(pair.indexOf(':') + 1);
                }
                default -> "";
            };
        } catch (IllegalArgumentException notBase64) {
            return "";
        }
    }

    public AuditQueue audit() {
        return audit;
    }

    public boolean isSecured() {
        return tls != null;
    }

    /** Fails with {@link Denial}. It is complete on return, unless the token is newer than what this node knows, or the process has just been paused. */
    public CompletableFuture<Caller> identify(String token) {
        if (!isSecured()) {
            return CompletableFuture.completedFuture(Caller.UNLIMITED);
        }
        return Token.parse(token)
                .map(tokens::identify)
                .orElseGet(() -> CompletableFuture.failedFuture(new Denial(
                        Denial.Kind.UNIDENTIFIED,
                        token.isEmpty() ? "this cluster needs a token" : "that is not a token; they begin with slt_")));
    }

    /** Asks the registry for the node's core. The answers to heartbeats tell of revocations, and renew the lease. */
    public CompletableFuture<RegistryReply> askRegistry(RegistryRequest request) {
        if (request instanceof NodeRequest.Heartbeat beat && beat.farewell()) {
            tokens.resign();
        }
        long askedMillis = tokens.nowMillis();
        return registry.apply(request).thenApply(reply -> {
            if (isSecured() && reply instanceof RegistryReply.Pulse pulse) {
                tokens.heardOf(pulse.tokensVersion(), askedMillis);
            } else if (reply instanceof RegistryReply.Pulse pulse) {
                var _ = tokens.reach(pulse.tokensVersion()); // A plain node saves revocations too.
            } else if (reply instanceof RegistryReply.Time time) {
                tokens.heardTime(time.wallMillis());
            }
            return reply;
        });
    }

    /** Takes the room that the request would take on the native port. It must be closed in the end, and is null if there is none now. */
    public Budget.@Nullable Share admit(Caller caller, AdminRequest request) {
        return errands.admit(caller, request);
    }

    /** See {@link Tls#roleOfPeer}. */
    public Optional<Role> roleOfPeer(SSLSession session) {
        return Optional.ofNullable(tls).flatMap(own -> own.roleOfPeer(session));
    }

    /** To be put before the handlers that write to a caller who may hold a token. */
    public Optional<ChannelHandler> holdAfterPause() {
        return isSecured() ? Optional.of(new HeldAfterPause(tokens)) : Optional.empty();
    }

    /** To be called once, before the node serves. Returns what one thread must then run about ten times a second. */
    public Runnable join(TokenPeers peers) {
        if (!isSecured()) {
            return () -> {};
        }
        TokenGossip joined = new TokenGossip(tokens, peers, new SplittableRandom());
        gossip = joined;
        Shares shares = Shares.ofThisMachine();
        return () -> {
            joined.tick();
            shares.tick(tokens.quotas());
        };
    }

    /** Of each token that has used this node and has not been revoked. */
    public List<Quota.Usage> usage() {
        return tokens.usage();
    }

    /**
     * Returns the requests of the native protocol that the core may serve. The rest are answered through the
     * consumer, on any thread. A subscription creates its stream only if the caller could have done so by appending.
     */
    public List<Request> screen(Caller caller, List<Request> requests, Consumer<List<Response>> answers) {
        TokenGossip joined = gossip;
        if (joined != null && !caller.equals(Caller.UNLIMITED) && !tokens.isLeased()) {
            return refuseUnleased(caller, requests, answers);
        }
        if (caller.isClusterAdmin()) {
            List<Request> allowed = caller.equals(Caller.UNLIMITED) ? requests : denyWritingTheFeed(requests, answers);
            return joined == null || !concernTokens(allowed)
                    ? allowed
                    : takeTokenRequests(joined, caller, allowed, answers);
        }
        return screenByGrants(caller, requests, answers);
    }

    /** Requests that only keep a connection or a tail going pass, since the lease may be renewed before those are closed. */
    private List<Request> refuseUnleased(Caller caller, List<Request> requests, Consumer<List<Response>> answers) {
        String reason = Denial.unleased().reason();
        List<Request> upkeep = new ArrayList<>();
        List<Response> refused = new ArrayList<>();
        for (Request request : requests) {
            if (rightFor(request) == null
                    || request instanceof Request.Credit
                    || request instanceof Request.Unsubscribe) {
                upkeep.add(request);
            } else if (request instanceof Request.Administer) {
                refused.add(new Response.Administered(request.id(), new RegistryReply.Unavailable(reason)));
            } else {
                refused.add(new Response.Failure(request.id(), ErrorCode.REFUSED, reason));
            }
        }
        answers.accept(refused);
        return screenByGrants(caller, upkeep, answers);
    }

    /** P10: a false confirmation or notice would hide events from every group. So even an admin's token may send neither. */
    private static List<Request> denyWritingTheFeed(List<Request> requests, Consumer<List<Response>> answers) {
        if (requests.stream().noneMatch(Authenticator::writesTheFeed)) {
            return requests;
        }
        answers.accept(requests.stream()
                .filter(Authenticator::writesTheFeed)
                .<Response>map(
                        request -> new Response.Failure(request.id(), ErrorCode.DENIED, "no token may write the feed"))
                .toList());
        return requests.stream().filter(request -> !writesTheFeed(request)).toList();
    }

    private static boolean writesTheFeed(Request request) {
        return request instanceof Request.Collect
                || (request instanceof Request.ForStream about
                        && FeedSetting.isForNodes(about.stream().utf8())
                        && rightFor(request) != Right.READ);
    }

    private static boolean concernTokens(List<Request> requests) {
        for (Request request : requests) {
            if (request instanceof Request.SyncTokens || request instanceof Request.Administer) {
                return true;
            }
        }
        return false;
    }

    /** Answers the requests that concern the nodes' copies of the tokens, of which the core knows nothing, and returns the rest. */
    private List<Request> takeTokenRequests(
            TokenGossip joined, Caller caller, List<Request> requests, Consumer<List<Response>> answers) {
        List<Request> rest = new ArrayList<>(requests.size());
        for (Request request : requests) {
            switch (request) {
                case Request.SyncTokens sync -> answers.accept(List.of(joined.answer(sync)));
                case Request.Administer(long id, AdminRequest asked)
                when asked.anonymous() instanceof AdminRequest.RevokeToken revoke ->
                    caller.revokes(
                            revoke.id(),
                            registry.apply(asked)
                                    .thenCompose(reply -> joined.spread(reply, registry))
                                    .thenAccept(
                                            reply -> answers.accept(List.of(new Response.Administered(id, reply)))));
                default -> rest.add(request);
            }
        }
        return rest;
    }

    private List<Request> screenByGrants(Caller caller, List<Request> requests, Consumer<List<Response>> answers) {
        List<Request> allowed = new ArrayList<>(requests.size());
        List<Response> denied = new ArrayList<>();
        for (Request request : requests) {
            Right needed = rightFor(request);
            if (request instanceof Request.Administer errand) {
                var _ = errands.run(caller, errand).thenAccept(answer -> answers.accept(List.of(answer)));
            } else if (needed == null) {
                allowed.add(request);
            } else if (asksForGoneIds(request) && !mayMirror(caller)) {
                denied.add(new Response.Failure(
                        request.id(), ErrorCode.DENIED, "only a mirror is told the ids of events that are gone"));
            } else {
                // A recovery is for the admin of the whole cluster, which this caller is not.
                boolean recovers = request instanceof Request.Restore || request instanceof Request.ReadCopy;
                StreamName stream = switch (request) {
                    case Request.ForStream about when !recovers -> about.stream();
                    case Request.AskFeedLag ask -> ask.feed().partition(0);
                    default -> null;
                };
                // A diagnosis asks each node how far its copy has come.
                if (stream != null
                        && (caller.may(needed, stream)
                                || (request instanceof Request.Inspect && caller.may(Right.OPERATE, stream)))) {
                    allowed.add(
                            request instanceof Request.Subscribe tail
                                    ? tail.restricted(caller.may(Right.APPEND, stream))
                                    : request);
                } else {
                    String reason =
                            caller.lacks(needed, Objects.toString(stream, "")).reason();
                    denied.add(new Response.Failure(request.id(), ErrorCode.DENIED, reason));
                }
            }
        }
        if (!denied.isEmpty()) {
            answers.accept(denied);
        }
        return allowed;
    }

    private static boolean asksForGoneIds(Request request) {
        return request instanceof Request.Retain retain && retain.intent() == Request.Retain.Intent.ASKS_FOR_GONE_IDS;
    }

    /** No tenant or worker has these rights on all of the feed's streams. */
    private static boolean mayMirror(Caller caller) {
        return caller.may(Right.READ, FeedSetting.PREFIX) && caller.may(Right.APPEND, FeedSetting.PREFIX);
    }

    /** For a port that other people's clients use. It asks for no certificate, which would make a browser prompt. */
    public Optional<SslContext> publicTls(String... applicationProtocols) {
        return Optional.ofNullable(tls).map(own -> publicTlsOf(own, applicationProtocols));
    }

    public static SslContext publicTlsOf(Tls own, String... applicationProtocols) {
        SslContextBuilder server = SslContextBuilder.forServer(own.keys()).protocols(Tls.VERSION, "TLSv1.2");
        if (applicationProtocols.length > 0) {
            server.applicationProtocolConfig(new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    applicationProtocols));
        }
        return build(server);
    }

    /** For the native port, where peers and operators show a certificate, and other clients none. */
    public Optional<SslContext> nativeTls() {
        return Optional.ofNullable(tls)
                .map(own -> build(SslContextBuilder.forServer(own.keys())
                        .protocols(Tls.VERSION)
                        .clientAuth(ClientAuth.OPTIONAL)
                        .trustManager(own.trusting(Role.NODE, Role.OPERATOR))));
    }

    /** For calling a peer. */
    public Optional<SslContext> peerTls() {
        return Optional.ofNullable(tls)
                .map(own -> build(SslContextBuilder.forClient()
                        .keyManager(own.keys())
                        .protocols(Tls.VERSION)
                        .endpointIdentificationAlgorithm(null)
                        .trustManager(own.trusting(Role.NODE))));
    }

    /** Null if any token will do. A kind of request that is not listed needs the most, so a new one is never open. */
    private static @Nullable Right rightFor(Request request) {
        return switch (request) {
            case Request.Append append ->
                append.isImport() ? Right.ADMIN : append.isErasure() ? Right.ERASE : Right.APPEND;
            case Request.Read _, Request.Subscribe _, Request.Credit _, Request.Unsubscribe _, Request.Inspect _ ->
                Right.READ;
            case Request.Retain retain when retain.ifEpoch() == Request.Retain.ONLY_ASK -> Right.READ;
            case Request.AskFeedLag _ -> Right.READ;
            case Request.Ping _, Request.FetchView _, Request.Deadline _ -> null;
            default -> Right.ADMIN;
        };
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            return builder.build();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot use this node's certificate: " + e.getMessage(), e);
        }
    }
}
