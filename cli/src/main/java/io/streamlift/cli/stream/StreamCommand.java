package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.StreamInfo;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "stream",
        header = "See where streams live and how they are; delete from them, and limit what they keep.",
        subcommands = {
            ListStreamsCommand.class,
            HeadsCommand.class,
            RetentionCommands.Keep.class,
            DefaultsCommand.class,
            RetentionCommands.Truncate.class,
            RetentionCommands.Delete.class,
            EraseCommand.class,
            RecoverCommand.class,
            ConfirmResetCommand.class
        })
public final class StreamCommand {
    record Description(
            String stream,
            int epoch,
            int factor,
            List<String> nodes,
            List<String> next,
            String why,
            List<ReplicaReport> replicas) {}

    @Command(
            header = "Show a stream's record, what each of its nodes holds, and why it is or is not moving.",
            description = "An idle stream has no leader: one is elected when a request comes.")
    void info(@Parameters(paramLabel = "STREAM") String stream, @Mixin Target target, @Mixin Output output) {
        try (Session session = target.connect()) {
            StreamInfo info = session.client().blocking().describe(stream);
            StreamEntry entry = new StreamEntry(StreamName.of(stream), info.record());
            List<ReplicaReport> replicas = ReplicaReport.inspectAll(session.client(), session.status(), entry)
                    .join();
            String why = ReplicaReport.explain(session.explain(List.of(entry)).getFirst(), info.record(), replicas);
            output.print(
                    new Description(stream, info.epoch(), info.factor(), info.nodes(), info.next(), why, replicas),
                    stream + ": epoch " + info.epoch() + ", factor " + info.factor() + "; " + why + "\n"
                            + Output.table(ReplicaReport.HEADINGS, replicas, ReplicaReport::cells));
        }
    }
}
