package io.streamlift.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Frames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands a small frame straight to a plain-text socket, if nothing is queued before it. That saves Netty's buffer, promise
 * and queue, and the frame leaves before the housekeeping that ends a turn.
 *
 * <p>Only the channel's own loop may call. It must write whatever was not taken to the channel, before anything else.
 */
final class DirectWriter {
    static final int MAX_BYTES = 16 << 10;

    private static final FastThreadLocal<ByteBuffer> STAGING = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(MAX_BYTES);
        }
    };

    private final Channel channel;
    private final @Nullable Socket socket;

    /** If the channel is to have TLS, it must have it already. */
    DirectWriter(Channel channel) {
        this.channel = channel;
        boolean plain = channel.pipeline().get(SslHandler.class) == null;
        socket = plain && channel instanceof UnixChannel unix && unix.fd() instanceof Socket own ? own : null;
    }

    /** Returns how many of the bytes the socket took. */
    int offer(ByteView frame) {
        int length = frame.length();
        return length > MAX_BYTES ? 0 : send(STAGING.get().put(0, frame.array(), 0, length), length);
    }

    /** The same for several frames, which are at most {@link #MAX_BYTES} together. */
    int offer(List<byte[]> frames) {
        ByteBuffer staged = STAGING.get();
        int length = 0;
        for (byte[] frame : frames) {
            staged.put(length, frame);
            length += frame.length;
        }
        return send(staged, length);
    }

    /** The same for a frame in two parts. The count includes the header. */
    int offer(long header, ByteView payload) {
        int length = Frames.HEADER_BYTES + payload.length();
        return length > MAX_BYTES
                ? 0
                : send(
                        STAGING.get().putLong(0, header).put(Frames.HEADER_BYTES, payload.array(), 0, payload.length()),
                        length);
    }

    private int send(ByteBuffer staged, int length) {
        ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
        // The descriptor of a closed channel may be another's by now. Only this loop closes it.
        if (socket == null || queued == null || queued.totalPendingWriteBytes() > 0 || !channel.isActive()) {
            return 0;
        }
        try {
            return socket.send(staged, 0, length);
        } catch (IOException broken) {
            return 0; // The channel's own write fails too, and closes it.
        }
    }
}
