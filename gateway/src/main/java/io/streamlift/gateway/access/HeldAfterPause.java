package io.streamlift.gateway.access;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds what a connection is sent while the process, having been paused, finds out whether tokens were revoked meanwhile.
 * If any was, or the lease on the tokens has ended, the connection is closed instead: bytes do not show whom they are for, and a caller that still has its rights connects again.
 */
final class HeldAfterPause extends ChannelOutboundHandlerAdapter {
    private final KnownTokens tokens;
    private @Nullable PendingWriteQueue held;

    HeldAfterPause(KnownTokens tokens) {
        this.tokens = tokens;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (held == null) {
            long revocations = tokens.revocations();
            CompletableFuture<Boolean> caughtUp = tokens.catchUp();
            if (caughtUp.isDone()) {
                var _ = context.write(message, promise);
                return;
            }
            held = new PendingWriteQueue(context);
            var _ = caughtUp.thenRun(() -> context.executor()
                    .execute(() -> release(context, tokens.revocations() == revocations && tokens.isLeased())));
        }
        held.add(message, promise);
    }

    private void release(ChannelHandlerContext context, boolean allowed) {
        PendingWriteQueue queue = held;
        if (queue != null && allowed) {
            var _ = queue.removeAndWriteAll();
            held = null;
            context.flush();
        } else if (queue != null) {
            var _ = context.close();
            queue.removeAndFailAll(new ClosedChannelException());
            held = null;
        }
    }
}
