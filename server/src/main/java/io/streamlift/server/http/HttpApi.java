package io.streamlift.server.http;

import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutorGroup;
import io.streamlift.gateway.CutOff;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.Requester;
import io.streamlift.gateway.Standstills;
import io.streamlift.gateway.access.Auditor;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.server.metrics.NodeMetrics;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One node's HTTP port. Its own threads accept connections and answer health checks. Other connections move to the API's
 * threads, which serve gRPC, move HTTP's bytes and parse its small appends, and workers do the rest. So the health check never waits behind a
 * large body, or behind the first requests of a JVM that has just started.
 */
public final class HttpApi implements AutoCloseable {
    /** Longer than the gap between a tail's keep-alives, so a tail is closed only if its reader has stopped. */
    private static final int IDLE_SECONDS = 60;

    /** Roughly what the heap spends on a forwarded request beside its content. */
    private static final int FORWARDED_BYTES = 4 << 10;

    private final Traffic traffic;

    /** Their queues are bounded by the connections, each of which has one request or one tail's window in them. */
    private final EventExecutorGroup workers;

    private final EventLoopGroup apiThreads;
    private final Routes routes;
    private final SiteCheck siteCheck;
    private final BiConsumer<ChannelPipeline, Budget.Share> grpc;
    private final HttpPort port;

    /**
     * Listens at once, or throws {@link IllegalStateException}.
     *
     * @param gateway until it serves, the API and the health check answer 503
     * @param stats the node's figures; asked only while it serves
     * @param grpc takes over each connection that speaks HTTP/2
     */
    public HttpApi(
            InetSocketAddress address,
            Authenticator gate,
            Gateway gateway,
            Supplier<NodeMetrics> stats,
            Standstills standstills,
            TailMemory tailMemory,
            HeapPlan heap,
            BiConsumer<ChannelPipeline, Budget.Share> grpc) {
        this.grpc = grpc;
        traffic = new Traffic(tailMemory, heap);
        // In this order, browsers and curl get HTTP/1.1. Only gRPC clients, which offer nothing else, get HTTP/2.
        Optional<SslContext> tls = gate.publicTls("http/1.1", "h2");
        routes = new Routes(gateway, () -> metrics(gateway.isServing(), stats).withTokens(gate.usage()));
        siteCheck =
                new SiteCheck(!gate.isSecured() && address.getAddress().isLoopbackAddress(), address.getHostString());
        int count = Traffic.threadCount();
        workers = new DefaultEventExecutorGroup(count, new DefaultThreadFactory("http-worker", true));
        apiThreads = new MultiThreadIoEventLoopGroup(
                count, new DefaultThreadFactory("http-api", true), NioIoHandler.newFactory());
        port = new HttpPort(address, tls, count, traffic.connections, (pipeline, slot) -> {
            pipeline.channel().attr(Standstills.KEY).set(standstills);
            pipeline.channel().attr(CutOff.KEY).set(traffic.cutOff);
            Auditor.attach(pipeline.channel(), gate);
            gate.holdAfterPause().ifPresent(pipeline::addLast);
            accept(pipeline, slot);
        });
    }

    public InetSocketAddress address() {
        return port.address();
    }

    /** What decides whether the port sends callers elsewhere. The node must keep it informed. */
    public CutOff cutOff() {
        return traffic.cutOff;
    }

    /** From now on, requests about another node's sets of tails and workers go to that node, if it passes the test. */
    public void forwardAs(int self, IntPredicate takesRequests) {
        traffic.forwarding = new Forwarding(self, takesRequests);
    }

    /** Serves a request that another node has passed on, as if it had come to this port. The result never fails. */
    public CompletableFuture<Response> answer(Request.Forward forwarded) {
        if (!Forwarding.isForwardable(forwarded)) {
            return CompletableFuture.completedFuture(
                    new Response.Failure(forwarded.id(), ErrorCode.INVALID, "no such request is forwarded"));
        }
        // It is only ever pinned, so it is never evicted.
        Budget.Share memory = traffic.memory.open(() -> {}).identify(Forwarding.class);
        long textBytes = 2L * (forwarded.uri().length() + forwarded.token().length());
        if (!memory.pin(FORWARDED_BYTES + textBytes + forwarded.body().length)) {
            memory.close();
            return CompletableFuture.completedFuture(
                    Forwarding.answer(forwarded, ApiException.overloaded().toReply()));
        }
        HttpRequest head =
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(forwarded.method()), forwarded.uri());
        head.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + forwarded.token());
        long now = System.nanoTime();
        var requester = new Requester(now, now, () -> true, () -> false, UnaryOperator.identity());
        var request = new ApiRequest(head, forwarded.body(), workers.next(), traffic, memory, requester);
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(routes::answer, request.thread())
                .handle((reply, failure) -> {
                    memory.close();
                    return Forwarding.answer(
                            forwarded, failure == null ? (Reply.Whole) reply : HttpConnection.replyTo(head, failure));
                });
    }

    /** Closes the port and every connection, but not the client. */
    @Override
    public void close() {
        port.close();
        apiThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        workers.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private NodeMetrics metrics(boolean serving, Supplier<NodeMetrics> stats) {
        return (serving ? stats.get() : NodeMetrics.none())
                .with(Map.of("serving", serving ? 1L : 0L))
                .with(traffic.figures());
    }

    private void accept(ChannelPipeline pipeline, Budget.Share slot) {
        pipeline.addLast(new ConnectionSorter(
                apiThreads,
                IDLE_SECONDS,
                http1 -> serveHttp1(http1.addLast(new WriteProbe()), slot),
                http2 -> grpc.accept(http2.addLast(new WriteProbe()), slot)));
    }

    private void serveHttp1(ChannelPipeline pipeline, Budget.Share slot) {
        var connection = new HttpConnection(pipeline.channel(), slot, workers.next(), siteCheck, routes, traffic);
        pipeline.addLast(
                new IdleStateHandler(0, 0, IDLE_SECONDS),
                connection.firstByteWatch(),
                HttpPort.newCodec(),
                new HttpServerExpectContinueHandler(),
                connection);
    }
}
