package io.streamlift.cli.backup;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.GenerationWriter;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.Source;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Revocations;
import io.streamlift.cli.stream.OldDirectory;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        header = "Make a backup from stopped nodes' directories, when the registry is lost.",
        description =
                "Give the data directory of every node. They are only read. Restore the backup into a new cluster. Exits 1 if a node's directory is missing, or a stream may lack events; all that there is is still saved.")
final class SalvageCommand implements Callable<Integer> {
    @Mixin
    Location location;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "DATA_DIR",
            description = "A node's --data-dir, or a copy of it.")
    List<Path> dataDirectories;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        if (location.directory()
                .filter(path -> SetAsideDirectory.holdsStore(path.resolve("node")))
                .isPresent()) {
            throw new IllegalArgumentException(
                    location.directory().orElseThrow() + " is a node's directory; name the backup's directory first");
        }
        List<Path> stores = new ArrayList<>();
        for (Path directory : dataDirectories) {
            stores.add(SetAsideDirectory.ofStoppedNode(directory));
        }
        UUID cluster = clusterOf(stores);
        long begunMillis = System.currentTimeMillis();
        List<OldDirectory> opened = new ArrayList<>();
        try (BackupDirectory backup = location.open(output);
                ProgressReport report = new ProgressReport(output);
                GenerationWriter writer = backup.begin(Part.WHOLE, new Source(cluster, ""), true)) {
            List<String> gaps = new ArrayList<>();
            Consumer<String> gap = sentence -> {
                gaps.add(sentence);
                report.progress().failed(sentence);
            };
            for (Path store : stores.stream().distinct().toList()) {
                try {
                    opened.add(new OldDirectory(store, cluster, output::warn));
                } catch (DamagedException | UncheckedIOException e) {
                    gap.accept(store + ": it cannot be read, so any streams that it held alone are missing: "
                            + e.getMessage());
                }
            }
            new OfflineBackup(
                            opened.stream()
                                    .map(each -> new StoppedNode(each, gap))
                                    .toList(),
                            report.progress(),
                            gap)
                    .writeTo(writer);
            writer.setSettings(writer.earlierSettings()
                    .withRevocations(dataDirectories.stream()
                            .flatMap(directory -> Revocations.in(directory, output).stream())
                            .toList()));
            writer.finish(begunMillis, true, gaps);
            report.progress()
                    .note(
                            "This trusts that each directory is its node's latest. An old copy shows only if another node knows better.");
            return report.finish("Salvaged");
        } finally {
            opened.forEach(OldDirectory::close);
        }
    }

    /** That of the first directory which says so. The others are compared with it when they are opened. */
    private UUID clusterOf(List<Path> stores) {
        for (Path store : stores) {
            try (SetAsideDirectory files = SetAsideDirectory.open(store)) {
                return Optional.ofNullable(files.identity())
                        .map(Identity::cluster)
                        .orElseThrow(() -> new DamagedException("it names no cluster"));
            } catch (DamagedException | UncheckedIOException e) {
                output.warn(store + ": " + e.getMessage());
            }
        }
        return new UUID(0, 0);
    }
}
