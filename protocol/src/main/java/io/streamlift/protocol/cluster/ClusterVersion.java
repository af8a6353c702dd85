package io.streamlift.protocol.cluster;

/**
 * The versions of a cluster's rules and formats, like Kafka's {@code metadata.version}. The registry logs requests and not their
 * effects, so each command in its log is applied under the rules of the cluster's version at that point, however late it is replayed.
 *
 * <p>A build serves two adjacent versions, and writes, sends and applies everything in the cluster's. So builds can be mixed, and
 * exchanged in either direction, until the operator raises that version.
 */
public final class ClusterVersion {
    /** The first release, fc342921. No later build serves it: the first command that one logs raises it to {@link #SECOND}. */
    public static final int FIRST = 1;

    /** The first that a cluster can leave by a rolling upgrade. */
    public static final int SECOND = 2;

    /** The newest that this build knows. A new cluster begins with it. */
    public static final int CURRENT = SECOND;

    /**
     * Makes this build stand in for the next release, so that an upgrade can be tested before there is one. It is off because no real
     * release would open a cluster that it has finalized. Turn it on only for a cluster that is thrown away. See
     * journal/rolling-upgrades.md.
     */
    public static final String PRETEND_NEXT = "streamlift.test.pretendNextRelease";

    public static final VersionRange SERVED =
            VersionRange.ofBuild(CURRENT + (Boolean.getBoolean(PRETEND_NEXT) ? 1 : 0));

    private ClusterVersion() {}
}
