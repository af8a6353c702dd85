package io.streamlift.cli.stream;

import io.streamlift.cli.session.Exit;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "erase",
        header = "Erase the data and metadata of single events. It cannot be undone.",
        description =
                "The events keep their positions, ids, types and times. An event of the type $$erased is appended, which tells"
                        + " subscribers. 'cluster wiped' shows when the bytes have left the disks.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {"0:erased", "1:nothing was erased", "4:unknown; run it again"},
        footer = {"%nExample:", "  streamlift stream erase chat/1 17 20 --dir /tmp/c"})
final class EraseCommand implements Callable<Integer> {
    record Erased(String stream, long position) {}

    @Parameters(index = "0", paramLabel = "STREAM")
    String stream;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "POSITION",
            converter = PositionConverter.class,
            description = "Up to 10,000.")
    List<Long> positions;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        try (Session session = target.connect()) {
            long position = session.client().blocking().erase(stream, positions);
            output.print(
                    new Erased(stream, position),
                    "Erased. The event at position " + position + " of " + stream + " records it.");
            return 0;
        } catch (StreamliftException e) {
            boolean unknown = e.code() == ErrorCode.UNKNOWN;
            String message =
                    (unknown ? "The events may have been erased, or may yet be: " : "Not done: ") + e.getMessage();
            output.print(new AppendCommand.Failure(Output.word(e.code()), message, null), message);
            return unknown ? Exit.UNKNOWN : 1;
        }
    }
}
