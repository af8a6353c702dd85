package io.streamlift.cli.cluster;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterVersions;
import io.streamlift.protocol.registry.RegistryReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "finalize",
        header = "End a rolling upgrade, by raising the cluster's version. There is no way back.",
        description =
                "It is refused unless every registry member answers that it serves the new version, and every node that is"
                        + " not retired, up or down, did so at its last start. Until then, going back is a restart of the old release.")
final class FinalizeCommand implements Runnable {
    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (Session session = target.connect()) {
            ClusterVersions versions = session.ask(new AdminRequest.GetVersions(), RegistryReply.Versions.class)
                    .versions();
            RegistryReply.Done done =
                    session.ask(new AdminRequest.FinalizeVersion(versions.newest()), RegistryReply.Done.class);
            output.print(done, done.message());
        }
    }
}
