package io.streamlift.faults.load;

import com.google.protobuf.MessageLite;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A connection to one node's gRPC port, made by grpc-java. */
final class GrpcLink implements AutoCloseable {
    /** As the stock clients do, so that a machine that has lost power is noticed. */
    private static final long KEEP_ALIVE_SECONDS = 10;

    private final String address;
    private final ManagedChannel channel;

    /** How a call ended. */
    record End(Status status, Metadata trailers) {
        String trailer(String name) {
            return Objects.requireNonNullElse(trailers.get(header(name)), "");
        }

        String detail() {
            String cause = status.getCause() == null ? "" : " (" + status.getCause() + ")";
            return status.isOk() ? "" : status.getCode() + ": " + status.getDescription() + cause;
        }
    }

    /** gRPC shares the node's HTTP port. */
    GrpcLink(String url, Access access) throws IOException {
        Path authority = access.authority();
        ChannelCredentials credentials = authority == null
                ? InsecureChannelCredentials.create()
                : TlsChannelCredentials.newBuilder()
                        .trustManager(authority.toFile())
                        .build();
        this.address = URI.create(url).getAuthority();
        this.channel = Grpc.newChannelBuilder(address, credentials)
                .keepAliveTime(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
                .disableRetry()
                .directExecutor()
                .build();
    }

    /** On the wire, every kind of call is a stream each way. */
    static <Q extends MessageLite, R extends MessageLite> MethodDescriptor<Q, R> method(
            String name, Q request, R reply) {
        return MethodDescriptor.newBuilder(ProtoLiteUtils.marshaller(request), ProtoLiteUtils.marshaller(reply))
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .setFullMethodName("event_store.client.streams.Streams/" + name)
                .build();
    }

    String address() {
        return address;
    }

    /** Returns when the call has ended, which it does by the deadline. */
    <Q, R> End call(MethodDescriptor<Q, R> method, String token, List<Q> requests, Consumer<R> replies) {
        CompletableFuture<End> end = new CompletableFuture<>();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(Clients.DEADLINE);
        start(channel.newCall(method, options), token, requests, replies, end::complete);
        return end.join();
    }

    /** A call with no deadline, which the returned action cancels. */
    <Q, R> Runnable open(
            MethodDescriptor<Q, R> method, String token, Q request, Consumer<R> replies, Consumer<End> end) {
        ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
        start(call, token, List.of(request), replies, end);
        return () -> call.cancel("closed by the run", null);
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    private <Q, R> void start(
            ClientCall<Q, R> call, String token, List<Q> requests, Consumer<R> replies, Consumer<End> end) {
        Metadata headers = new Metadata();
        if (!token.isEmpty()) {
            headers.put(header("authorization"), "Bearer " + token);
        }
        ClientCall.Listener<R> listener = new ClientCall.Listener<>() {
            @Override
            public void onMessage(R reply) {
                replies.accept(reply);
                call.request(1);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                if (status.getCode() == Status.Code.UNAVAILABLE) {
                    // The library would go on failing calls by itself for up to two minutes after the node is back.
                    channel.resetConnectBackoff();
                }
                end.accept(new End(status, trailers));
            }
        };
        call.start(listener, headers);
        call.request(1);
        requests.forEach(call::sendMessage);
        call.halfClose();
    }

    private static Metadata.Key<String> header(String name) {
        return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
    }
}
