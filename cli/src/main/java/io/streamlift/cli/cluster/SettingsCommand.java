package io.streamlift.cli.cluster;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "settings", header = "Show or change the settings of the whole cluster.")
public final class SettingsCommand implements Runnable {
    @Option(names = "--default-factor", paramLabel = "1-5", description = "The factor of streams created from now on.")
    @Nullable
    Integer defaultFactor;

    @Option(
            names = "--grace-seconds",
            paramLabel = "S",
            description = "How long a node may be down before its streams get new copies elsewhere.")
    @Nullable
    Double graceSeconds;

    @Mixin
    Target target;

    @Mixin
    Output output;

    record Settings(int defaultFactor, double graceSeconds) {}

    @Override
    public void run() {
        try (Session session = target.connect()) {
            if (defaultFactor != null) {
                session.ask(new AdminRequest.SetDefaultFactor(defaultFactor), RegistryReply.Done.class);
            }
            if (graceSeconds != null) {
                session.ask(new AdminRequest.SetGracePeriod(Math.round(graceSeconds * 1000)), RegistryReply.Done.class);
            }
            ClusterStatus status = session.status();
            Settings settings = new Settings(status.defaultFactor(), status.graceMillis() / 1000.0);
            output.print(
                    settings,
                    "default factor  " + settings.defaultFactor + "\ngrace period    " + settings.graceSeconds + " s");
        }
    }
}
