package io.streamlift.protocol.cluster;

/**
 * The versions of a cluster's rules and formats, like Kafka's {@code metadata.version}. The registry logs requests and not their
 * effects, so each command in its log names the version under whose rules it must be applied, however late it is replayed.
 */
public final class ClusterVersion {
    /** The first release, fc342921. */
    public static final int FIRST = 1;
    /** The version of every command that this build logs. */
    public static final int CURRENT = 2;

    private ClusterVersion() {}
}
