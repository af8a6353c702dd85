package io.streamlift.cli.rebuild;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.Backup;
import io.streamlift.backup.SettingsBackup;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.SavedSettings;
import io.streamlift.backup.run.Progress;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.Admin;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.rebuild.NodeFacts;
import io.streamlift.protocol.rebuild.RegistryExport;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        header = "Save what only the registry knows, in case it is ever lost.",
        description =
                "The file has every stream's record and gRPC metadata, the settings, the defaults for retention and the"
                        + " tokens' hashes, but no event. Run this on a schedule, as the cluster's admin, and keep the file away from the"
                        + " registry's machines. See 'registry rebuild'.",
        footer = {"%nExample:", "  streamlift registry export /backups/registry.export --connect 10.0.1.1:7400"})
public final class RegistryExportCommand implements Callable<Integer> {
    /** Few enough to leave the node's link to the registry to its own work. */
    private static final int METADATA_AT_ONCE = 32;

    record Result(long streams, int nodes, int tokens, int defaults) {}

    @Parameters(
            paramLabel = "FILE",
            description = "Where to write it. An earlier export is replaced once this one is whole.")
    Path file;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        try (Session session = target.connect()) {
            RegistryExport head = headOf(session);
            long streams = ListingFile.EXPORT.write(file, head, entries -> list(session, entries));
            Backup.report(
                    session.client().admin(),
                    new GoodBackup(GoodBackup.Kind.REGISTRY, "", head.takenMillis()),
                    Part.WHOLE,
                    output::warn);
            Result result = new Result(
                    streams,
                    head.nodes().size(),
                    head.tokens().size(),
                    head.defaults().size());
            output.print(
                    result,
                    String.format(
                            Locale.ROOT,
                            "Exported the records of %,d streams, with %d tokens and %d defaults for retention.",
                            streams,
                            result.tokens(),
                            result.defaults()));
            return 0;
        }
    }

    private static RegistryExport headOf(Session session) {
        Admin admin = session.client().admin();
        long takenMillis = System.currentTimeMillis();
        // Only the cluster's admin is answered, so nothing below is narrowed to a token's prefix.
        var lineage = session.ask(new AdminRequest.GetLineage(), RegistryReply.Lineage.class);
        SavedSettings settings = SettingsBackup.read(admin, "", SavedSettings.NONE, new Progress(problem -> {
            throw new IllegalStateException(problem);
        }));
        ClusterStatus status = session.status();
        return new RegistryExport(
                status.cluster(),
                lineage.formerClusters(),
                takenMillis,
                status.nodes().stream()
                        .map(node -> nodeOf(session, node.info()))
                        .toList(),
                settings.defaultFactor(),
                settings.graceMillis(),
                session.ask(new AdminRequest.GetFeed(), RegistryReply.Feed.class)
                        .setting(),
                settings.defaults(),
                settings.factors(),
                Objects.requireNonNull(settings.tokens()),
                lineage.restoredPrefixes());
    }

    private static RegistryExport.Node nodeOf(Session session, NodeInfo node) {
        NodeFacts.Member member = NodeFacts.Member.of(node);
        long position = member.retired()
                ? 0
                : session.ask(new AdminRequest.GetWitnessedPosition(node.id()), RegistryReply.WitnessedPosition.class)
                        .position();
        return new RegistryExport.Node(member, position);
    }

    private static void list(Session session, Consumer<RegistryExport.Entry> entries) {
        Admin admin = session.client().admin();
        CompletableFuture<RegistryReply.Streams> next = pageAfter(admin, null);
        while (next != null) {
            RegistryReply.Streams page = await(next);
            next = page.resumeAfter() == null ? null : pageAfter(admin, page.resumeAfter());
            List<StreamName> names =
                    page.streams().stream().map(StreamEntry::stream).toList();
            var facts = admin.send(new AdminRequest.GetBackupFacts(names), RegistryReply.BackupFacts.class);
            Map<StreamName, @Nullable StreamMetadata> metadata = metadataOf(admin, names);
            List<Integer> factors = await(facts).factors();
            for (int i = 0; i < names.size(); i++) {
                entries.accept(new RegistryExport.Entry(
                        names.get(i), page.streams().get(i).record(), factors.get(i), metadata.get(names.get(i))));
            }
        }
    }

    private static CompletableFuture<RegistryReply.Streams> pageAfter(Admin admin, @Nullable StreamName after) {
        return admin.send(
                new AdminRequest.ListByPrefix("", after, AdminRequest.ListByPrefix.MAX_LIMIT, true),
                RegistryReply.Streams.class);
    }

    private static Map<StreamName, @Nullable StreamMetadata> metadataOf(Admin admin, List<StreamName> names) {
        Map<StreamName, @Nullable StreamMetadata> found = new HashMap<>();
        await(admin.send(new AdminRequest.FindMetadata(names), RegistryReply.Streams.class)).streams().stream()
                .map(StreamEntry::stream)
                .gather(Gatherers.windowFixed(METADATA_AT_ONCE))
                .forEach(streams -> {
                    var answers = streams.stream()
                            .map(stream -> admin.send(
                                    new AdminRequest.GetMetadata(stream, null), RegistryReply.Metadata.class))
                            .toList();
                    IntStream.range(0, streams.size())
                            .forEach(i -> found.put(
                                    streams.get(i), await(answers.get(i)).latest()));
                });
        return found;
    }
}
