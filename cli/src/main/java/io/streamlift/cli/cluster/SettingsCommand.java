package io.streamlift.cli.cluster;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "settings",
        header = "Show or change the cluster's settings, and the default factors of prefixes.",
        footer = {"%nExample:", "  streamlift settings --prefix chat/ --default-factor 3 --dir /tmp/c"})
public final class SettingsCommand implements Runnable {
    @Option(names = "--default-factor", paramLabel = "1-5", description = "The factor of streams created from now on.")
    @Nullable
    Integer defaultFactor;

    @Option(
            names = "--prefix",
            paramLabel = "PREFIX",
            description = "Set the default factor only for the names that begin with this. The longest prefix counts.")
    @Nullable
    String prefix;

    // Lets the default of a shorter prefix apply again. Off, since setting one is the usual change. Nothing was
    // measured. See journal/default-factors.md.
    @Option(names = "--remove", description = "Remove the default factor of that prefix.")
    boolean remove;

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

    record Settings(int defaultFactor, double graceSeconds, Map<String, Integer> defaultFactorByPrefix) {}

    @Override
    public void run() {
        if (prefix == null ? remove : graceSeconds != null || remove == (defaultFactor != null)) {
            throw new IllegalArgumentException(
                    "--prefix goes with either --default-factor or --remove, and with no other setting");
        }
        if (prefix != null && defaultFactor != null && defaultFactor == FactorDefault.INHERIT) {
            throw new IllegalArgumentException("the factor must be from 1 to " + Limits.MAX_FACTOR + ", not 0");
        }
        try (Session session = target.connect()) {
            change(session);
            ClusterStatus status = session.status();
            Map<String, Integer> byPrefix = new TreeMap<>();
            BlockingClient.await(session.client().admin().factorDefaults())
                    .forEach(each -> byPrefix.put(each.prefix(), each.factor()));
            Settings settings = new Settings(status.defaultFactor(), status.graceMillis() / 1000.0, byPrefix);
            StringBuilder text = new StringBuilder("default factor  " + settings.defaultFactor + "\n");
            byPrefix.forEach((each, factor) -> text.append("                " + factor + " under " + each + "\n"));
            output.print(settings, text + "grace period    " + settings.graceSeconds + " s");
        }
    }

    private void change(Session session) {
        if (prefix != null) {
            var wanted = new FactorDefault(prefix, Objects.requireNonNullElse(defaultFactor, FactorDefault.INHERIT), 0);
            session.ask(new AdminRequest.SetFactorDefault(wanted), RegistryReply.Done.class);
        } else if (defaultFactor != null) {
            session.ask(new AdminRequest.SetDefaultFactor(defaultFactor), RegistryReply.Done.class);
        }
        if (graceSeconds != null) {
            session.ask(new AdminRequest.SetGracePeriod(Math.round(graceSeconds * 1000)), RegistryReply.Done.class);
        }
    }
}
