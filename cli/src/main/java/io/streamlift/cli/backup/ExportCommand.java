package io.streamlift.cli.backup;

import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.cli.session.Output;
import io.streamlift.client.StreamPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Transfer;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.http.EventLine;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        header = "Write streams' events to a file of JSON Lines.",
        description =
                "Each line is an event, with its stream, position, id and time. Streams come in name order, each up to where it ended when its turn came. Retention and gRPC metadata are left out; 'backup' keeps them. Exits 1 if any stream could not be read.",
        footer = {"%nExample:", "  streamlift export chat.jsonl --prefix chat/ --dir /tmp/c"})
public final class ExportCommand implements Callable<Integer> {
    /** So many streams have their first page fetched ahead, since most have no other. */
    private static final int STREAMS_AHEAD = 128;

    private static final int BUFFER_BYTES = 256 << 10;

    @Parameters(paramLabel = "FILE", description = "A new file, or - for standard output.")
    Path file;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Streams whose names begin with this. Default: all.")
    String prefix = "";

    @Mixin
    Bulk bulk;

    @Mixin
    Output output;

    /** A stream's end, and its first page. */
    private record Opened(String name, Transfer stream, long end, Response.Page first) {}

    @Override
    public Integer call() throws IOException {
        boolean piped = file.toString().equals("-");
        if (!piped && Files.exists(file)) {
            throw new IllegalArgumentException(file + " exists already");
        }
        try (ProgressReport report = new ProgressReport(output)) {
            bulk.run((client, pacer) -> export(client, piped, pacer, report.progress()));
            return piped ? report.exitCode() : report.finish("Exported");
        }
    }

    private void export(StreamliftClient client, boolean piped, Pacer pacer, Progress progress) {
        Stream<StreamPage.Entry> streams = client.blocking().list(prefix);
        try (OutputStream out = new BufferedOutputStream(
                piped ? new FileOutputStream(FileDescriptor.out) : new FileOutputStream(file.toFile()), BUFFER_BYTES)) {
            streams.gather(Gatherers.mapConcurrent(STREAMS_AHEAD, entry -> open(client, entry.name(), pacer, progress)))
                    .flatMap(Optional::stream)
                    .forEach(opened -> write(opened, out, pacer, progress));
        } catch (IOException e) {
            throw unwritable(e);
        }
    }

    private static Optional<Opened> open(StreamliftClient client, String name, Pacer pacer, Progress progress) {
        Transfer stream = client.waitingForRoom().transfer(StreamName.of(name));
        try {
            Response.Retained state = pacer.stateOf(stream);
            return Optional.of(new Opened(
                    name,
                    stream,
                    state.nextPosition(),
                    read(stream, state.firstPosition(), state.nextPosition(), pacer)));
        } catch (StreamliftException e) {
            fail(name, e, progress);
            return Optional.empty();
        }
    }

    private static void write(Opened opened, OutputStream out, Pacer pacer, Progress progress) {
        try {
            for (Response.Page page = opened.first; page.events().count() > 0; ) {
                for (StoredEvent event : page.events().toEvents(page.firstPosition())) {
                    out.write(EventLine.write(opened.name, event));
                    out.write('\n');
                }
                progress.copied(page.events());
                long next = page.firstPosition() + page.events().count();
                page = read(opened.stream, next, opened.end, pacer);
                if (page.events().count() > 0 && page.firstPosition() > next) {
                    progress.streamFailed(
                            opened.name,
                            "its events from position " + next
                                    + " on were deleted or expired while it was exported, so its export ends there");
                    return;
                }
            }
            progress.streamDone();
        } catch (StreamliftException e) {
            fail(opened.name, e, progress);
        } catch (IOException e) {
            throw unwritable(e);
        }
    }

    private static Response.Page read(Transfer stream, long from, long end, Pacer pacer) {
        return from < end ? pacer.read(stream, from, end) : new Response.Page(0, from, EventBlock.EMPTY);
    }

    private static UncheckedIOException unwritable(IOException cause) {
        return new UncheckedIOException("the export cannot be written: " + cause.getMessage(), cause);
    }

    /** A stream that has been deleted for good since it was listed has nothing to export. */
    private static void fail(String name, StreamliftException cause, Progress progress) {
        if (cause.code() != ErrorCode.DELETED) {
            progress.streamFailed(name, cause.getMessage());
        }
    }
}
