package io.streamlift.registry.server;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;

/** Passes one connection's bytes to another, no faster than that one takes them. */
final class Pipe extends ChannelInboundHandlerAdapter {
    private final Channel other;

    private Pipe(Channel other) {
        this.other = other;
    }

    /** Joins a connection, whose first bytes have been read, to a new one. */
    static void connect(Channel inbound, InetSocketAddress target, ByteBuf first) {
        inbound.config().setAutoRead(false);
        ChannelFuture connecting = new Bootstrap()
                .group(inbound.eventLoop())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new Pipe(inbound))
                .connect(target);
        Channel outbound = connecting.channel();
        inbound.pipeline().addLast(new Pipe(outbound));
        var _ = connecting.addListener(done -> {
            if (done.isSuccess()) {
                var _ = outbound.writeAndFlush(first);
                inbound.config().setAutoRead(true);
            } else {
                first.release();
                var _ = inbound.close();
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var _ = other.writeAndFlush(message);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        other.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        var _ = other.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
