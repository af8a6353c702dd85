package io.streamlift.registry.state;

import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;

/**
 * One entry of the registry's log. One with no requests is a tick, which does the periodic work.
 *
 * @param cluster made up by the leader; the one in the very first command names the cluster, and each tells its {@link #author}
 * @param wallMillis the leader's time of day
 */
public record Command(UUID cluster, long wallMillis, List<RegistryRequest> requests) {
    public static Command tick(UUID cluster, long wallMillis) {
        return new Command(cluster, wallMillis, List.of());
    }

    /** Differs between members, and between the starts of one. */
    public long author() {
        return cluster.getLeastSignificantBits();
    }

    public static Command read(WireReader in) {
        return new Command(in.uuid(), in.fixed64(), in.list(RegistryCodec::readRequest));
    }

    public void write(WireWriter out) {
        out.uuid(cluster);
        out.fixed64(wallMillis);
        out.list(requests, RegistryCodec::writeRequest);
    }
}
