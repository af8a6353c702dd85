package io.streamlift.cli.serve;

import io.streamlift.protocol.net.Addresses;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a node listens for HTTP and gRPC, and where its clients are told to connect. Each is a host and a port. */
record HttpAddress(String listen, String advertised) {
    private static final Pattern HOST_AND_PORT = Pattern.compile("([^\\s/@?#]+):(\\d{1,5})");
    private static final int MAX_PORT = 65_535;

    /** Unless it is given, the HTTP port follows the native one, both inside and outside a port mapping. */
    static HttpAddress of(
            String nativeListen, String nativeAdvertised, @Nullable String http, @Nullable String advertiseHttp) {
        String listen = http != null ? http : plusPorts(nativeListen, 1);
        if (advertiseHttp != null) {
            return new HttpAddress(listen, plusPorts(advertiseHttp, 0));
        }
        if (http == null) {
            return new HttpAddress(listen, plusPorts(nativeAdvertised, 1));
        }
        boolean anyHost = Addresses.resolve(http).getAddress().isAnyLocalAddress();
        return new HttpAddress(
                listen, anyHost ? ServerOptions.hostOf(nativeAdvertised) + ":" + ServerOptions.portOf(http) : http);
    }

    /** The host is not looked up, since a name for clients may mean nothing on this machine. */
    private static String plusPorts(String address, int ports) {
        Matcher parts = HOST_AND_PORT.matcher(address);
        int port = parts.matches() ? Integer.parseInt(parts.group(2)) + ports : 0;
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("'" + address + "' is not of the form host:port");
        }
        return parts.group(1) + ":" + port;
    }
}
