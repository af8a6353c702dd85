package io.streamlift.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.server.loop.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The start of an accepted connection, on the acceptor's thread: a {@link Hello}, and from a peer one more frame with
 * the number of the loop that is calling. Peers with equal numbers of loops shard streams alike, so reading that
 * connection on the same loop here saves a hop between threads for every frame.
 */
final class Greeting extends ChannelInboundHandlerAdapter {
    private static final long LIMIT_MILLIS = 10_000;

    private final NativePort port;
    private final Channel channel;
    private final FrameAssembler frames = new FrameAssembler(Hello.MAX_BYTES);
    private final List<ByteBuf> early = new ArrayList<>();
    private @Nullable Hello peerHello;
    private boolean over;

    Greeting(NativePort port, Channel channel) {
        this.port = port;
        this.channel = channel;
        var _ = channel.eventLoop().schedule(this::closeIfSilent, LIMIT_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf in = (ByteBuf) input;
        try {
            while (!over && in.isReadable()) {
                byte[] payload = frames.next(in);
                if (payload != null) {
                    onFrame(payload);
                }
            }
            if (in.isReadable()) {
                // The caller did not wait for the reply. This is copied so that nothing need release it.
                early.add(Unpooled.copiedBuffer(in));
            }
        } catch (MalformedException bad) {
            refuse("this is Streamlift's native port, and that was no greeting: " + bad.getMessage());
        } finally {
            in.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = channel.close();
    }

    private void onFrame(byte[] payload) {
        Endpoint node = port.node();
        if (node == null) {
            over = true;
            Farewell.say(channel, Hello.Reply.refuse("this node is starting").encode());
        } else if (peerHello != null) {
            int peer = peerHello.from();
            NativePort.Lane lane = port.laneForPeer(new WireReader(payload).varint());
            moveTo(lane.loop(), () -> new PeerConnection(channel, node, peer, lane.fromPeers()));
        } else {
            greet(Hello.decode(payload), node);
        }
    }

    private void greet(Hello hello, Endpoint node) {
        Hello.Reply reply = hello.answer(node.cluster(), node.id());
        if (hello.role() == Hello.Role.REGISTRY_USER) {
            refuse("this is a node, not a member of the registry");
        } else if (!reply.accepted()) {
            over = true;
            Farewell.say(channel, reply.encode());
        } else {
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(Frames.wrap(reply.encode())));
            if (hello.role() == Hello.Role.PEER) {
                peerHello = hello;
            } else {
                NativePort.Lane lane = port.laneForClient();
                moveTo(
                        lane.loop(),
                        () -> new ClientConnection(channel, node, lane.loop(), lane.fromClients(), port.memory()));
            }
        }
    }

    private void moveTo(Loop loop, Supplier<Connection> connection) {
        over = true;
        channel.config().setAutoRead(false);
        var _ = channel.deregister()
                .addListener(_ -> loop.execute(() -> {
                    var _ = loop.eventLoop().register(channel).addListener(registered -> {
                        if (registered.isSuccess() && channel.isActive()) {
                            handOver(connection.get());
                        }
                    });
                }));
    }

    private void handOver(Connection connection) {
        channel.pipeline().replace(this, "connection", connection);
        channel.config().setAutoRead(true);
        early.forEach(channel.pipeline()::fireChannelRead);
    }

    private void refuse(String reason) {
        over = true;
        Complaints.closing(channel, reason);
        Farewell.say(channel, Hello.Reply.refuse(reason).encode());
    }

    private void closeIfSilent() {
        if (!over) {
            var _ = channel.close();
        }
    }
}
