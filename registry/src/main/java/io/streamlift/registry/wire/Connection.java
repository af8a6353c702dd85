package io.streamlift.registry.wire;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calling end of one connection to a member. Use it only on its event loop. Once closed it stays closed. */
public final class Connection extends FrameHandler {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_UNANSWERED = 8192;

    private final Map<Long, Consumer<@Nullable Answer>> unanswered = new LinkedHashMap<>();
    private final Runnable onReady;
    private @Nullable Channel channel;
    private boolean closed;
    private long lastNumber;
    private long quietSinceNanos = System.nanoTime();

    private Connection(Runnable onReady) {
        this.onReady = onReady;
    }

    /** Begins to connect. {@code onReady} runs once the member has answered the greeting, which a paused one never does. */
    public static Connection open(EventLoop loop, @Nullable SslContext tls, String address, Runnable onReady) {
        Connection connection = new Connection(onReady);
        InetSocketAddress target;
        try {
            target = Addresses.parse(address);
        } catch (IllegalArgumentException e) {
            LOG.warn("cannot reach a registry member: {}", e.getMessage());
            connection.close();
            return connection;
        }
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                        }
                        channel.pipeline().addLast(connection);
                    }
                })
                .connect(target);
        connection.channel = connecting.channel();
        var _ = connecting.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        var _ = connecting.channel().closeFuture().addListener(_ -> connection.close());
        return connection;
    }

    public boolean isReady() {
        return isGreeted() && !closed;
    }

    public boolean isClosed() {
        return closed;
    }

    public void whenClosed(Runnable action) {
        if (closed || channel == null) {
            action.run();
        } else {
            var _ = channel.closeFuture().addListener(_ -> action.run());
        }
    }

    /** How long the member has owed a greeting or an answer without sending a byte; 0 if it owes nothing. */
    public long silentMillis() {
        return isGreeted() && unanswered.isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - quietSinceNanos);
    }

    /** Sends a call over a connection that is ready. The callback gets null if it closes first. */
    public void call(Call call, Consumer<@Nullable Answer> callback) {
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
            var _ = channel.writeAndFlush(frame);
        }
    }

    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        if (channel != null) {
            var _ = channel.close();
        }
        List<Consumer<@Nullable Answer>> callbacks = List.copyOf(unanswered.values());
        unanswered.clear();
        callbacks.forEach(callback -> callback.accept(null));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var _ = context.writeAndFlush(
                greeting(Hello.registryUser(Hello.ANY_CLUSTER).encode()));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        quietSinceNanos = System.nanoTime();
        super.channelRead(context, message);
    }

    @Override
    protected boolean onGreeting(Channel channel, byte[] payload) {
        Hello.Reply reply = Hello.Reply.decode(payload);
        if (reply.accepted()) {
            channel.eventLoop().execute(onReady);
        } else {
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
