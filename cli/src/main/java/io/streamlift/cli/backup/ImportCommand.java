package io.streamlift.cli.backup;

import io.streamlift.backup.Import;
import io.streamlift.cli.session.Output;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        header = "Store the events in a file of JSON Lines, with their own times.",
        description =
                "Each line needs stream, time, and data or data_base64. It may have position, id, type, json, stored_at, and metadata or metadata_base64. Without positions, each stream's events count from 0. A stream that has other events at those positions is named and left as it is, and the command then exits 1. After an interruption or a bad line, run it again: nothing is stored twice.",
        footer = {
            "%nA line:",
            "  {\"stream\": \"chat/1\", \"time\": \"2024-05-01T09:30:00Z\", \"type\": \"posted\", \"data\": {\"text\": \"hi\"}}"
        })
public final class ImportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "In UTF-8, or - for standard input.")
    Path file;

    @Option(
            names = "--factor",
            paramLabel = "1-5",
            description = "How many copies a new stream gets. Default: the cluster's default.")
    int factor;

    @Mixin
    Bulk bulk;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        try (ProgressReport report = new ProgressReport(output);
                InputStream in = file.toString().equals("-") ? System.in : new FileInputStream(file.toFile())) {
            bulk.run((client, pacer) -> {
                Import events = new Import(client, factor, pacer, report.progress());
                EventLines.read(in, line -> events.add(line.stream(), line.event(), line.hasId(), line.storedMillis()));
                events.finish();
            });
            return report.finish("Imported");
        }
    }
}
