package io.streamlift.kurrent;

import io.netty.channel.ChannelPipeline;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.sharing.SharedTails;
import io.streamlift.client.sharing.TailMemory;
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
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The methods that a node serves. */
public final class KurrentApi {
    /** Clients choose their behaviour by this. It is the first long-term release to tell a subscriber "caught up". */
    private static final String LIKE_VERSION = "23.10.0";

    private static final String STREAMS = "/event_store.client.streams.Streams/";

    private static final List<String> APPENDS = List.of(STREAMS + "Append", STREAMS + "BatchAppend");

    /** What stock clients allow themselves, so that an append that is too large is told so in its own terms. */
    private static final int APPEND_MESSAGE_BYTES = 17 << 20;

    /** Starts serving a call, for a caller that may be unknown. */
    private interface Method {
        Receiver start(Call call, Optional<Pass> pass);
    }

    private final Doorkeeper doorkeeper;
    private final Supplier<StreamliftClient> client;
    private final BooleanSupplier serving;
    private final Map<String, Method> methods = new TreeMap<>();
    private final SharedTails tails;
    private final GrpcServer server;

    /**
     * @param url at which clients reach this node, as the registry has it
     * @param client gives a client of this node's cluster; asked only while the node serves
     * @param view gives this node's own, at once; asked only while the node serves
     * @param serving while it is false calls are answered UNAVAILABLE, which sends clients to another node
     */
    public KurrentApi(
            String url,
            Doorkeeper doorkeeper,
            Supplier<StreamliftClient> client,
            Supplier<ClusterView> view,
            BooleanSupplier serving,
            TailMemory tailMemory,
            HeapPlan heap) {
        server = new GrpcServer(this::start, heap);
        tails = new SharedTails(tailMemory);
        this.doorkeeper = doorkeeper;
        this.client = client;
        this.serving = serving;
        serveStreams("Append", AppendCall::new);
        serveStreams("BatchAppend", BatchAppendCall::new);
        serveStreams("Delete", (call, streams) -> DeleteCall.start(call, streams, false));
        serveStreams("Tombstone", (call, streams) -> DeleteCall.start(call, streams, true));
        serveStreams(
                "Read",
                (call, streams) ->
                        new OneMessage<>(ReadRequest.parser(), request -> read(call, streams, request.getQuery())));
        // Clients send no credentials with these two.
        methods.put(
                "/event_store.client.gossip.Gossip/Read",
                (call, pass) -> new OneMessage<>(Nothing.parser(), _ -> {
                    call.requireGoodChoice();
                    call.finish(Gossip.members(view.get(), url, pass.isPresent()));
                }));
        methods.put(
                "/event_store.client.server_features.ServerFeatures/GetSupportedMethods",
                (call, _) -> new OneMessage<>(Nothing.parser(), _ -> call.finish(features())));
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
        methods.put(STREAMS + name, (call, pass) -> {
            Streams streams = new Streams(client.get(), pass.orElseThrow(Problem::unidentified));
            return method.apply(call, streams.within(call.timeout()));
        });
    }

    private Receiver start(Call call) {
        Method method = methods.get(call.path());
        if (method == null) {
            throw Problem.unsupported(call.path());
        }
        if (!serving.getAsBoolean()) {
            throw new CallException(Status.UNAVAILABLE, "this node is starting or stopping");
        }
        CompletableFuture<Optional<Pass>> caller = doorkeeper.identify(call.header("authorization"));
        if (call.path().startsWith(STREAMS)) {
            var _ = caller.thenAccept(pass -> pass.ifPresent(known -> call.identify(known::identity)));
        }
        int maxMessageBytes = APPENDS.contains(call.path()) ? APPEND_MESSAGE_BYTES : Receiver.SMALL_MESSAGE_BYTES;
        return new Admission(call, maxMessageBytes, caller, pass -> method.start(call, pass));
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
