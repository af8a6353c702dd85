package io.streamlift.kurrent;

import io.netty.channel.ChannelPipeline;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Denial;
import io.streamlift.gateway.sharing.SharedTails;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.CallException;
import io.streamlift.kurrent.grpc.GrpcServer;
import io.streamlift.kurrent.grpc.OneMessage;
import io.streamlift.kurrent.grpc.Receiver;
import io.streamlift.kurrent.grpc.Status;
import io.streamlift.kurrent.schema.Features;
import io.streamlift.kurrent.schema.Nothing;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.cluster.ClusterView;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The methods that a node serves. */
public final class KurrentApi {
    /** Clients choose their behaviour by this. It is the first long-term release to tell a subscriber "caught up". */
    private static final String LIKE_VERSION = "23.10.0";

    static final String STREAMS = "/event_store.client.streams.Streams/";
    static final String GOSSIP = "/event_store.client.gossip.Gossip/Read";
    static final String FEATURES = "/event_store.client.server_features.ServerFeatures/GetSupportedMethods";

    private static final List<String> APPENDS = List.of("Append", "BatchAppend");

    /** What stock clients allow themselves, so that an append that is too large is told so in its own terms. */
    private static final int APPEND_MESSAGE_BYTES = 17 << 20;

    /** Starts serving a call, whose token may be empty. */
    private interface Method {
        Receiver start(Call call, String token);
    }

    private final Gateway gateway;
    private final Map<String, Method> methods = new TreeMap<>();
    private final SharedTails tails;
    private final GrpcServer server;

    /**
     * @param url at which clients reach this node, as the registry has it
     * @param gateway while it does not serve, calls are answered UNAVAILABLE, which sends clients to another node
     * @param view gives this node's own, at once; asked only while the node serves
     */
    public KurrentApi(String url, Gateway gateway, Supplier<ClusterView> view, TailMemory tailMemory, HeapPlan heap) {
        server = new GrpcServer(this::start, heap);
        tails = new SharedTails(tailMemory);
        this.gateway = gateway;
        serveStreams("Append", AppendCall::new);
        serveStreams("BatchAppend", BatchAppendCall::new);
        serveStreams("Delete", (call, streams) -> DeleteCall.start(call, streams, false));
        serveStreams("Tombstone", (call, streams) -> DeleteCall.start(call, streams, true));
        serveStreams(
                "Read",
                (call, streams) ->
                        new OneMessage<>(ReadRequest.parser(), request -> read(call, streams, request.getQuery())));
        // Clients send no credentials with these two.
        serveAnyone(GOSSIP, (call, isKnown) -> {
            call.requireGoodChoice();
            call.finish(Gossip.members(view.get(), url, isKnown));
        });
        serveAnyone(FEATURES, (call, _) -> call.finish(features()));
    }

    /** Takes over a connection whose next bytes are HTTP/2's preface, with its share of the port's connections. */
    public void adopt(ChannelPipeline connection, Budget.Share slot) {
        server.adopt(connection, slot);
    }

    public int openCalls() {
        return server.openCalls();
    }

    public long heldBytes() {
        return server.heldBytes() + tails.heldBytes();
    }

    public long evictions() {
        return server.evictions();
    }

    private void serveStreams(String name, BiFunction<Call, Streams, Receiver> method) {
        int maxMessageBytes = APPENDS.contains(name) ? APPEND_MESSAGE_BYTES : Receiver.SMALL_MESSAGE_BYTES;
        methods.put(STREAMS + name, (call, token) -> {
            CompletableFuture<Gateway.Pass> admitted = gateway.admit(token);
            var _ = admitted.thenAccept(pass -> call.identify(pass.caller()::identity));
            return new Admission(call, maxMessageBytes, admitted, pass -> {
                if (!APPENDS.contains(name)) {
                    pass.caller().quota().admit(0); // Each append is charged when it is whole.
                }
                endOnLostAccess(call, pass.caller());
                return method.apply(
                        call,
                        new Streams(call.requester(call.begunNanos()).forQuestions(pass.client()), pass.caller())
                                .within(call.timeout()));
            });
        });
    }

    /** {@code answer} is told whether the cluster knows the caller. */
    private void serveAnyone(String path, BiConsumer<Call, Boolean> answer) {
        methods.put(path, (call, token) -> {
            gateway.requireServing();
            CompletableFuture<Boolean> isKnown = gateway.identify(token).handle((_, failure) -> {
                if (failure != null && Denial.in(failure).kind() != Denial.Kind.UNIDENTIFIED) {
                    throw Denial.in(failure);
                }
                return failure == null;
            });
            return new Admission(
                    call,
                    Receiver.SMALL_MESSAGE_BYTES,
                    isKnown,
                    known -> new OneMessage<>(Nothing.parser(), _ -> answer.accept(call, known)));
        });
    }

    private Receiver start(Call call) {
        Method method = methods.get(call.path());
        if (method == null) {
            throw Problem.unsupported(call.path());
        }
        try {
            return method.start(call, Authenticator.tokenIn(call.authorization()));
        } catch (Denial notServing) {
            throw new CallException(Status.UNAVAILABLE, notServing.reason());
        }
    }

    private static void endOnLostAccess(Call call, Caller caller) {
        call.whenGone(caller.onLostAccess(denial -> call.thread()
                .execute(() -> call.fail(
                        denial.kind() == Denial.Kind.UNSURE
                                ? Problem.unknown(denial.reason())
                                : Problem.unidentified()))));
    }

    private void read(Call call, Streams streams, ReadRequest.Query query) {
        if (query.hasAllStreams()) {
            throw Problem.unsupported("$all");
        }
        Source source = Source.of(query);
        streams.require(Right.READ, Metadata.ownerOf(source.stream()));
        if (query.hasSubscribe() && Metadata.isKeptIn(source.stream())) {
            new MetadataSubscription(call, streams, source).start(query.getStream());
        } else if (query.hasSubscribe()) {
            new SubscribeCall(call, streams, source, tails).start(query.getStream());
        } else {
            new ReadCall(call, streams, source, query).start();
        }
    }

    private Features features() {
        Features.Builder features = Features.newBuilder().setServerVersion(LIKE_VERSION);
        for (String path : methods.keySet()) {
            String lower = path.toLowerCase(Locale.ROOT);
            int slash = lower.lastIndexOf('/');
            features.addMethods(Features.Method.newBuilder()
                    .setService(lower.substring(1, slash))
                    .setName(lower.substring(slash + 1)));
        }
        return features.build();
    }
}
