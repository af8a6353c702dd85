package io.streamlift.cli;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.server.metrics.Build;
import picocli.CommandLine.IVersionProvider;

/** What {@code --version} prints. */
final class VersionText implements IVersionProvider {
    @Override
    public String[] getVersion() {
        return new String[] {
            "streamlift " + Build.VERSION,
            "cluster version " + ClusterVersion.SERVED + ", which opens the data of version " + ClusterVersion.FIRST
                    + " and later",
            "client protocol " + Hello.CLIENT_VERSION + ", server protocol " + Hello.SERVER_VERSION
        };
    }
}
