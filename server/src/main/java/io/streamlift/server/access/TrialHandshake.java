package io.streamlift.server.access;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import javax.net.ssl.SSLException;

/** Lets a server shake hands with itself in memory. Its TLS takes fewer kinds of key than the JDK reads, and open links would hide that. */
public final class TrialHandshake {
    /** A handshake takes two, or three if the server asks for another key share. */
    private static final int ROUND_TRIPS = 4;

    private TrialHandshake() {}

    /** Throws {@link IllegalArgumentException} with a sentence, unless the certificate serves both ends of a connection. */
    public static void require(Role role, Tls tls) {
        try {
            SslHandler server =
                    handler(SslContextBuilder.forServer(tls.keys()).clientAuth(ClientAuth.REQUIRE), role, tls);
            SslHandler client = handler(
                    SslContextBuilder.forClient().keyManager(tls.keys()).endpointIdentificationAlgorithm(null),
                    role,
                    tls);
            exchange(new EmbeddedChannel(client), new EmbeddedChannel(server));
            if (!server.handshakeFuture().isSuccess()
                    || !client.handshakeFuture().isSuccess()) {
                throw new SSLException("the handshake did not end");
            }
        } catch (SSLException | DecoderException e) {
            throw new IllegalArgumentException(
                    "no peer could connect with this certificate. It needs an RSA or EC key, and must allow both server and client"
                            + " authentication: " + e.getMessage(),
                    e);
        }
    }

    private static SslHandler handler(SslContextBuilder end, Role role, Tls tls) throws SSLException {
        return end.protocols(Tls.VERSION)
                .trustManager(tls.trusting(role))
                .build()
                .newHandler(ByteBufAllocator.DEFAULT);
    }

    private static void exchange(EmbeddedChannel client, EmbeddedChannel server) {
        try {
            for (int i = 0; i < ROUND_TRIPS; i++) {
                deliver(client, server);
                deliver(server, client);
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null && to.isOpen(); bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
