package io.streamlift.client;

import io.streamlift.client.core.ClientCore;
import io.streamlift.protocol.net.Addresses;
import java.time.Duration;
import java.util.List;

/**
 * How a client is set up. Start from {@link #of}.
 *
 * @param seeds {@code host:port} of some of the cluster's nodes; one that is up is enough to find the rest
 * @param deadline how long a request is retried, and a subscription may be without a node; at most 90 s, which keeps
 *     every retry inside the two minutes for which nodes remember event ids
 * @param connectionsPerNode also the number of I/O threads: each serves its share of the streams over its own
 *     connections
 * @param maxBytesInFlight the bound on requests that have no answer yet, each counted as its events plus 256 bytes
 * @param subscriptionWindowBytes the most that each subscription may be sent ahead of its listener; a window
 *     starts at 128 KiB or less, and grows only while the stream fills it and the listener keeps up
 * @param maxReadBytes a read stops short of its limit once it holds this much
 * @param maxRoutes how many streams that are not led by their slot's home to remember, at 12 bytes each
 * @param credentials for a secured cluster
 */
public record ClientOptions(
        List<String> seeds,
        Duration deadline,
        int connectionsPerNode,
        int maxBytesInFlight,
        int subscriptionWindowBytes,
        int maxReadBytes,
        int maxRoutes,
        Credentials credentials) {
    /** Throws {@link IllegalArgumentException} for a value that cannot work. */
    public ClientOptions {
        seeds = List.copyOf(seeds);
        seeds.forEach(Addresses::parse);
        require(!seeds.isEmpty(), "a client needs the address of at least one node");
        require(
                deadline.toMillis() > 0 && deadline.toMillis() <= ClientCore.MAX_TIMEOUT_MILLIS,
                "the deadline must be from 1 ms to " + ClientCore.MAX_TIMEOUT_MILLIS / 1000 + " s");
        require(connectionsPerNode >= 1 && connectionsPerNode <= 64, "connections per node must be from 1 to 64");
        require(maxBytesInFlight >= connectionsPerNode, "the bound on bytes in flight must be positive");
        require(subscriptionWindowBytes > 0, "the subscription window must be positive");
        require(maxReadBytes > 0 && maxReadBytes <= 1 << 30, "a read may hold from 1 byte to 1 GiB");
        require(maxRoutes > 0, "the number of routes must be positive");
    }

    /** A deadline of 30 s, one connection to a node, 256 MiB in flight, windows of up to 2 MiB and 64 MiB reads. */
    public static ClientOptions of(List<String> seeds) {
        return new ClientOptions(
                seeds, Duration.ofSeconds(30), 1, 256 << 20, 2 << 20, 64 << 20, 1 << 23, Credentials.NONE);
    }

    public static ClientOptions of(String... seeds) {
        return of(List.of(seeds));
    }

    public ClientOptions withDeadline(Duration value) {
        return new ClientOptions(
                seeds,
                value,
                connectionsPerNode,
                maxBytesInFlight,
                subscriptionWindowBytes,
                maxReadBytes,
                maxRoutes,
                credentials);
    }

    public ClientOptions withConnectionsPerNode(int value) {
        return new ClientOptions(
                seeds,
                deadline,
                value,
                maxBytesInFlight,
                subscriptionWindowBytes,
                maxReadBytes,
                maxRoutes,
                credentials);
    }

    public ClientOptions withMaxBytesInFlight(int value) {
        return new ClientOptions(
                seeds,
                deadline,
                connectionsPerNode,
                value,
                subscriptionWindowBytes,
                maxReadBytes,
                maxRoutes,
                credentials);
    }

    public ClientOptions withSubscriptionWindowBytes(int value) {
        return new ClientOptions(
                seeds, deadline, connectionsPerNode, maxBytesInFlight, value, maxReadBytes, maxRoutes, credentials);
    }

    public ClientOptions withMaxReadBytes(int value) {
        return new ClientOptions(
                seeds,
                deadline,
                connectionsPerNode,
                maxBytesInFlight,
                subscriptionWindowBytes,
                value,
                maxRoutes,
                credentials);
    }

    public ClientOptions withMaxRoutes(int value) {
        return new ClientOptions(
                seeds,
                deadline,
                connectionsPerNode,
                maxBytesInFlight,
                subscriptionWindowBytes,
                maxReadBytes,
                value,
                credentials);
    }

    public ClientOptions withCredentials(Credentials value) {
        return new ClientOptions(
                seeds,
                deadline,
                connectionsPerNode,
                maxBytesInFlight,
                subscriptionWindowBytes,
                maxReadBytes,
                maxRoutes,
                value);
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(rule);
        }
    }
}
