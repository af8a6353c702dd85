package io.streamlift.server;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.registry.server.RegistryServer;
import io.streamlift.server.http.HttpPort;
import io.streamlift.server.metrics.Exposition;
import io.streamlift.server.metrics.MemberMetrics;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** A registry member's HTTP port. It has {@code /metrics}, and {@code /healthz} and {@code /readyz}, which say 200 while it votes and stores commands, and otherwise 503 with the reason. */
public final class RegistryHealth extends SimpleChannelInboundHandler<HttpObject> {
    private static final JsonFactory JSON = new JsonFactory();

    /** Each is closed after one answer, so the oldest is the one that gives way. */
    private static final int MAX_CONNECTIONS = 256;

    private final RegistryServer member;
    private boolean answered;

    private RegistryHealth(RegistryServer member) {
        this.member = member;
    }

    /** Serves until the process ends, or throws {@link IllegalStateException}. */
    public static void serve(InetSocketAddress address, @Nullable Tls tls, RegistryServer member) {
        var _ = new HttpPort(
                address,
                Optional.ofNullable(tls).map(Authenticator::publicTlsOf),
                1,
                new Budget(MAX_CONNECTIONS),
                (pipeline, _) -> pipeline.addLast(HttpPort.newCodec(), new RegistryHealth(member)));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part instanceof HttpRequest request && !answered) {
            answered = true;
            FullHttpResponse response = answer(request.uri());
            response.headers()
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
                    .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                    .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            var _ = context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private FullHttpResponse answer(String uri) {
        if (uri.startsWith("/healthz") || uri.startsWith("/readyz")) {
            return health();
        }
        return uri.split("\\?", 2)[0].equals("/metrics")
                ? metrics()
                : new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NOT_FOUND);
    }

    private FullHttpResponse metrics() {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(MemberMetrics.of(member)));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, Exposition.CONTENT_TYPE);
        return response;
    }

    private FullHttpResponse health() {
        String obstacle = member.obstacle();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), body)) {
            out.writeStartObject();
            out.writeBooleanProperty("leader", member.isLeader());
            out.writeStringProperty("obstacle", obstacle);
            out.writeEndObject();
        }
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                obstacle.isEmpty() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                Unpooled.wrappedBuffer(body.toByteArray()));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        return response;
    }
}
