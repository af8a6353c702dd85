package io.streamlift.cli.backup;

import io.streamlift.backup.run.Pacer;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import picocli.CommandLine.Option;

/** Gives a command that copies many streams its pacing. */
final class Pacing {
    @Option(
            names = "--cap",
            paramLabel = "MIB/S",
            description =
                    "The most that this command may copy. Seldom needed: it slows down when the cluster's appends do.")
    double capMibPerSecond;

    // Copies as fast as the cluster allows. Off, because appends then wait behind the copy. Turn it on when nobody else
    // uses the cluster, or time matters more. See journal/backup.md.
    @Option(names = "--unpaced", description = "Copy at full speed, or at the cap, however much appends suffer.")
    boolean unpaced;

    Pacer pacerFor(StreamliftClient client) {
        if (!(capMibPerSecond >= 0)) {
            throw new IllegalArgumentException("the cap cannot be negative");
        }
        long cap = (long) Math.ceil(capMibPerSecond * (1 << 20));
        try {
            return unpaced ? Pacer.fixed(cap) : Pacer.sparingAppends(client.admin(), cap);
        } catch (StreamliftException e) {
            throw e.code() != ErrorCode.DENIED
                    ? e
                    : new IllegalArgumentException(
                            e.getMessage()
                                    + ". Pacing by the latency of appends needs the cluster's admin or operator; with any other token, give --unpaced and a --cap",
                            e);
        }
    }
}
