package io.streamlift.cli;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "stream", header = "See where streams live and how they are.", subcommands = ListStreamsCommand.class)
final class StreamCommand {
    private static final String HEADINGS = "NODE,ROLE,STATE,EPOCH,COMMITTED,END,WAITS FOR";

    record Description(
            String stream, int epoch, int factor, List<String> nodes, List<String> next, List<Replica> replicas) {}

    record Recovery(String stream, boolean recovered, String node, long end, List<Replica> replicas) {}

    @Command(
            header = "Show a stream's record, and what each of its nodes holds.",
            description = "An idle stream has no leader: one is elected when a request comes.")
    void info(@Parameters(paramLabel = "STREAM") String stream, @Mixin Target target, @Mixin Output output) {
        try (Session session = target.connect()) {
            StreamInfo info = session.client().blocking().describe(stream);
            List<Replica> replicas = replicasOf(session, stream, info);
            output.print(
                    new Description(stream, info.epoch(), info.factor(), info.nodes(), info.next(), replicas),
                    stream + ": epoch " + info.epoch() + ", factor " + info.factor()
                            + (info.next().isEmpty() ? "" : ", moving to " + String.join(",", info.next())) + "\n"
                            + Output.table(HEADINGS, replicas, Replica::cells));
        }
    }

    @Command(
            header = "Bring a lost stream back from its best surviving copy, accepting loss.",
            description = "Acknowledged events that the copy lacks are gone, and their positions will be used again."
                    + " The stream comes back at factor 1; grow it with a wave. Without --accept-data-loss this only"
                    + " shows the copies, and exits 1.")
    int recover(
            @Parameters(paramLabel = "STREAM") String stream,
            @Option(names = "--accept-data-loss", description = "Do it.") boolean accepted,
            @Option(
                            names = "--empty-on",
                            paramLabel = "NODE",
                            description = "If no copy survives: start the stream again, empty, on this node.")
                    @Nullable
                    String emptyOn,
            @Mixin Target target,
            @Mixin Output output) {
        try (Session session = target.connect()) {
            StreamInfo info = session.client().blocking().describe(stream);
            if (!BlockingClient.await(session.client().view()).isLost(info.record())) {
                throw new IllegalStateException(stream + " is not lost: a majority of its quorum is not retired");
            }
            List<Replica> replicas = replicasOf(session, stream, info);
            Optional<Replica> best = bestOf(replicas);
            String node = best.map(Replica::node).orElse(emptyOn);
            if (node == null) {
                throw new IllegalStateException("no copy of " + stream + " survives; see --empty-on");
            }
            long end = best.map(Replica::end).orElse(0L);
            if (accepted) {
                session.ask(
                        new AdminRequest.Recover(StreamName.of(stream), info.epoch(), node),
                        RegistryReply.Records.class);
            }
            output.print(
                    new Recovery(stream, accepted, node, end, replicas),
                    Output.table(HEADINGS, replicas, Replica::cells) + "\n\n"
                            + (accepted ? "Recovered" : "With --accept-data-loss it would be recovered") + " on " + node
                            + " with " + end + " events.");
            return accepted ? 0 : 1;
        }
    }

    private static Optional<Replica> bestOf(List<Replica> replicas) {
        for (Replica replica : replicas) {
            if (replica.rank() == null && !replica.state().equals("retired")) {
                throw new IllegalStateException(replica.node() + " is " + replica.state()
                        + ", and may hold the best copy; start it or retire it first");
            }
        }
        return replicas.stream()
                .filter(replica -> replica.rank() != null)
                .max((a, b) -> Arrays.compareUnsigned(a.rank(), b.rank()));
    }

    private static List<Replica> replicasOf(Session session, String stream, StreamInfo info) {
        return Replica.inspectAll(session, session.status(), new StreamEntry(StreamName.of(stream), info.record()))
                .join();
    }
}
