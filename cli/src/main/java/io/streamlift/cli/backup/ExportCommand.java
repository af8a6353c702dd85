package io.streamlift.cli.backup;

import io.streamlift.backup.Export;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.cli.session.Output;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.server.http.EventLine;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.Callable;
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
    private static final int BUFFER_BYTES = 256 << 10;

    @Parameters(paramLabel = "FILE", description = "A new file, a pipe, or - for standard output.")
    Path file;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Streams whose names begin with this. Default: all.")
    String prefix = "";

    @Mixin
    Bulk bulk;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        boolean piped = isStandardOutput()
                || (Files.exists(file)
                        && Files.readAttributes(file, BasicFileAttributes.class).isOther());
        if (!piped && Files.exists(file)) {
            throw new IllegalArgumentException(file + " exists already; give a new file, or - for standard output");
        }
        try (ProgressReport report = new ProgressReport(output)) {
            bulk.run((client, pacer) -> export(client, piped, pacer, report.progress()));
            return piped ? report.exitCode() : report.finish("Exported");
        }
    }

    private boolean isStandardOutput() {
        return file.toString().equals("-");
    }

    private void export(StreamliftClient client, boolean piped, Pacer pacer, Progress progress) {
        DurableFiles.Content lines = out -> Export.run(
                client,
                prefix,
                pacer,
                progress,
                (stream, event, storedMillis) -> write(EventLine.write(stream, event, storedMillis), out));
        try {
            if (piped) {
                try (OutputStream out = new BufferedOutputStream(
                        isStandardOutput()
                                ? new FileOutputStream(FileDescriptor.out)
                                : Files.newOutputStream(file, StandardOpenOption.WRITE),
                        BUFFER_BYTES)) {
                    lines.writeTo(out);
                }
            } else {
                DurableFiles.create(file, lines);
            }
        } catch (IOException e) {
            throw unwritable(e);
        }
    }

    private static void write(byte[] line, OutputStream out) {
        try {
            out.write(line);
            out.write('\n');
        } catch (IOException e) {
            throw unwritable(e);
        }
    }

    private static UncheckedIOException unwritable(IOException cause) {
        return new UncheckedIOException("the export cannot be written: " + cause, cause);
    }
}
