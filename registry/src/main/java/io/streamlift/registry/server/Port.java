package io.streamlift.registry.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.streamlift.registry.wire.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/**
 * The member's one listening socket. A connection that opens with HTTP/2's preface is Raft's, and is piped to Ratis on
 * loopback if the member has been admitted. Any other speaks the registry's own frames.
 */
final class Port implements AutoCloseable {
    /** "PRI * HTTP/2.0". A greeting's frame begins with a zero. */
    private static final byte RAFT_FIRST_BYTE = 'P';

    private static final long GREETING_SECONDS = 10;

    private final Channel listener;

    Port(String listen, EventLoopGroup loops, Service service) throws IOException {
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
                        channel.pipeline().addLast(new Sorter(service));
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

        Sorter(Service service) {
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
            InetSocketAddress raft = service.raftAddress();
            if (first.getByte(first.readerIndex()) != RAFT_FIRST_BYTE) {
                context.pipeline().replace(this, null, new CallHandler(service));
                context.fireChannelRead(first);
            } else if (raft != null) {
                context.pipeline().remove(this);
                Pipe.connect(context.channel(), raft, first);
            } else {
                first.release();
                var _ = context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
