package io.streamlift.server.net;

import java.net.InetSocketAddress;

/** Addresses as operators write them. */
public final class Addresses {
    private Addresses() {}

    /** Parses {@code host:port}, and looks the host up, which may block. */
    public static InetSocketAddress resolve(String address) {
        int colon = address.lastIndexOf(':');
        if (colon < 1 || !address.substring(colon + 1).matches("\\d{1,5}")) {
            throw new IllegalArgumentException("'" + address + "' is not of the form host:port");
        }
        var resolved =
                new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
        if (resolved.isUnresolved()) {
            throw new IllegalArgumentException("the host of '" + address + "' is unknown");
        }
        return resolved;
    }
}
