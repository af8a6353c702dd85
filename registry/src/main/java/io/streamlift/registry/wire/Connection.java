package io.streamlift.registry.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.client.NeededVersion;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calling end of one connection to a member. Use it only on its event loop. Once closed it stays closed. */
public final class Connection extends FrameHandler {
    private static final int MAX_UNANSWERED = 8192;

    private final Map<Long, Consumer<@Nullable Answer>> unanswered = new LinkedHashMap<>();
    private final CompletableFuture<Channel> dialling;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Hello hello;
    private final Runnable onReady;
    private @Nullable Channel channel;
    private boolean closed;

    /** The newest cluster version that the member knows, once it has answered the greeting. */
    private int release;

    private long lastNumber;
    private long quietSinceNanos = System.nanoTime();

    private Connection(CompletableFuture<Channel> dialling, Hello hello, Runnable onReady) {
        this.hello = hello;
        this.dialling = dialling;
        this.onReady = onReady;
    }

    /** Begins to connect. {@code onReady} runs once the member has answered the greeting, which a paused one never does. */
    public static Connection open(EventLoop loop, @Nullable SslContext tls, String address, Runnable onReady) {
        return open(loop, tls, address, "", onReady);
    }

    /** The same, but {@code address} and {@code tls} are those of a node, which is to relay the connection to the member at {@code relayTo}. */
    public static Connection open(
            EventLoop loop, @Nullable SslContext tls, String address, String relayTo, Runnable onReady) {
        Hello hello = Hello.registryUser(Hello.ANY_CLUSTER).withRelayTo(relayTo);
        Connection connection = new Connection(Channels.dial(loop, NioSocketChannel.class, address), hello, onReady);
        var _ = connection.dialling.whenComplete((channel, failure) -> {
            if (failure == null) {
                connection.greet(channel, tls);
            } else {
                connection.close();
            }
        });
        return connection;
    }

    private void greet(Channel connected, @Nullable SslContext tls) {
        channel = connected;
        if (tls != null) {
            connected.pipeline().addLast(tls.newHandler(connected.alloc()));
        }
        connected.pipeline().addLast(this);
        var _ = connected.closeFuture().addListener(_ -> close());
        var _ = connected.writeAndFlush(greeting(hello.encode()));
    }

    public boolean isReady() {
        return isGreeted() && !closed;
    }

    public boolean isRelayed() {
        return hello.isRelayed();
    }

    public boolean isClosed() {
        return closed;
    }

    public void whenClosed(Runnable action) {
        var _ = ended.thenRun(action);
    }

    /** How long the member has owed a greeting or an answer without sending a byte; 0 if it owes nothing. */
    public long silentMillis() {
        return isGreeted() && unanswered.isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - quietSinceNanos);
    }

    /** Sends a call over a connection that is ready. The callback gets null if it closes first. */
    public void call(Call call, Consumer<@Nullable Answer> callback) {
        if ((call instanceof Call.Relay relay ? relay.ask() : call) instanceof Call.Ask ask) {
            RegistryReply unreadable = NeededVersion.refusal(ask.request(), release);
            if (unreadable != null) {
                callback.accept(new Answer.Reply(unreadable));
                return;
            }
        }
        if (unanswered.size() == MAX_UNANSWERED) {
            close();
        }
        ByteBuf frame = frame(++lastNumber, call::write);
        if (frame == null) {
            callback.accept(new Answer.Reply(new RegistryReply.Rejected("the request is too large to send")));
        } else if (closed || channel == null) {
            callback.accept(null);
        } else {
            if (unanswered.isEmpty()) {
                quietSinceNanos = System.nanoTime();
            }
            unanswered.put(lastNumber, callback);
            write(channel, frame);
        }
    }

    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        dialling.cancel(false);
        if (channel != null) {
            var _ = channel.close();
        }
        List<Consumer<@Nullable Answer>> callbacks = List.copyOf(unanswered.values());
        unanswered.clear();
        callbacks.forEach(callback -> callback.accept(null));
        ended.complete(null);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        quietSinceNanos = System.nanoTime();
        super.channelRead(context, message);
    }

    @Override
    protected boolean onGreeting(Channel channel, byte[] payload) {
        Hello.Reply reply = Hello.Reply.decode(payload);
        release = reply.release();
        if (reply.accepted()) {
            channel.eventLoop().execute(onReady);
        } else if (!isRelayed()) {
            complain(channel, "it will not serve as a registry member: " + reply.refusal());
        }
        return reply.accepted();
    }

    @Override
    protected void onFrame(Channel channel, WireReader in) {
        long number = in.varlong();
        Answer answer = Answer.read(in);
        Consumer<@Nullable Answer> callback = unanswered.remove(number);
        if (callback == null) {
            throw new MalformedException("an answer to call " + number + ", which is not open");
        }
        callback.accept(answer);
    }
}
