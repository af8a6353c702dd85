package io.streamlift.cli.cluster;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterVersions;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "versions",
        header = "Show the cluster's version, and those that each server serves.",
        description = "A node is shown as of its last start, and a registry member as it answers now.")
final class VersionsCommand implements Runnable {
    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public void run() {
        ClusterVersions versions = target.ask(new AdminRequest.GetVersions(), RegistryReply.Versions.class)
                .versions();
        output.print(
                versions,
                Output.table(
                                "NAME,SERVES",
                                versions.servers().toList(),
                                server -> List.of(server.name(), server.serves()))
                        + "\n\n" + summary(versions));
    }

    static String summary(ClusterVersions versions) {
        int next = versions.cluster() + 1;
        long ready = versions.servers()
                .filter(server -> server.serves().contains(next))
                .count();
        long all = versions.servers().count();
        return "The cluster is at version " + versions.cluster() + "."
                + (ready == 0
                        ? ""
                        : " " + ready + " of " + all + " servers also serve version " + next
                                + (ready < all ? "." : ", so 'cluster finalize' can raise it."));
    }
}
