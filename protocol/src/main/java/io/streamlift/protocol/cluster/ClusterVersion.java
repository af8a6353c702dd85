package io.streamlift.protocol.cluster;

/**
 * The versions of a cluster's rules and formats, like Kafka's {@code metadata.version}. The registry logs requests and not their
 * effects, so each command in its log is applied under the rules of the cluster's version at that point, however late it is replayed.
 *
 * <p>A build serves two adjacent versions, and writes, sends and applies everything in the cluster's. So builds can be mixed, and
 * exchanged in either direction, until the operator raises that version. An older cluster is restarted as a whole, and the first command
 * of the new build then raises its version to {@link #CURRENT}.
 */
public final class ClusterVersion {
    /** The first release, fc342921. No later build serves it. */
    public static final int FIRST = 1;

    /** The second release, 70ac8b2b. This build only replays its log. */
    public static final int SECOND = 2;

    /** The third release, 8f5231ee. */
    public static final int THIRD = 3;

    /** Holds every rule, message and format that differs from those of the third release. */
    public static final int FOURTH = 4;

    /** The newest that this build knows. A new cluster begins with it. */
    public static final int CURRENT = FOURTH;

    public static final VersionRange SERVED = VersionRange.ofBuild(CURRENT);

    private ClusterVersion() {}
}
