package io.streamlift.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.registry.wire.Channels;
import io.streamlift.server.loop.Loop;
import io.streamlift.server.loop.Sockets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Relays whole connections for callers that cannot reach a server themselves: a client's to another node, and a node's to a member of the
 * registry. It passes the caller's greeting on, with its token, and after that only bytes. So the server at the far end checks
 * the caller's rights, deadlines and window as it would on a direct connection.
 *
 * <p>It connects only to the cluster's own servers, never asks them to relay further, and has a thread of its own, so that it delays no
 * stream of this node.
 */
public final class Relays {
    private static final long CONNECT_MILLIS = 2_000;
    private static final int READ_BYTES = 64 << 10;

    /** One kind of server: whether an address is that of one, and the TLS for calling it. */
    public record Destinations(Predicate<String> has, Optional<SslContext> tls) {}

    private final Loop loop;
    private final Destinations nodes;
    private final Destinations registry;
    private final AtomicInteger open = new AtomicInteger();

    public Relays(Loop loop, Destinations nodes, Destinations registry) {
        this.loop = loop;
        this.nodes = nodes;
        this.registry = registry;
    }

    public long connections() {
        return open.get();
    }

    Loop loop() {
        return loop;
    }

    boolean knows(Hello hello) {
        return destinationsOf(hello).has().test(hello.relayTo());
    }

    /**
     * Takes over a channel of {@link #loop} that is not being read. The caller must have been authenticated, since the far end sees
     * this node's certificate.
     *
     * @param early what the caller has sent after its greeting
     * @param held is charged for the bytes that wait in either direction
     */
    void relay(Channel caller, Hello hello, List<ByteBuf> early, Budget.Share held) {
        CompletableFuture<Channel> dialling = Channels.dial(loop.eventLoop(), Sockets.connection(), hello.relayTo());
        loop.schedule(CONNECT_MILLIS, () -> dialling.cancel(false));
        var _ = caller.closeFuture().addListener(_ -> {
            dialling.cancel(false);
            held.close();
        });
        var _ = dialling.whenComplete((server, failure) -> {
            if (failure != null) {
                var _ = caller.close();
                return;
            }
            open.incrementAndGet();
            var _ = caller.closeFuture().addListener(_ -> {
                open.decrementAndGet();
                var _ = server.flush().close();
            });
            var _ = server.closeFuture().addListener(_ -> {
                var _ = caller.flush().close();
            });
            Sockets.failWhenStuck(server);
            destinationsOf(hello).tls().ifPresent(tls -> server.pipeline().addLast(tls.newHandler(server.alloc())));
            server.pipeline().addLast(new Forwarder(caller, held));
            caller.pipeline().replace(Handshake.class, "relay", new Forwarder(server, held));
            var _ = server.write(
                    Unpooled.wrappedBuffer(Frames.wrap(hello.withRelayTo("").encode())));
            for (ByteBuf bytes : early) {
                var _ = server.write(bytes);
            }
            server.flush();
        });
    }

    private Destinations destinationsOf(Hello hello) {
        return hello.role() == Hello.Role.REGISTRY_USER ? registry : nodes;
    }

    /** One direction. It reads only while the other side takes what it is sent, so TCP's back-pressure passes through. */
    private final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel other;
        private final Budget.Share held;

        Forwarder(Channel other, Budget.Share held) {
            this.other = other;
            this.held = held;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            context.channel()
                    .config()
                    .setRecvByteBufAllocator(
                            new AdaptiveRecvByteBufAllocator(4 << 10, 4 << 10, READ_BYTES).maxMessagesPerRead(1))
                    .setAutoRead(true);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object input) {
            ByteBuf bytes = (ByteBuf) input;
            int capacity = bytes.capacity();
            if (held.hold(capacity)) {
                var _ = other.write(bytes).addListener(_ -> held.release(capacity));
                loop.flushSoon(other);
                context.channel().config().setAutoRead(other.isWritable());
            } else {
                bytes.release();
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            other.config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
