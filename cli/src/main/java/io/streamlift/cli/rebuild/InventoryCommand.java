package io.streamlift.cli.rebuild;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Revocations;
import io.streamlift.node.recovery.InventoryReader;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "inventory",
        header = "List what a stopped node holds, for the rebuild of a lost registry.",
        description =
                "It only reads the directory, and copies no event. Give the file to 'registry rebuild', and do not start the"
                        + " node until that has finished.",
        footer = {"%nExample:", "  streamlift node inventory /tmp/n1.inventory --data-dir /var/lib/streamlift"})
public final class InventoryCommand implements Callable<Integer> {
    record Result(String node, int id, long replicas) {}

    @Parameters(paramLabel = "FILE", description = "Where to write it. An earlier inventory is replaced.")
    Path file;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The node's own.")
    Path dataDir;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        try (SetAsideDirectory files = SetAsideDirectory.open(SetAsideDirectory.ofStoppedNode(dataDir))) {
            InventoryReader reader = new InventoryReader(files, Revocations.in(dataDir, output));
            NodeInfo node = reader.head().facts().self();
            long replicas = ListingFile.INVENTORY.write(file, reader.head(), reader::forEach);
            output.print(
                    new Result(node.name(), node.id(), replicas),
                    String.format(
                            Locale.ROOT,
                            "Listed %,d replicas of node '%s' (id %d).",
                            replicas,
                            node.name(),
                            node.id()));
            return 0;
        } catch (DamagedException e) {
            throw new IllegalStateException(
                    dataDir + " is too damaged for an inventory, so the rebuild must do without it: " + e.getMessage(),
                    e);
        }
    }
}
