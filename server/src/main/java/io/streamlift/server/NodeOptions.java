package io.streamlift.server;

import io.streamlift.protocol.tls.Tls;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a node process is set up. Addresses are {@code host:port}.
 *
 * @param advertised where clients and peers reach {@code listen}
 * @param advertisedHttp the URL at which they reach {@code http}
 * @param registry addresses of the registry's members
 * @param cacheBytes what storage may take of the heap
 * @param replacesLostDisk see {@link io.streamlift.node.host.NodeSettings}
 * @param wipeWithinMillis likewise
 * @param tls its certificate, or null to speak in the clear and let anyone do anything
 * @param faultFile null, except in tests
 */
public record NodeOptions(
        String name,
        String zone,
        Path dataDir,
        String listen,
        String advertised,
        String http,
        String advertisedHttp,
        List<String> registry,
        int loops,
        long cacheBytes,
        boolean replacesLostDisk,
        long wipeWithinMillis,
        @Nullable Tls tls,
        @Nullable Path faultFile) {}
