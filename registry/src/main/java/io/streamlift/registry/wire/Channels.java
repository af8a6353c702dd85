package io.streamlift.registry.wire;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.streamlift.protocol.net.Dialer;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** {@link Dialer} for Netty's sockets. */
public final class Channels {
    private Channels() {}

    /** See {@link Dialer#dial}. The channel comes with nothing in its pipeline that reads, so the other side must not speak first. */
    public static CompletableFuture<Channel> dial(EventLoop loop, Class<? extends Channel> kind, String address) {
        return Dialer.dial(address, loop, resolved -> connect(loop, kind, resolved));
    }

    private static CompletableFuture<Channel> connect(
            EventLoop loop, Class<? extends Channel> kind, InetSocketAddress address) {
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(kind)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address);
        CompletableFuture<Channel> connected = new CompletableFuture<>();
        var _ = connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                connected.complete(connecting.channel());
            } else {
                // If no socket could be opened, Netty reports that on a thread of its own.
                loop.execute(() -> connected.completeExceptionally(connecting.cause()));
            }
        });
        var _ = connected.whenComplete((_, _) -> {
            if (connected.isCancelled() && connecting.channel().isRegistered()) {
                var _ = connecting.channel().close();
            }
        });
        return connected;
    }
}
