package io.streamlift.cli.cluster;

import io.streamlift.cli.session.Durations;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "maintenance",
        header = "Let a node be away for a while with no repair.",
        description =
                "The node hands over the lead of its replicated streams, and nothing is copied because it is down until the time has passed."
                        + " Its streams at factor 1 or 2 stop while it is down, so still ask 'safe-to-restart' first. Repeat the command to change the time.",
        footer = {"%nExample:", "  streamlift node maintenance n3 --for 30m --dir /tmp/c"})
final class MaintenanceCommand implements Runnable {
    @Parameters(paramLabel = "NODE")
    String node;

    @Option(names = "--for", paramLabel = "TIME", description = "How long from now, such as 30m. At most 1d.")
    @Nullable
    String duration;

    // Ends a maintenance before its time. Off, because the command is meant to begin one. Turn it on once the node is
    // back. Nothing was measured. See journal/maintenance.md.
    @Option(names = "--end", description = "End it now. If the node has been down for the grace period, repair begins.")
    boolean end;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (end == (duration != null)) {
            throw new IllegalArgumentException("give either --for or --end");
        }
        Duration time = Duration.ofMillis(duration == null ? 0 : Durations.millis("--for", duration));
        try (Session session = target.connect()) {
            var done = new RegistryReply.Done(
                    BlockingClient.await(session.client().admin().setMaintenance(node, time)));
            output.print(done, done.message());
        }
    }
}
