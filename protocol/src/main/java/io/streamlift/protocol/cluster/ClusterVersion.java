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
    /** That of the first release, 0.1.0. No later build serves it. */
    public static final int FIRST = 1;

    /** That of the second release, 0.2.0. This build only replays its log. */
    public static final int SECOND = 2;

    /** That of the third release, 0.3.0. */
    public static final int THIRD = 3;

    /** That of 0.4.0. It holds every rule, message and format that differs from those of the third release. */
    public static final int FOURTH = 4;

    /** That of 0.5.0. It holds every rule, message and format that differs from those of the fourth release. */
    public static final int FIFTH = 5;

    /** The newest that this build knows. A new cluster begins with it. */
    public static final int CURRENT = FIFTH;

    public static final VersionRange SERVED = VersionRange.ofBuild(CURRENT);

    private ClusterVersion() {}
}
