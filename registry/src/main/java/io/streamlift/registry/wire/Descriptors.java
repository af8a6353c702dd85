package io.streamlift.registry.wire;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A listener's handler that counts each connection's file descriptor from its accept to its real close, and stops
 * accepting while there are too many. A port's budget alone is no bound: it counts a connection only once its thread has
 * taken it, and those that it evicts are closed later.
 */
public final class Descriptors extends ChannelInboundHandlerAdapter {
    private static final long USUAL_LIMIT = 20_000;

    /** For storage, the links to peers and the registry, and the JVM itself. */
    private static final long RESERVED = 2_000;

    /** Connections beyond a port's budget, which are what makes it evict others. */
    private static final long MAX_EXCESS = 256;

    private final long most;
    private final AtomicInteger open = new AtomicInteger();

    /** For a port whose budget of connections is that large. */
    public Descriptors(long connections) {
        most = connections + Math.clamp(connections / 8, 1, MAX_EXCESS);
    }

    /** The most connections for the native port's budget, by this process's limit on open files. */
    public static long forNativePort() {
        return forPorts(limit()) * 16 / 19;
    }

    /** The same for the HTTP port. */
    public static long forHttpPort() {
        return forPorts(limit()) * 3 / 19;
    }

    /** The same for a registry member's port. */
    public static long forRegistryPort() {
        return forNativePort();
    }

    private static long forPorts(long limit) {
        return Math.min(limit - Math.min(RESERVED, limit / 2), 19_000);
    }

    private static long limit() {
        long limit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : USUAL_LIMIT;
        return limit > 0 ? limit : USUAL_LIMIT;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel connection = (Channel) accepted;
        Channel listener = context.channel();
        if (open.incrementAndGet() >= most) {
            listener.config().setAutoRead(false);
        }
        var _ = connection.closeFuture().addListener(_ -> {
            EventLoop thread = connection.eventLoop();
            if (!thread.isShuttingDown()) {
                // The JDK gives a descriptor back only when the thread next looks at its sockets.
                var _ = thread.schedule(() -> release(listener), 1, TimeUnit.MILLISECONDS);
            }
        });
        context.fireChannelRead(accepted);
    }

    private void release(Channel listener) {
        if (open.decrementAndGet() == most - 1 && !listener.eventLoop().isShuttingDown()) {
            listener.eventLoop().execute(() -> listener.config().setAutoRead(open.get() < most));
        }
    }
}
