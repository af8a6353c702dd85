package io.streamlift.registry.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.FrameHandler;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The serving end of one connection. It stops reading while the caller does not read, or has too many calls open, and
 * it closes if it is evicted from the port's connections or memory.
 */
final class CallHandler extends FrameHandler {
    private static final int MAX_OPEN = 4096;
    private static final long GREETING_SECONDS = 10;

    private final @Nullable Tls own;
    private final TableListings listings;
    private final Runnable evict;
    private final Budget.Share slot;
    private final Budget.Share held;
    private long heldBytes;
    private boolean pinned;
    private boolean mayActAsMember;
    private int open;

    CallHandler(
            Channel channel,
            Function<Call, CompletableFuture<Answer>> service,
            @Nullable Tls own,
            Budget connections,
            Budget memory) {
        this.own = own;
        listings = new TableListings(channel, service);
        evict = () -> channel.eventLoop().execute(() -> {
            complain(channel, "this member needs the room for other callers");
            var _ = channel.close();
        });
        slot = connections.open(evict);
        held = memory.open(evict);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var deadline = context.executor()
                .schedule(
                        () -> {
                            if (!isGreeted()) {
                                var _ = context.close();
                            }
                        },
                        GREETING_SECONDS,
                        TimeUnit.SECONDS);
        var _ = context.channel().closeFuture().addListener(_ -> {
            deadline.cancel(false);
            slot.close();
            held.close();
        });
        slot.hold(1);
    }

    /** The cluster is checked call by call, since a node learns it only from its first boot. */
    @Override
    protected boolean onGreeting(Channel channel, byte[] payload) {
        Hello hello = Hello.decode(payload);
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        Optional<Role> role = own == null || tls == null
                ? Optional.empty()
                : own.roleOfPeer(tls.engine().getSession());
        if (tls != null && role.isEmpty()) {
            complain(channel, "the certificate of its resumed session is no longer valid");
            return false;
        }
        mayActAsMember = own == null || role.equals(Optional.of(Role.REGISTRY));
        Hello.Reply reply = own != null && tls == null
                ? Hello.Reply.deny("this registry speaks only TLS; give the server --tls")
                : hello.role() == Hello.Role.REGISTRY_USER
                        ? hello.answer(hello.cluster(), NodeList.NOBODY)
                        : Hello.Reply.refuse("this is a member of the registry; clients connect to nodes");
        var _ = channel.writeAndFlush(greeting(reply.encode()));
        if (reply.accepted() && channel.remoteAddress() instanceof InetSocketAddress remote) {
            held.identifyAs(slot.identify(remote.getAddress()));
        }
        return reply.accepted();
    }

    @Override
    protected void onFrame(Channel channel, WireReader in) {
        long number = in.varlong();
        Call call = Call.read(in);
        if (!(call instanceof Call.Ask || call instanceof Call.Relay || call instanceof Call.Locate)) {
            if (!mayActAsMember) {
                throw new MalformedException("only a member of the registry may make that call");
            }
            // Raft must not give way to nodes.
            slot.pin(0);
            pinned = pinned || held.pin(0);
        }
        open++;
        slot.touch();
        throttle(channel);
        listings.serveInTurn(call, answer -> send(channel, number, answer));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        charge(context.channel());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        throttle(context.channel());
        listings.resume();
    }

    private void send(Channel channel, long number, Answer answer) {
        if (held.isClosed()) {
            return; // The task that closes the connection may be behind thousands of these.
        }
        ByteBuf frame = frame(number, answer::write);
        if (frame == null) {
            send(
                    channel,
                    number,
                    new Answer.Reply(new RegistryReply.Unavailable("the answer is too large to send; ask for less")));
            return;
        }
        write(channel, frame);
        open--;
        throttle(channel);
    }

    private void throttle(Channel channel) {
        channel.config().setAutoRead(open < MAX_OPEN && channel.isWritable());
        charge(channel);
    }

    private void charge(Channel channel) {
        long bytes = unfinishedBytes() + (channel.isActive() ? channel.bytesBeforeWritable() : 0);
        if (bytes > heldBytes) {
            if (!pinned) {
                held.hold(bytes - heldBytes);
            } else if (!held.pin(bytes - heldBytes)) {
                held.close();
                evict.run();
            }
        } else if (bytes < heldBytes) {
            held.release(heldBytes - bytes);
        }
        heldBytes = bytes;
    }
}
