package io.streamlift.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import io.netty.util.ByteProcessor;
import io.netty.util.ReferenceCountUtil;
import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.InputWatch;
import io.streamlift.gateway.Requester;
import io.streamlift.gateway.access.Denial;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.budget.Budget;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers one connection's requests and answers them one at a time, as HTTP/1.1 requires. Reading never stops,
 * or a caller's hang-up would go unseen, and a change that it had given up would still be made.
 *
 * <p>A body that is still arriving can be evicted from the port's memory, and its request is then answered 503. Once a
 * request is being served its body is pinned, since it may take effect. Evicting an unsent answer closes the connection.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** The largest append, in base 64, with room for the JSON around it. */
    private static final int MAX_BODY_BYTES = 2 * Limits.MAX_APPEND_BYTES;

    private static final int SMALL_APPEND_BYTES = 4 << 10;

    /** Most callers read no answer until they have sent all, so a refused body is read and dropped, up to this. */
    private static final long MAX_DROPPED_BYTES = 64 << 20;

    /** One read can hold thousands of pipelined requests. The connection ends after this many, as HTTP/1.1 allows. */
    private static final int MAX_PIPELINED = 8;

    /** The largest request line and headers, as objects. A connection's own allowance covers only a few. */
    private static final int HEAD_BYTES = 32 << 10;

    /** The console may load only its own files, turn no string into markup, and sit in no other page's frame. */
    private static final AsciiString CONTENT_POLICY = AsciiString.cached(
            "default-src 'none'; connect-src 'self'; script-src 'self'; style-src 'self'; img-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'");

    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");

    private final Channel channel;
    private final InputWatch arrivals;
    private final Budget.Share slot;
    private final Executor worker;
    private final SiteCheck siteCheck;
    private final Routes routes;
    private final Traffic traffic;

    /** The first is being answered. */
    private final Deque<Arrival> complete = new ArrayDeque<>();

    /** For the heads of the requests that wait behind the first. */
    private final Budget.Share pipelined;

    private @Nullable Arrival arriving;

    /** Whether the connection's last request has arrived. Whatever follows it is ignored. */
    private boolean ending;

    /** When the first byte of the request that is arriving reached this machine, if there is one. */
    private @Nullable Long begunNanos;

    /** A request, and the reason if it is to be refused unread. */
    private final class Arrival {
        final HttpRequest head;
        final long begunNanos;
        final Budget.Share memory = traffic.memory.open(this::dropBody);

        /** Replaced by whichever thread evicts it, so that the memory is free at once. */
        volatile ByteArrayOutputStream body = new ByteArrayOutputStream(0);

        long receivedBytes;
        long arrivedNanos;
        boolean last;

        @Nullable
        ApiException refusal;

        Arrival(HttpRequest head, long begunNanos) {
            this.head = head;
            this.begunNanos = begunNanos;
            this.last = !HttpUtil.isKeepAlive(head);
        }

        void add(ByteBuf part) {
            receivedBytes += part.readableBytes();
            if (refusal != null || !part.isReadable()) {
                return;
            }
            if (receivedBytes > MAX_BODY_BYTES) {
                refuse(ApiException.tooLarge("a request's body takes " + MAX_BODY_BYTES + " bytes at most"));
            } else {
                // Each part counts as progress. Evicting by age would, under overload, let no large body finish.
                ByteArrayOutputStream kept = body;
                if (memory.identifyAs(slot).hold(part.readableBytes())) {
                    kept.writeBytes(ByteBufUtil.getBytes(part));
                }
            }
        }

        void refuse(ApiException reason) {
            refusal = reason;
            dropBody();
        }

        void dropBody() {
            memory.close();
            body = new ByteArrayOutputStream(0);
        }
    }

    HttpConnection(
            Channel channel, Budget.Share slot, Executor worker, SiteCheck siteCheck, Routes routes, Traffic traffic) {
        this.channel = channel;
        this.arrivals = InputWatch.of(channel);
        this.slot = slot;
        this.worker = worker;
        this.siteCheck = siteCheck;
        this.routes = routes;
        this.traffic = traffic;
        pipelined = traffic.memory.open(() -> HttpPort.disconnect(channel));
    }

    /** Goes ahead of the codec, which shows a request only once its head is whole. */
    ChannelInboundHandlerAdapter firstByteWatch() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object input) {
                // HTTP allows empty lines between requests.
                if (input instanceof ByteBuf bytes) {
                    int last = bytes.forEachByteDesc(ByteProcessor.FIND_NON_CRLF);
                    if (last >= 0) {
                        // Any request that ends before that byte ends first, so the byte counts for the next one.
                        context.fireChannelRead(bytes.readRetainedSlice(last - bytes.readerIndex()));
                        begin();
                    }
                }
                context.fireChannelRead(input);
            }
        };
    }

    private long begin() {
        if (begunNanos == null) {
            begunNanos = arrivals.arrivedNanos();
        }
        return begunNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof HttpRequest head && !ending) {
                arriving = new Arrival(head, begin());
                identify(arriving);
            }
            if (arriving != null) {
                take(arriving, (HttpObject) message);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (arriving != null) {
            arriving.dropBody();
        }
        dropWaiting();
    }

    /** The first is still being served, and is released when that ends. */
    private void dropWaiting() {
        pipelined.close();
        while (complete.size() > 1) {
            complete.removeLast().dropBody();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            var _ = channel.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing the HTTP connection from {}", channel.remoteAddress(), cause);
        var _ = channel.close();
    }

    private void take(Arrival arrival, HttpObject part) {
        arrival.arrivedNanos = arrivals.arrivedNanos();
        if (part instanceof HttpContent content) {
            arrival.add(content.content());
        }
        boolean unreadable = part.decoderResult().isFailure();
        if (unreadable) {
            arrival.refuse(ApiException.malformed(
                    "this is not HTTP: " + part.decoderResult().cause().getMessage()));
        }
        boolean abandoned = unreadable || arrival.receivedBytes > MAX_DROPPED_BYTES;
        if (abandoned || part instanceof LastHttpContent) {
            complete.add(arrival);
            begunNanos = null;
            arrival.last |= abandoned || complete.size() == MAX_PIPELINED;
            arriving = null;
            if (arrival.last) {
                ignoreFurtherInput();
            }
            if (complete.size() == 1) {
                answer(arrival);
            } else if (!pipelined.identifyAs(slot).hold(HEAD_BYTES)) {
                // At once, since this thread may read hundreds of connections before it closes one.
                ignoreFurtherInput();
                dropWaiting();
            }
        }
    }

    /** It is dropped ahead of the codec, which would keep something of each request, and answer some by itself. */
    private void ignoreFurtherInput() {
        ending = true;
        ChannelHandlerContext codec = channel.pipeline().context(HttpServerCodec.class);
        if (codec != null && channel.pipeline().get("ignored") == null) {
            channel.pipeline().addBefore(codec.name(), "ignored", new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object input) {
                    ReferenceCountUtil.release(input);
                }
            });
        }
    }

    /** Charges the connection to its caller. A body that is still arriving from an unknown caller is not kept. */
    private void identify(Arrival arrival) {
        var _ = routes.identify(new ApiRequest(arrival.head, new byte[0], worker, traffic, slot, requester(arrival)))
                .thenAccept(caller -> slot.identify(caller.identity(channel.remoteAddress())))
                .exceptionallyAsync(
                        failure -> {
                            if (arrival.equals(arriving)) {
                                arrival.refuse(ApiException.of(Denial.in(failure)));
                            }
                            return null;
                        },
                        channel.eventLoop());
    }

    private void answer(Arrival arrival) {
        CompletableFuture<? extends Reply> reply;
        try {
            reply = arrival.refusal != null ? CompletableFuture.failedFuture(arrival.refusal) : route(arrival);
        } catch (RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        var _ = reply.whenCompleteAsync(
                (result, failure) -> send(arrival, failure == null ? result : replyTo(arrival.head, failure)),
                channel.eventLoop());
    }

    private CompletableFuture<? extends Reply> route(Arrival arrival) {
        if (arrival.receivedBytes > 0 && !arrival.memory.identifyAs(slot).pin(0)) {
            throw ApiException.overloaded();
        }
        ApiRequest request = new ApiRequest(
                arrival.head, arrival.body.toByteArray(), threadFor(arrival), traffic, slot, requester(arrival));
        arrival.body = new ByteArrayOutputStream(0);
        siteCheck.admit(request);
        return routes.answer(request);
    }

    /** To wake a worker costs more than to parse a small append, whose answer is small too. See journal/interfaces.md. */
    private Executor threadFor(Arrival arrival) {
        boolean isAppend = arrival.head.method().equals(HttpMethod.POST)
                && arrival.head.uri().endsWith("/events");
        return isAppend && arrival.receivedBytes <= SMALL_APPEND_BYTES ? channel.eventLoop() : worker;
    }

    private Requester requester(Arrival arrival) {
        return Requester.on(channel, arrivals, arrival.begunNanos, arrival.arrivedNanos, channel.closeFuture()::isDone);
    }

    private void send(Arrival arrival, Reply reply) {
        // The parts of a request that is answered in lines are still being served.
        if (!(reply instanceof Reply.Lines)) {
            arrival.dropBody();
        }
        switch (reply) {
            case Reply.Lines lines -> sendLines(arrival, lines);
            case Reply.Whole whole -> sendWhole(arrival, whole);
            case Reply.Tail tail ->
                new EventStream(
                                connectionFor(arrival),
                                tail,
                                failure -> sendWhole(arrival, replyTo(arrival.head, failure)))
                        .start();
            case Reply.Tails tails -> new TailSet(connectionFor(arrival), tails).start(tails.first());
            case Reply.Worker worker ->
                new SseWorker(connectionFor(arrival), worker)
                        .start(failure -> sendWhole(arrival, replyTo(arrival.head, failure)));
        }
    }

    private SseResponse.Connection connectionFor(Arrival arrival) {
        return new SseResponse.Connection(channel, arrival.head.protocolVersion(), slot, traffic);
    }

    private void sendWhole(Arrival arrival, Reply.Whole outcome) {
        boolean mayPass = outcome.status() == HttpResponseStatus.SERVICE_UNAVAILABLE.code()
                || outcome.status() == HttpResponseStatus.TOO_MANY_REQUESTS.code();
        Reply.Whole reply =
                mayPass && EventStream.isAskedFor(arrival.head) ? EventStream.endingAtOnce(outcome) : outcome;
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()), Unpooled.wrappedBuffer(reply.body()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
                .set(CONTENT_TYPE_OPTIONS, "nosniff");
        reply.headers().forEach(response.headers()::set);
        // A balancer of TCP connections can choose another node only for a new one.
        arrival.last |= outcome.status() >= HttpResponseStatus.SERVICE_UNAVAILABLE.code() && traffic.cutOff.holds();
        HttpUtil.setKeepAlive(response.headers(), arrival.head.protocolVersion(), !arrival.last);
        traffic.answered(outcome.status() >= 500
                && !ConnectionSorter.isHealthCheck(arrival.head.method() + " " + arrival.head.uri()));
        Budget.Share unsent = traffic.memory.open(() -> HttpPort.disconnect(channel));
        unsent.identifyAs(slot).hold(reply.body().length);
        var _ = channel.writeAndFlush(response).addListener(written -> {
            unsent.close();
            goOnAfter(arrival, written.isSuccess());
        });
    }

    private void sendLines(Arrival arrival, Reply.Lines lines) {
        // With no chunks, only the connection's end can end the answer. A node that is cut off lets a balancer choose
        // anew.
        arrival.last |= arrival.head.protocolVersion().equals(HttpVersion.HTTP_1_0) || traffic.cutOff.holds();
        new LinesResponse(connectionFor(arrival), lines, written -> {
                    arrival.dropBody();
                    goOnAfter(arrival, written.isSuccess());
                })
                .start(!arrival.last);
    }

    private void goOnAfter(Arrival answered, boolean wasWritten) {
        if (answered.last || !wasWritten) {
            var _ = channel.close();
        } else {
            answerNext();
        }
    }

    private void answerNext() {
        complete.remove();
        if (!complete.isEmpty()) {
            pipelined.release(HEAD_BYTES);
            answer(complete.element());
        }
    }

    static Reply.Whole replyTo(HttpRequest request, Throwable thrown) {
        Throwable failure =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        ApiException error = switch (failure) {
            case ApiException api -> api;
            case Denial denial -> ApiException.of(denial);
            case StreamliftException client ->
                ApiException.of(client, !request.method().equals(HttpMethod.GET));
            default -> {
                LOG.error("an HTTP request met a bug; please report it", failure);
                yield ApiException.internal();
            }
        };
        return error.isLost() && EventStream.isAskedFor(request)
                ? EventStream.endingAsLost(error.toReply())
                : error.toReply();
    }
}
