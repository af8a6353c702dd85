package io.streamlift.client.nio;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Addresses as people and views write them. */
public final class Addresses {
    private static final Pattern HOST_AND_PORT = Pattern.compile("([^\\s/]+):([0-9]{1,5})");

    private Addresses() {}

    /** Reads {@code host:port} without looking the host up, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parse(String address) {
        Matcher parts = HOST_AND_PORT.matcher(address);
        if (!parts.matches()) {
            throw new IllegalArgumentException("'" + address + "' is not of the form host:port");
        }
        return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
    }
}
