package io.streamlift.registry.wire;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS of the registry's own calls. Both ends show a certificate, and no client's or operator's will do. */
public final class RegistryTls {
    private RegistryTls() {}

    /** For {@link Connection#open}. Both are null in a cluster that is not secured. */
    public static @Nullable SslContext calling(@Nullable Tls tls) {
        return tls == null
                ? null
                : build(SslContextBuilder.forClient()
                        .keyManager(tls.keys())
                        .trustManager(tls.trusting(Role.REGISTRY))
                        .endpointIdentificationAlgorithm(null));
    }

    public static SslContext serving(Tls tls) {
        return build(SslContextBuilder.forServer(tls.keys())
                .clientAuth(ClientAuth.REQUIRE)
                .trustManager(tls.trusting(Role.NODE, Role.REGISTRY)));
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            return builder.protocols(Tls.VERSION).build();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot use the certificate: " + e.getMessage(), e);
        }
    }
}
