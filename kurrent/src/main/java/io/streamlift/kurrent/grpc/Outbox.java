package io.streamlift.kurrent.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * A call's unsent messages, in order. They leave one write at a time, since a write that waits in Netty takes far more heap than a small
 * message. So small ones leave together. A large one leaves in slices, which tells a slow caller from one that has stalled.
 */
final class Outbox {
    private static final int SLICE_BYTES = 32 << 10;

    private record Unsent(byte[] bytes, ChannelFutureListener written) {}

    private final Channel stream;
    private final Runnable progressed;
    private final Queue<Unsent> queue = new ArrayDeque<>(1);

    /** How much of the first in the queue has been handed to the stream. */
    private int offset;

    private boolean writing;

    Outbox(Channel stream, Runnable progressed) {
        this.stream = stream;
        this.progressed = progressed;
    }

    /** The listener hears of the write of the last byte. */
    void send(byte[] framed, ChannelFutureListener written) {
        queue.add(new Unsent(framed, written));
        if (!writing) {
            write(SLICE_BYTES);
        }
    }

    /** Hands all that is left to the stream, so that trailers can follow. */
    void writeAll() {
        write(Integer.MAX_VALUE);
    }

    private void write(int maxBytes) {
        writing = !queue.isEmpty();
        if (!writing) {
            return;
        }
        List<ByteBuf> parts = new ArrayList<>(1);
        List<ChannelFutureListener> whole = new ArrayList<>(1);
        for (int room = maxBytes; room > 0 && !queue.isEmpty(); ) {
            byte[] bytes = queue.element().bytes();
            int length = Math.min(room, bytes.length - offset);
            parts.add(Unpooled.wrappedBuffer(bytes, offset, length));
            room -= length;
            offset += length;
            if (offset == bytes.length) {
                offset = 0;
                whole.add(queue.remove().written());
            }
        }
        ChannelFutureListener done = write -> written(write, whole);
        var _ = stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new))))
                .addListener(done);
    }

    private void written(ChannelFuture write, List<ChannelFutureListener> whole) throws Exception {
        if (write.isSuccess()) {
            progressed.run();
        }
        for (ChannelFutureListener listener : whole) {
            listener.operationComplete(write);
        }
        // At once, because the budget has already given the room of a call that is gone to others.
        while (!write.isSuccess() && !queue.isEmpty()) {
            offset = 0;
            queue.remove().written().operationComplete(write);
        }
        writing = !queue.isEmpty();
        if (writing) {
            // Later, because this runs inside a flush.
            stream.eventLoop().execute(() -> write(SLICE_BYTES));
        }
    }
}
