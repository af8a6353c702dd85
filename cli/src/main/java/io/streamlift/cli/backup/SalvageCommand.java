package io.streamlift.cli.backup;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.GenerationWriter;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.Source;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.stream.OldDirectory;
import io.streamlift.storage.Identity;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        header = "Make a backup from stopped nodes' directories, when the registry is lost.",
        description =
                "Give the data directory of every node. They are only read. Restore the backup into a new cluster. Exits 1 if a node's directory is missing, or a stream may lack events; all that there is is still saved.")
final class SalvageCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "PATH", description = "The backup's directory.")
    Path path;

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
        if (SetAsideDirectory.holdsStore(path.resolve("node"))) {
            throw new IllegalArgumentException(path + " is a node's directory; name the backup's directory first");
        }
        List<Path> stores = new ArrayList<>();
        for (Path directory : dataDirectories) {
            stores.add(SetAsideDirectory.ofStoppedNode(directory));
        }
        UUID cluster = clusterOf(stores.getFirst());
        long begunMillis = System.currentTimeMillis();
        List<OldDirectory> opened = new ArrayList<>();
        try (ProgressReport report = new ProgressReport(output);
                GenerationWriter writer = new BackupDirectory(path).begin(Part.WHOLE, new Source(cluster, ""))) {
            stores.stream().distinct().forEach(store -> opened.add(new OldDirectory(store, cluster, output::warn)));
            new OfflineBackup(
                            opened.stream()
                                    .map(each -> new StoppedNode(each, report.progress()))
                                    .toList(),
                            report.progress())
                    .writeTo(writer);
            writer.finish(begunMillis);
            return report.finish("Salvaged");
        } finally {
            opened.forEach(OldDirectory::close);
        }
    }

    private static UUID clusterOf(Path store) {
        try (SetAsideDirectory files = SetAsideDirectory.open(store)) {
            return Optional.ofNullable(files.identity())
                    .map(Identity::cluster)
                    .orElseThrow(() -> new IllegalArgumentException(store + " has never joined a cluster"));
        }
    }
}
