package io.streamlift.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.tls.Tls;

/** Starts TLS if the caller does. One that does not gets as far as {@link Handshake}, which tells it what is wrong. */
final class TlsOpening extends ChannelInboundHandlerAdapter {
    private final SslContext tls;

    TlsOpening(SslContext tls) {
        this.tls = tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf first = (ByteBuf) input;
        if (first.getByte(first.readerIndex()) == Tls.FIRST_BYTE) {
            context.pipeline().replace(this, "tls", tls.newHandler(context.alloc()));
        } else {
            context.pipeline().remove(this);
        }
        context.fireChannelRead(first);
    }
}
