package io.streamlift.server.net;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import io.streamlift.protocol.wire.Frames;
import java.util.concurrent.TimeUnit;

/**
 * Sends a last frame and closes. Closing with input unread would reset the connection and could destroy that frame,
 * so input is thrown away until the other side closes too, or for a moment.
 */
final class GracefulClose extends ChannelInboundHandlerAdapter {
    private static final long LINGER_MILLIS = 2000;

    private GracefulClose() {}

    static void say(Channel channel, byte[] payload) {
        channel.pipeline().addFirst(new GracefulClose());
        channel.config().setAutoRead(true);
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(Frames.wrap(payload)))
                .addListener(_ -> {
                    var _ = ((DuplexChannel) channel).shutdownOutput();
                });
        Runnable close = () -> {
            var _ = channel.close();
        };
        var _ = channel.eventLoop().schedule(close, LINGER_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ReferenceCountUtil.release(input);
    }
}
