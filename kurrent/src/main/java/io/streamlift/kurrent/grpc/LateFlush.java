package io.streamlift.kurrent.grpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Gathers a turn's flushes into one, made by a task of its own and so never inside a write.
 *
 * <p>HTTP/2 writes a frame's header and its payload separately, and a flush runs listeners that write. Netty's
 * {@code FlushConsolidationHandler} flushes from whichever write crosses the high-water mark, so it lets other frames
 * in between the two.
 */
final class LateFlush extends ChannelOutboundHandlerAdapter {
    private boolean due;

    @Override
    public void flush(ChannelHandlerContext context) {
        if (!due) {
            due = true;
            context.executor().execute(() -> flushIfDue(context));
        }
    }

    /** The codec's farewell would otherwise be dropped. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        flushIfDue(context);
        var _ = context.close(promise);
    }

    private void flushIfDue(ChannelHandlerContext context) {
        if (due) {
            due = false;
            context.flush();
        }
    }
}
