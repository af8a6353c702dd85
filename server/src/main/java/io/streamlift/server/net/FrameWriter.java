package io.streamlift.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.server.loop.Loop;
import io.streamlift.server.loop.Sockets;

/** Writes frames to a peer's socket, and knows how much that has yet to take. Only the channel's loop may call. */
final class FrameWriter {
    /** So high that it is never reached, and the distance to it measures the backlog. */
    private static final int HIGH_WATER_BYTES = 1 << 30;

    final Channel channel;
    private final Loop loop;
    private final DirectWriter direct;

    /** If the channel is to have TLS, it must have it already. */
    FrameWriter(Channel channel, Loop loop) {
        this.channel = channel;
        this.loop = loop;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(0, HIGH_WATER_BYTES));
        Sockets.failWhenStuck(channel);
        direct = new DirectWriter(channel);
    }

    void write(byte[] frame) {
        write(ByteView.of(frame));
    }

    void write(ByteView frame) {
        long header = Frames.header(frame.array(), 0, frame.length());
        int bytes = Frames.HEADER_BYTES + frame.length();
        int sent = direct.offer(header, frame);
        if (sent < bytes) {
            ByteBuf whole =
                    channel.alloc().directBuffer(bytes).writeLong(header).writeBytes(frame.array(), 0, frame.length());
            var _ = channel.write(whole.skipBytes(sent), channel.voidPromise());
            loop.flushSoon(channel);
        }
    }

    long backlogBytes() {
        return Math.max(0, HIGH_WATER_BYTES + 1L - channel.bytesBeforeUnwritable());
    }
}
