package io.streamlift.protocol.cluster;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** The {@link ClusterVersion}s that a build serves, both included. */
public record VersionRange(int oldest, int newest) {
    public static final VersionRange FIRST_RELEASE = new VersionRange(ClusterVersion.FIRST, ClusterVersion.FIRST);

    /** For a registry member that does not answer. It has no version in it. */
    public static final VersionRange UNKNOWN = new VersionRange(0, 0);

    /** That of a later build than the first release, which knows this version and no newer. */
    public static VersionRange ofBuild(int newest) {
        return new VersionRange(Math.max(ClusterVersion.SECOND, newest - 1), newest);
    }

    public static VersionRange read(WireReader in) {
        return new VersionRange(in.varint(), in.varint());
    }

    public void write(WireWriter out) {
        out.varint(oldest);
        out.varint(newest);
    }

    public boolean contains(int version) {
        return oldest <= version && version <= newest;
    }

    /** Tells the operator why a build with this range does not start in a cluster of a version outside it. */
    public String refusalOf(int clusterVersion) {
        return "the cluster is at version " + clusterVersion + ", but this build serves only " + this
                + (clusterVersion > newest
                        ? ". There is no way back after `streamlift cluster finalize`; start the newer release on this directory"
                        : ". Upgrade by one release at a time, and run `streamlift cluster finalize` after each");
    }

    @Override
    public String toString() {
        return newest == 0 ? "unknown" : oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
    }
}
