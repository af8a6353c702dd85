package io.streamlift.protocol.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses addresses of the form {@code host:port}, and looks their hosts up. */
public final class Addresses {
    private static final Pattern HOST_AND_PORT = Pattern.compile("([^\\s/]+):([0-9]{1,5})");
    private static final int MAX_PORT = 65_535;
    private static final String CACHE_SECONDS = "1";

    /** It has at most one thread for each entry of {@link #LOOKUPS}, so a name that is slow to resolve delays no other. */
    private static final Executor RESOLVER = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "streamlift-resolver");
        thread.setDaemon(true);
        return thread;
    });

    private static final Map<String, CompletableFuture<List<InetAddress>>> LOOKUPS = new ConcurrentHashMap<>();

    private Addresses() {}

    /**
     * Has the JVM cache lookups for a second instead of 30, unless the application has chosen a time itself. The JVM reads the
     * setting once, at its first lookup.
     */
    public static void shortenJvmCache() {
        if (Security.getProperty("networkaddress.cache.ttl") == null
                && System.getProperty("sun.net.inetaddr.ttl") == null) {
            Security.setProperty("networkaddress.cache.ttl", CACHE_SECONDS);
            Security.setProperty("networkaddress.cache.negative.ttl", CACHE_SECONDS);
        }
    }

    /** Reads the address without looking the host up, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parse(String address) {
        Matcher parts = HOST_AND_PORT.matcher(address);
        if (!parts.matches() || Integer.parseInt(parts.group(2)) > MAX_PORT) {
            throw new IllegalArgumentException("'" + address + "' is not of the form host:port");
        }
        return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    /** Looks the host up, which may block. This is for an address to listen on; {@link Dialer} makes connections. */
    public static InetSocketAddress resolve(String address) {
        InetSocketAddress parsed = parse(address);
        var resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new IllegalArgumentException("the host of '" + address + "' is unknown");
        }
        return resolved;
    }

    /** Finds every address of the host, on another thread. Callers that ask at the same time share one lookup. */
    static CompletableFuture<List<InetAddress>> lookUp(String host) {
        CompletableFuture<List<InetAddress>> lookup = new CompletableFuture<>();
        CompletableFuture<List<InetAddress>> running = LOOKUPS.putIfAbsent(host, lookup);
        if (running != null) {
            return running;
        }
        RESOLVER.execute(() -> {
            try {
                lookup.complete(List.of(InetAddress.getAllByName(host)));
            } catch (UnknownHostException | IllegalArgumentException e) {
                lookup.completeExceptionally(e);
            } finally {
                LOOKUPS.remove(host, lookup);
            }
        });
        return lookup;
    }
}
