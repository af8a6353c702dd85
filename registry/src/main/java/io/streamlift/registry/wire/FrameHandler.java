package io.streamlift.registry.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.util.ReferenceCountUtil;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.FrameReader;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Either end of a connection: a greeting, then frames. Anything malformed closes it. */
public abstract class FrameHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(FrameHandler.class);

    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final AtomicLong COMPLAINED_NANOS = new AtomicLong(System.nanoTime() - QUIET_NANOS);

    private final FrameReader frames = new FrameReader();
    private boolean greeted;
    private boolean flushDue;

    /** Takes the first frame, and returns whether to go on. */
    protected abstract boolean onGreeting(Channel channel, byte[] payload);

    protected abstract void onFrame(Channel channel, WireReader in);

    protected final boolean isGreeted() {
        return greeted;
    }

    protected final int unfinishedBytes() {
        return frames.heldBytes();
    }

    /** Frames that are ready together leave in one packet, as a node's heartbeat and its clock do, and the answers to them. */
    protected final void write(Channel channel, ByteBuf frame) {
        var _ = channel.write(frame);
        if (!flushDue) {
            flushDue = true;
            channel.eventLoop().execute(() -> {
                flushDue = false;
                channel.flush();
            });
        }
    }

    /** Returns null if what the writer wrote is too large for a frame. */
    protected static @Nullable ByteBuf frame(long number, Consumer<WireWriter> writer) {
        WireWriter out = new WireWriter();
        int start = Frames.begin(out);
        out.varint(number);
        writer.accept(out);
        if (out.size() > Limits.MAX_FRAME_BYTES) {
            return null;
        }
        Frames.end(out, start);
        return Unpooled.wrappedBuffer(out.array(), 0, out.size());
    }

    /** At most once a second, since whoever has the wrong certificate will go on trying. */
    protected static void complain(Channel channel, String reason) {
        long now = System.nanoTime();
        long last = COMPLAINED_NANOS.get();
        if (now - last >= QUIET_NANOS && COMPLAINED_NANOS.compareAndSet(last, now)) {
            LOG.warn("closing the connection with {}: {}", channel.remoteAddress(), reason);
        }
    }

    protected static ByteBuf greeting(byte[] payload) {
        return Unpooled.wrappedBuffer(Frames.wrap(payload));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            ByteBuffer input = ((ByteBuf) message).nioBuffer();
            while (input.hasRemaining() && context.channel().isOpen()) {
                byte[] payload = frames.next(input, greeted ? Limits.MAX_FRAME_BYTES : Hello.MAX_BYTES);
                if (payload == null) {
                    return;
                } else if (greeted) {
                    onFrame(context.channel(), new WireReader(payload));
                } else if (onGreeting(context.channel(), payload)) {
                    greeted = true;
                } else {
                    var _ = context.close();
                }
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof MalformedException || cause instanceof DecoderException) {
            complain(context.channel(), String.valueOf(cause.getMessage()));
        } else if (!(cause instanceof IOException)) {
            LOG.error("closing the connection with {}", context.channel().remoteAddress(), cause);
        }
        var _ = context.close();
    }
}
