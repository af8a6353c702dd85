package io.streamlift.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.registry.wire.Descriptors;
import io.streamlift.server.loop.Arrivals;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A listening socket for HTTP, with its threads, its TLS and its budget of connections. */
public final class HttpPort implements AutoCloseable {
    /** The codec limits the bytes of a request's headers, but 8 KiB of tiny ones would take 200 KiB of heap. */
    private static final int MAX_HEADERS = 100;

    private final EventLoopGroup threads;

    /** A restarted node gets hundreds of handshakes at once, which must not hold up its open connections. */
    private final ExecutorService handshakes;

    private final Channel listener;

    /**
     * Listens at once, or throws {@link IllegalStateException}.
     *
     * @param serve adds a new connection's handlers. It is given the connection's share, which starts out anonymous
     */
    public HttpPort(
            InetSocketAddress address,
            Optional<SslContext> tls,
            int threadCount,
            Budget connections,
            BiConsumer<ChannelPipeline, Budget.Share> serve) {
        threads = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
        // Its threads start only when they are needed, and its queue is bounded by the connections.
        handshakes = Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("http-handshake", true));
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel listening) {
                        listening.pipeline().addLast(new Arrivals(), new Descriptors(connections.capacity()));
                    }
                })
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Budget.Share slot = connections.open(() -> disconnect(channel));
                        var _ = channel.closeFuture().addListener(_ -> slot.close());
                        slot.hold(1);
                        tls.ifPresent(
                                context -> channel.pipeline().addLast(context.newHandler(channel.alloc(), handshakes)));
                        serve.accept(channel.pipeline(), slot);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        listener = bound.channel();
        if (!bound.isSuccess()) {
            close();
            throw new IllegalStateException(
                    "cannot listen for HTTP on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    public static HttpServerCodec newCodec() {
        HttpHeadersFactory limited = new LimitedHeaders();
        return new HttpServerCodec(
                new HttpDecoderConfig().setHeadersFactory(limited).setTrailersFactory(limited));
    }

    /** Closes soon, from any thread. It bypasses TLS and HTTP/2, which would wait for the caller to read a farewell. */
    static void disconnect(Channel channel) {
        channel.eventLoop().execute(() -> {
            if (channel.isOpen()) {
                var _ = channel.pipeline().firstContext().close();
            }
        });
    }

    InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        handshakes.shutdownNow();
    }

    private static final class LimitedHeaders implements HttpHeadersFactory {
        @Override
        public HttpHeaders newHeaders() {
            return new DefaultHttpHeaders() {
                @Override
                public HttpHeaders add(CharSequence name, Object value) {
                    if (size() == MAX_HEADERS) {
                        throw new TooLongHttpHeaderException("a request has " + MAX_HEADERS + " headers at most");
                    }
                    return super.add(name, value);
                }
            };
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return newHeaders();
        }
    }
}
