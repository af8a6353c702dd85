package io.streamlift.cli.trial.interfaces;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.streamlift.kurrent.schema.AppendAnswer;
import io.streamlift.kurrent.schema.AppendPart;
import io.streamlift.kurrent.schema.BatchAnswer;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.Id;
import io.streamlift.kurrent.schema.Name;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Nothing;
import io.streamlift.kurrent.schema.ReadAnswer;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.local.LocalCluster;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The KurrentDB API. */
final class GrpcCaller implements Api {
    private static final Nothing NOTHING = Nothing.getDefaultInstance();

    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<GrpcChannel> nodes;
    private final AtomicInteger turn = new AtomicInteger();
    private final Map<Id, CompletableFuture<BatchAnswer>> unanswered = new ConcurrentHashMap<>();
    private final GrpcChannel.@Nullable Call<BatchAnswer> batch;

    /** With {@code inBatch} all appends go down one BatchAppend, as those of a stock client do. */
    GrpcCaller(LocalCluster cluster, boolean inBatch) {
        nodes = cluster.nodes().stream()
                .map(node -> new GrpcChannel(threads, URI.create(node.http())))
                .toList();
        batch = inBatch
                ? nodes.getFirst()
                        .start(
                                "BatchAppend",
                                BatchAnswer.parser(),
                                answer -> requireNonNull(unanswered.remove(answer.getAppend()))
                                        .complete(answer))
                : null;
    }

    @Override
    public CompletableFuture<?> append(String stream, String json) {
        UUID uuid = UUID.randomUUID();
        Id id = Id.newBuilder()
                .setHalves(Id.Halves.newBuilder()
                        .setHigh(uuid.getMostSignificantBits())
                        .setLow(uuid.getLeastSignificantBits()))
                .build();
        Target target = Target.newBuilder()
                .setStream(nameOf(stream))
                .setAnything(NOTHING)
                .build();
        NewEvent event = NewEvent.newBuilder()
                .setId(id)
                .putProperties("type", "posted")
                .putProperties("content-type", "application/json")
                .setData(ByteString.copyFromUtf8(json))
                .build();
        if (batch == null) {
            return next().start("Append", AppendAnswer.parser(), answer -> require(answer.hasWritten(), answer))
                    .send(
                            true,
                            AppendPart.newBuilder().setTarget(target).build(),
                            AppendPart.newBuilder().setEvent(event).build())
                    .ended;
        }
        CompletableFuture<BatchAnswer> answered = new CompletableFuture<>();
        unanswered.put(id, answered);
        batch.send(
                false,
                BatchPart.newBuilder()
                        .setAppend(id)
                        .setTarget(target)
                        .addEvents(event)
                        .setLast(true)
                        .build());
        return answered.thenAccept(answer -> require(answer.hasWritten(), answer));
    }

    @Override
    public CompletableFuture<List<Long>> read(String stream, long from, int limit) {
        List<Long> positions = new ArrayList<>();
        ReadRequest.Query.Builder query = ReadRequest.Query.newBuilder()
                .setStream(
                        ReadRequest.Start.newBuilder().setStream(nameOf(stream)).setPosition(from))
                .setCount(limit);
        return next().start(
                        "Read",
                        ReadAnswer.parser(),
                        answer -> positions.add(answer.getFound().getEvent().getPosition()))
                .send(true, ReadRequest.newBuilder().setQuery(query).build())
                .ended
                .thenApply(_ -> positions);
    }

    @Override
    public CompletableFuture<?> follow(List<String> streams, ObjLongConsumer<String> listener) {
        GrpcChannel node = next();
        return CompletableFuture.allOf(
                streams.stream().map(stream -> follow(node, stream, listener)).toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static CompletableFuture<?> follow(GrpcChannel node, String stream, ObjLongConsumer<String> listener) {
        CompletableFuture<Boolean> opened = new CompletableFuture<>();
        ReadRequest.Query.Builder query = ReadRequest.Query.newBuilder()
                .setStream(
                        ReadRequest.Start.newBuilder().setStream(nameOf(stream)).setEnd(NOTHING))
                .setSubscribe(NOTHING);
        var call = node.start("Read", ReadAnswer.parser(), answer -> {
            opened.complete(true);
            if (answer.hasFound()) {
                listener.accept(stream, answer.getFound().getEvent().getPosition());
            }
        });
        return CompletableFuture.anyOf(
                opened, call.send(true, ReadRequest.newBuilder().setQuery(query).build()).ended);
    }

    private GrpcChannel next() {
        return nodes.get(turn.getAndIncrement() % nodes.size());
    }

    private static Name nameOf(String stream) {
        return Name.newBuilder().setUtf8(ByteString.copyFromUtf8(stream)).build();
    }

    private static void require(boolean written, Object answer) {
        if (!written) {
            throw new IllegalStateException(answer.toString());
        }
    }
}
