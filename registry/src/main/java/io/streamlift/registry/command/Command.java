package io.streamlift.registry.command;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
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
 * @param timerMillis its time of day when it started, carried forward by its monotonic clock
 * @param versions those that the leader's build serves
 * @param digest the leader's latest. There is none before the third cluster version
 */
public record Command(
        UUID cluster,
        long wallMillis,
        long timerMillis,
        List<RegistryRequest> requests,
        VersionRange versions,
        StateDigest digest) {
    public Command(
            UUID cluster, long wallMillis, long timerMillis, List<RegistryRequest> requests, VersionRange versions) {
        this(cluster, wallMillis, timerMillis, requests, versions, StateDigest.NONE);
    }

    /** A command of this build. */
    public Command(UUID cluster, long wallMillis, long timerMillis, List<RegistryRequest> requests) {
        this(cluster, wallMillis, timerMillis, requests, ClusterVersion.SERVED);
    }

    /** For a leader whose time of day has kept step with its timer. */
    public Command(UUID cluster, long wallMillis, List<RegistryRequest> requests) {
        this(cluster, wallMillis, wallMillis, requests);
    }

    public static Command tick(UUID cluster, long wallMillis) {
        return new Command(cluster, wallMillis, List.of());
    }

    /** Differs between members, and between the starts of one. */
    public long author() {
        return cluster.getLeastSignificantBits();
    }

    public static Command read(WireReader in) {
        UUID cluster = in.uuid();
        long wallMillis = in.fixed64();
        List<RegistryRequest> requests = in.list(RegistryCodec::readRequest);
        long timerMillis = in.fixed64();
        // The first release wrote no version.
        VersionRange versions = in.hasMore() ? VersionRange.read(in) : VersionRange.FIRST_RELEASE;
        StateDigest digest = in.hasMore() ? StateDigest.read(in) : StateDigest.NONE;
        return new Command(cluster, wallMillis, timerMillis, requests, versions, digest);
    }

    public void write(WireWriter out) {
        out.uuid(cluster);
        out.fixed64(wallMillis);
        out.list(requests, RegistryCodec::writeRequest);
        out.fixed64(timerMillis);
        versions.write(out);
        if (!digest.equals(StateDigest.NONE)) {
            digest.write(out);
        }
    }
}
