package io.streamlift.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.server.loop.Halt;
import io.streamlift.server.loop.Loop;
import java.io.IOException;

/** The reading side of a connection, and the rule for what each kind of exception means. */
abstract class Connection extends ChannelInboundHandlerAdapter {
    private static final int FULL_READ_BYTES = 64 << 10;

    final Channel channel;
    final FrameAssembler frames;

    Connection(Channel channel, int maxFrameBytes) {
        this.channel = channel;
        this.frames = new FrameAssembler(maxFrameBytes);
    }

    /** Takes the next frame; throws {@link MalformedException} to end the connection. */
    abstract void onFrame(ByteView payload);

    /** Precedes each piece of input, which is thrown away if this is false. */
    boolean beforeRead() {
        return true;
    }

    /** Follows each piece of input, once its whole frames have been taken. */
    void afterRead() {}

    void onMalformed(String reason) {
        close(reason);
    }

    final void close(String reason) {
        ThrottledLog.closing(channel, reason);
        var _ = channel.close();
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf in = (ByteBuf) input;
        try {
            if (!beforeRead()) {
                return;
            }
            if (in.readableBytes() >= FULL_READ_BYTES) {
                Loop.noteInputLeft(channel);
            }
            for (ByteView payload = frames.next(in); payload != null; payload = frames.next(in)) {
                onFrame(payload);
            }
            afterRead();
        } catch (MalformedException bad) {
            onMalformed(String.valueOf(bad.getMessage()));
        } finally {
            in.release();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            var _ = channel.close();
        } else if (cause instanceof DecoderException) {
            // TLS is the only decoder in front of us, and whatever it cannot read came from outside.
            close("TLS failed: " + cause.getMessage());
        } else {
            Halt.now("the connection with " + channel.remoteAddress() + " broke an invariant", cause);
        }
    }
}
