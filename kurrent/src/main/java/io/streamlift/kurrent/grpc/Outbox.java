package io.streamlift.kurrent.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import java.util.ArrayDeque;
import java.util.Queue;

/** A call's unsent messages, in order. A large one leaves a slice at a time, which tells a slow caller from one that has stalled. */
final class Outbox {
    private static final int SLICE_BYTES = 32 << 10;

    private record Unsent(ByteBuf bytes, ChannelFutureListener written) {}

    private final Channel stream;
    private final Runnable progressed;
    private final Queue<Unsent> queue = new ArrayDeque<>(1);
    private boolean awaitsSlice;

    Outbox(Channel stream, Runnable progressed) {
        this.stream = stream;
        this.progressed = progressed;
    }

    /** The listener hears of the write of the last slice. */
    void send(byte[] framed, ChannelFutureListener written) {
        queue.add(new Unsent(Unpooled.wrappedBuffer(framed), written));
        write(SLICE_BYTES);
    }

    /** Hands all that is left to the stream, so that trailers can follow. */
    void writeAll() {
        awaitsSlice = false;
        write(Integer.MAX_VALUE);
    }

    private void write(int sliceBytes) {
        while (!awaitsSlice && !queue.isEmpty()) {
            if (queue.element().bytes.readableBytes() <= sliceBytes) {
                Unsent last = queue.remove();
                var _ = write(last.bytes).addListener(last.written);
            } else {
                awaitsSlice = true;
                ChannelFutureListener next = this::sliceWritten;
                var _ = write(queue.element().bytes.readRetainedSlice(sliceBytes))
                        .addListener(next);
            }
        }
    }

    private void sliceWritten(ChannelFuture slice) throws Exception {
        if (slice.isSuccess()) {
            // Later, because this runs inside a flush.
            stream.eventLoop().execute(() -> {
                awaitsSlice = false;
                write(SLICE_BYTES);
            });
            return;
        }
        // At once, because the budget has already given the room of a call that is gone to others.
        awaitsSlice = false;
        while (!queue.isEmpty()) {
            queue.remove().written.operationComplete(slice);
        }
    }

    private ChannelFuture write(ByteBuf bytes) {
        return stream.writeAndFlush(new DefaultHttp2DataFrame(bytes)).addListener(write -> {
            if (write.isSuccess()) {
                progressed.run();
            }
        });
    }
}
