package io.streamlift.registry.link;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** The threads that links run on. A process with very many links shares a few. */
public final class LinkThreads implements AutoCloseable {
    private final EventLoopGroup group;

    public LinkThreads(int count) {
        group = new MultiThreadIoEventLoopGroup(
                count, new DefaultThreadFactory("registry-link", true), NioIoHandler.newFactory());
    }

    EventLoop next() {
        return group.next();
    }

    @Override
    public void close() {
        var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
