package io.streamlift.registry.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Descriptors;
import io.streamlift.registry.wire.RegistryTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The member's one listening socket, for nodes and other members alike. */
final class Port implements AutoCloseable {
    private static final int HEAP_BYTES_A_CONNECTION = 64 << 10;

    private final Channel listener;

    Port(String listen, @Nullable Tls tls, EventLoopGroup loops, Function<Call, CompletableFuture<Answer>> service)
            throws IOException {
        this(
                listen,
                tls,
                loops,
                service,
                Budget.ofHeap(HEAP_BYTES_A_CONNECTION, 1, Descriptors.forRegistryPort()),
                Budget.ofHeap(4, 64 << 20, Long.MAX_VALUE));
    }

    /** {@code memory} is for unfinished frames and unsent answers. */
    Port(
            String listen,
            @Nullable Tls tls,
            EventLoopGroup loops,
            Function<Call, CompletableFuture<Answer>> service,
            Budget connections,
            Budget memory)
            throws IOException {
        SslContext serving = tls == null ? null : RegistryTls.serving(tls);
        InetSocketAddress address = Addresses.parse(listen);
        ChannelFuture binding = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new Descriptors(connections.capacity()))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (serving != null) {
                            // A caller that speaks in the clear gets through, to be refused with a sentence.
                            channel.pipeline().addLast(new OptionalSslHandler(serving));
                        }
                        channel.pipeline().addLast(new CallHandler(channel, service, tls, connections, memory));
                    }
                })
                .bind(new InetSocketAddress(address.getHostString(), address.getPort()))
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("cannot listen on " + listen + ": " + binding.cause(), binding.cause());
        }
        listener = binding.channel();
    }

    InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    @Override
    public void close() {
        var _ = listener.close().awaitUninterruptibly();
    }
}
