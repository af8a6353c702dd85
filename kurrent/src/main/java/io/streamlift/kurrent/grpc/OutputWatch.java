package io.streamlift.kurrent.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/** Notes when a connection last carried data. HTTP/2 deals its bytes out among all calls, so no call's own writes show that. */
final class OutputWatch extends ChannelOutboundHandlerAdapter {
    /** Pings and headers alone do not make a connection busy. */
    private static final int STEP_BYTES = 16 << 10;

    private volatile long busyNanos = System.nanoTime();
    private long bytes;

    long busyNanos() {
        return busyNanos;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        bytes += message instanceof ByteBuf buffer ? buffer.readableBytes() : 0;
        if (bytes >= STEP_BYTES) {
            bytes = 0;
            busyNanos = System.nanoTime();
        }
        var _ = context.write(message, promise);
    }
}
