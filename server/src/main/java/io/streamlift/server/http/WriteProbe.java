package io.streamlift.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;

/**
 * Retries a blocked write now and then. Linux reports a socket as writable only once a third of its buffer, which grows to
 * megabytes, is free. A slow reader would so seem to have stalled for minutes, although the socket takes bytes all along.
 */
final class WriteProbe extends ChannelOutboundHandlerAdapter {
    private static final long PROBE_MILLIS = 500;

    private boolean due;

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        probeIfBlocked((AbstractNioChannel) context.channel());
    }

    private void probeIfBlocked(AbstractNioChannel channel) {
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        if (!due && unsent != null && !unsent.isEmpty()) {
            due = true;
            var _ = channel.eventLoop().schedule(() -> probe(channel), PROBE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void probe(AbstractNioChannel channel) {
        due = false;
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        if (unsent == null) {
            return;
        }
        long bytesBefore = unsent.totalPendingWriteBytes();
        long progressBefore = unsent.currentProgress();
        channel.unsafe().forceFlush();
        IdleStateHandler idle = channel.pipeline().get(IdleStateHandler.class);
        if (idle != null
                && (unsent.totalPendingWriteBytes() != bytesBefore || unsent.currentProgress() != progressBefore)) {
            idle.resetWriteTimeout();
        }
        probeIfBlocked(channel);
    }
}
