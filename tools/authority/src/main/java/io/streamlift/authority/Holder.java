package io.streamlift.authority;

import io.streamlift.protocol.tls.Role;
import java.util.List;
import org.bouncycastle.util.IPAddress;

/**
 * Who a certificate is for.
 *
 * @param hosts the names and addresses at which HTTP and gRPC clients reach it
 */
public record Holder(Role role, String name, List<String> hosts) {
    public Holder {
        // The name becomes a directory, beside the authority's own files.
        if (!name.matches("\\w[\\w.-]{0,63}") || name.startsWith("ca.")) {
            throw new IllegalArgumentException(
                    "'" + name + "' cannot name a certificate; use 1 to 64 letters, digits and any of _.-");
        }
        for (String host : hosts) {
            if (!host.matches("(\\*\\.)?[A-Za-z0-9.-]+") && !IPAddress.isValid(host)) {
                throw new IllegalArgumentException("'" + host + "' is not a host name or an address");
            }
        }
        hosts = List.copyOf(hosts);
    }
}
