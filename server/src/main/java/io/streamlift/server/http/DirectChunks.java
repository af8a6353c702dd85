package io.streamlift.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes small chunks of a body straight to a socket in the clear. An event goes to thousands of connections in turn, and the objects
 * of each one's pipeline are then not in the processor's cache. See journal/interfaces.md.
 *
 * <p>Only the connection's thread may call, and only when all that was written before has left.
 */
final class DirectChunks {
    static final int MAX_BYTES = 8 << 10;

    private static final short CRLF = ('\r' << 8) | '\n';
    private static final int FRAMING_BYTES = 8;

    private static final FastThreadLocal<ByteBuffer> STAGING = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(MAX_BYTES + FRAMING_BYTES);
        }
    };

    private final Channel channel;
    private final WritableByteChannel socket;

    DirectChunks(Channel channel, WritableByteChannel socket) {
        this.channel = channel;
        this.socket = socket;
    }

    /** Null with TLS. Every port that checks tokens has that, so no check of a token is passed by. */
    static @Nullable DirectChunks of(Channel channel) {
        return channel instanceof AbstractNioChannel nio
                        && nio.unsafe().ch() instanceof WritableByteChannel socket
                        && channel.pipeline().get(SslHandler.class) == null
                ? new DirectChunks(channel, socket)
                : null;
    }

    /** Writes one chunk of 1 to {@link #MAX_BYTES} bytes. Returns null if the socket has taken it all, and otherwise the write of the rest. */
    @Nullable
    ChannelFuture write(List<byte[]> parts, int bytes) {
        ByteBuffer chunk = STAGING.get().clear();
        chunk.put(SseText.ascii(Integer.toHexString(bytes))).putShort(CRLF);
        for (byte[] part : parts) {
            chunk.put(part);
        }
        try {
            socket.write(chunk.putShort(CRLF).flip());
        } catch (IOException broken) {
            return channel.newFailedFuture(broken);
        }
        return chunk.hasRemaining()
                ? channel.pipeline().context(HttpServerCodec.class).writeAndFlush(Unpooled.copiedBuffer(chunk))
                : null;
    }
}
