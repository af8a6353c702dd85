package io.streamlift.server.http;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.Locale;

/**
 * Keeps other web sites from using an operator's browser against a node. Programs send none of the headers that are
 * looked at here, but for {@code Host}.
 *
 * @param onlyLocalNames for a node that asks for no token and trusts whoever is on its machine. A site can point its own
 *     name at 127.0.0.1, and is then of the same origin by every sign except that name
 * @param ownName the host that the node was told to listen on
 */
record SiteCheck(boolean onlyLocalNames, String ownName) {
    void admit(ApiRequest request) {
        String host = request.header("host").toLowerCase(Locale.ROOT);
        if (onlyLocalNames && !isLocal(withoutPort(host))) {
            throw ApiException.crossSite("this node answers only to localhost and to its address, not to " + host);
        }
        if (isFromAnotherSite(request, host) && !isLinkToConsole(request)) {
            throw ApiException.crossSite("a page of another site may not use this API");
        }
    }

    /**
     * Whether a browser has sent it and does not say for which site, as with a GET in the clear to any name but localhost. It
     * may be the console's, so it is served, but it must have no effect. No page can change its browser's name unasked.
     */
    static boolean isFromAnUnknownPage(ApiRequest request) {
        return request.header("user-agent").startsWith("Mozilla/")
                && request.header("sec-fetch-site").isEmpty()
                && request.token().isEmpty();
    }

    private static String withoutPort(String host) {
        int digits = host.length();
        while (digits > 0 && host.charAt(digits - 1) >= '0' && host.charAt(digits - 1) <= '9') {
            digits--;
        }
        return digits < host.length() && host.startsWith(":", digits - 1) ? host.substring(0, digits - 1) : host;
    }

    /** Other spellings, such as 0.0.0.0, reach this machine too, but a browser does not say which site asks for those. */
    private boolean isLocal(String name) {
        return name.isEmpty()
                || name.equals("localhost")
                || name.equalsIgnoreCase(ownName)
                || (NetUtil.isValidIpV4Address(name) && name.startsWith("127."))
                || name.equals("[::1]");
    }

    /** Browsers send {@code Sec-Fetch-Site} only over TLS and to loopback, but {@code Origin} with every POST. */
    private static boolean isFromAnotherSite(ApiRequest request, String host) {
        String site = request.header("sec-fetch-site");
        if (!site.isEmpty()) {
            return !site.equals("same-origin") && !site.equals("none");
        }
        String origin = request.header("origin");
        return !origin.isEmpty() && !origin.equals("http://" + host) && !origin.equals("https://" + host);
    }

    private static boolean isLinkToConsole(ApiRequest request) {
        return request.head().method().name().equals("GET") && request.path().equals(List.of(""));
    }
}
