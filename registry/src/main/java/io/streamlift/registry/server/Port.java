package io.streamlift.registry.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.registry.wire.Addresses;
import io.streamlift.registry.wire.RegistryTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The member's one listening socket. A connection that opens with HTTP/2's preface is Raft's, and is piped to Ratis on
 * loopback if the member has been admitted. Any other speaks the registry's own frames.
 *
 * <p>With TLS they are told apart by the server name that the caller asks for. Raft's TLS is ended by Ratis, and not
 * here, so that another process on this machine cannot reach Raft through its loopback port either.
 */
final class Port implements AutoCloseable {
    /** "PRI * HTTP/2.0". A greeting's frame begins with a zero. */
    private static final byte RAFT_FIRST_BYTE = 'P';

    private static final long GREETING_SECONDS = 10;

    private final Channel listener;

    Port(String listen, @Nullable Tls tls, EventLoopGroup loops, Service service) throws IOException {
        SslContext serving = tls == null ? null : RegistryTls.serving(tls);
        InetSocketAddress address = Addresses.parse(listen);
        ChannelFuture binding = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Sorter(service, serving));
                    }
                })
                .bind(new InetSocketAddress(address.getHostString(), address.getPort()))
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("cannot listen on " + listen + ": " + binding.cause(), binding.cause());
        }
        listener = binding.channel();
    }

    @Override
    public void close() {
        var _ = listener.close().awaitUninterruptibly();
    }

    private static final class Sorter extends ChannelInboundHandlerAdapter {
        private final Service service;
        private final @Nullable SslContext tls;

        Sorter(Service service, @Nullable SslContext tls) {
            this.tls = tls;
            this.service = service;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            var _ = context.executor()
                    .schedule(
                            () -> {
                                if (!context.isRemoved()) {
                                    var _ = context.close();
                                }
                            },
                            GREETING_SECONDS,
                            TimeUnit.SECONDS);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf first = (ByteBuf) message;
            byte opening = first.getByte(first.readerIndex());
            ChannelHandler next;
            if (tls == null) {
                next = opening == RAFT_FIRST_BYTE ? new ToRaft(service) : new CallHandler(service, false);
            } else {
                next = opening == Tls.FIRST_BYTE ? new TlsSorter(service, tls) : new CallHandler(service, true);
            }
            context.pipeline().replace(this, null, next);
            context.fireChannelRead(first);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }

    /** Reads the first message of a handshake, and leaves it for whoever comes next. */
    private static final class TlsSorter extends AbstractSniHandler<Boolean> {
        private static final int MAX_HELLO_BYTES = 16 << 10;

        private final Service service;
        private final SslContext tls;

        TlsSorter(Service service, SslContext tls) {
            super(MAX_HELLO_BYTES, TimeUnit.SECONDS.toMillis(GREETING_SECONDS));
            this.service = service;
            this.tls = tls;
        }

        @Override
        protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String name) {
            return context.executor().newSucceededFuture(RegistryTls.CALLS.equals(name));
        }

        @Override
        protected void onLookupComplete(ChannelHandlerContext context, @Nullable String name, Future<Boolean> calls) {
            if (calls.isSuccess() && calls.getNow()) {
                context.pipeline()
                        .addLast(new CallHandler(service, true))
                        .replace(this, null, tls.newHandler(context.alloc()));
            } else {
                context.pipeline().replace(this, null, new ToRaft(service));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }

    private static final class ToRaft extends ChannelInboundHandlerAdapter {
        private final Service service;

        ToRaft(Service service) {
            this.service = service;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object first) {
            InetSocketAddress raft = service.raftAddress();
            if (raft != null) {
                context.pipeline().remove(this);
                Pipe.connect(context.channel(), raft, (ByteBuf) first);
            } else {
                ((ByteBuf) first).release();
                var _ = context.close();
            }
        }
    }
}
