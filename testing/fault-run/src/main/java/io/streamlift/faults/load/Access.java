package io.streamlift.faults.load;

import io.streamlift.client.Credentials;
import io.streamlift.protocol.tls.Tls;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What lets a client in.
 *
 * @param authority the cluster's {@code ca.pem}, or null if it is plain
 * @param token empty for none
 */
public record Access(@Nullable Path authority, String token) {
    public static final Access PLAIN = new Access(null, "");

    public boolean isSecured() {
        return authority != null;
    }

    Access with(String otherToken) {
        return new Access(authority, otherToken);
    }

    Credentials credentials() {
        if (authority == null) {
            return Credentials.NONE;
        }
        return token.isEmpty() ? Credentials.of(Tls.load(authority)) : Credentials.ofToken(authority, token);
    }
}
