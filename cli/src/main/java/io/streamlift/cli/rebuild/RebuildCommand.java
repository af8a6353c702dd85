package io.streamlift.cli.rebuild;

import io.streamlift.cli.session.Exit;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.RegistrySession;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.rebuild.Inventory;
import io.streamlift.protocol.rebuild.RegistryExport;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.rebuild.Listing;
import io.streamlift.registry.rebuild.RebuildPlan;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rebuild",
        header = "Fill a new registry from the inventories of a lost one's stopped nodes.",
        description = {
            "Stop every node, and run 'node inventory' on each. Start new members with --create on empty directories, run this,"
                    + " and then start the nodes. No event is copied. After an interruption, run it again with the same files.",
            "%nIf it exits with 0, every acknowledged event and deletion is there. It exits with 1, and changes nothing, if a node's"
                    + " directory is missing, old or damaged. It exits with 5 if it has finished under --accept-data-loss."
        },
        footer = {
            "%nExample:",
            "  streamlift registry rebuild /tmp/*.inventory --export /backups/registry.export \\",
            "    --registry 10.0.0.1:7300,10.0.0.2:7300,10.0.0.3:7300 --tls certs/n1"
        })
public final class RebuildCommand implements Callable<Integer> {
    private static final long PROGRESS_NANOS = Duration.ofSeconds(5).toNanos();

    record Result(boolean rebuilt, boolean whole, long streams, long lost, List<String> nodes, List<String> notes) {}

    @Parameters(arity = "1..*", paramLabel = "INVENTORY", description = "One for each node.")
    List<Path> files;

    @Option(
            names = "--export",
            paramLabel = "FILE",
            description = "The latest from 'registry export', for tokens, settings, defaults and gRPC metadata.")
    @Nullable
    Path exportFile;

    @Option(
            names = "--registry",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The new members. On a secured cluster, give --tls the directory of a node.")
    @Nullable
    List<String> registry;

    @Option(
            names = "--without",
            split = ",",
            paramLabel = "ID",
            description =
                    "Retire the node with this id, whose directory is gone, old or damaged. Give its inventory too, if it has one.")
    Set<Integer> without = new TreeSet<>();

    // Lets a rebuild go on though events may be missing. Off, because the nodes that it leaves out can never return.
    // Turn it on once you know that their directories are gone. The gain was not measured. See
    // journal/rebuilding-the-registry.md.
    @Option(names = "--accept-data-loss", description = "Go on though streams are lost, or a node is left out.")
    boolean acceptsLoss;

    // Checks the files before any member runs. Off, because it rebuilds nothing. Turn it on to see what is missing. The
    // gain was not measured. See journal/rebuilding-the-registry.md.
    @Option(
            names = "--dry-run",
            description = "Only check the files, and say what would come of them. It needs no registry.")
    boolean dryRun;

    @Mixin
    Target target;

    @Mixin
    Output output;

    private long reportedNanos = System.nanoTime();

    @Override
    public Integer call() {
        if (!dryRun && registry == null && !target.isLocal()) {
            throw new IllegalArgumentException("list the new registry's members in --registry");
        }
        var inventories =
                files.stream().distinct().map(ListingFile.INVENTORY::read).toList();
        var export = exportFile == null ? null : ListingFile.EXPORT.read(exportFile);
        RebuildPlan plan = new RebuildPlan(inventories, export, without);
        requireGo(plan);
        if (!dryRun) {
            try (RegistrySession session = registry == null
                    ? Objects.requireNonNull(target.connectToLocalRegistry())
                    : target.connectToRegistry(registry)) {
                plan.run(new StepSender(session, idOf(inventories, export), done -> report(done, plan.streams())));
            }
        }
        print(plan, export == null ? null : export.head());
        return plan.isWhole() ? 0 : Exit.INCOMPLETE;
    }

    private void requireGo(RebuildPlan plan) {
        if (!plan.obstacles().isEmpty()) {
            plan.obstacles().values().forEach(output::warn);
            String ids = Stream.concat(without.stream(), plan.obstacles().keySet().stream())
                    .distinct()
                    .sorted()
                    .map(String::valueOf)
                    .collect(Collectors.joining(","));
            throw new IllegalStateException(
                    "nothing has been changed. Give an inventory of each node's latest directory. If those"
                            + " are gone for good, add --without " + ids);
        }
        if (!plan.isWhole() && !acceptsLoss && !dryRun) {
            losses(plan).forEach(output::warn);
            throw new IllegalStateException("nothing has been changed. To go on all the same, add --accept-data-loss");
        }
    }

    /** The same files and options make the same steps, so a second run may go on with what the first began. */
    private UUID idOf(
            List<Listing<Inventory, Inventory.Entry>> inventories,
            @Nullable Listing<RegistryExport, RegistryExport.Entry> export) {
        WireWriter out = new WireWriter();
        inventories.stream()
                .map(Listing::head)
                .sorted(Comparator.comparingInt(Inventory::node))
                .forEach(head -> head.write(out));
        if (export != null) {
            export.head().write(out);
        }
        without.stream().sorted().forEach(out::varint);
        return UUID.nameUUIDFromBytes(out.toByteArray());
    }

    private void report(long done, long streams) {
        if (System.nanoTime() - reportedNanos >= PROGRESS_NANOS) {
            reportedNanos = System.nanoTime();
            output.warn(String.format(Locale.ROOT, "So far: %,d of %,d streams.", done, streams));
        }
    }

    private void print(RebuildPlan plan, @Nullable RegistryExport export) {
        List<String> nodes = plan.nodes().stream()
                .filter(node -> node.state() != NodeInfo.State.RETIRED)
                .map(NodeInfo::name)
                .toList();
        List<String> notes = new ArrayList<>(losses(plan));
        notes.addAll(export == null ? withoutExport() : fromExport(export, plan.tokens()));
        if (plan.feed().isOn()) {
            notes.add(
                    "The feed is on. Its groups go on from their checkpoints, and are told of this rebuild as of a vouch.");
        }
        if (plan.awaitingReset() > 0) {
            notes.add(plan.awaitingReset()
                    + " streams await a reset of their subscribers. If you had confirmed that already, run"
                    + " `streamlift stream confirm-reset --all` again before the applications start.");
        }
        notes.add(
                "It trusts that each directory is its node's latest. An old copy shows only if another node or the export knows better.");
        notes.add("Waves, drains and rollouts of defaults must be started again.");
        String summary = String.format(
                Locale.ROOT,
                "%s %,d streams on %d nodes. %s%s",
                dryRun ? "A rebuild would have" : "The registry is rebuilt, with",
                plan.streams(),
                nodes.size(),
                plan.isWhole()
                        ? "Every acknowledged event and deletion is there."
                        : "Acknowledged events and deletions may be missing.",
                dryRun ? "" : " Start the nodes, and then the applications.");
        output.print(
                new Result(!dryRun, plan.isWhole(), plan.streams(), plan.lost(), nodes, notes),
                String.join("\n", notes) + "\n" + summary);
    }

    private static List<String> losses(RebuildPlan plan) {
        List<String> sentences = new ArrayList<>();
        if (!plan.givenUp().isEmpty()) {
            sentences.add("The rebuild does without " + String.join(", ", plan.givenUp())
                    + ". A stream that no other node and no"
                    + " export knows of is gone, and begins again at position 0 when it is next used. So a tail that resumes on a"
                    + " new stream is told \"lost\" until `streamlift stream confirm-reset --all`.");
        }
        if (plan.lost() > 0) {
            sentences.add(plan.lost() + " streams are lost, and wait for `streamlift stream recover`: "
                    + plan.firstLost().stream().map(StreamName::toString).collect(Collectors.joining(", "))
                    + (plan.lost() > plan.firstLost().size() ? ", and more" : ""));
        }
        return sentences;
    }

    private static List<String> withoutExport() {
        return List.of(
                "With no --export there are no tokens, defaults for retention or gRPC metadata, and new streams start at factor 1."
                        + " Before the applications start, run `streamlift backup restore --settings-only`, or set them again.");
    }

    private static List<String> fromExport(RegistryExport export, List<TokenInfo> tokens) {
        List<String> sentences = new ArrayList<>();
        sentences.add("The settings, the defaults for retention and gRPC metadata are those of "
                + Instant.ofEpochMilli(export.takenMillis()) + ". New streams start at factor " + export.defaultFactor()
                + (export.factors().isEmpty()
                        ? "."
                        : ", apart from those under the prefixes that `streamlift settings` lists."));
        tokens.stream()
                .filter(token -> !token.revoked() && !token.hasExpiredAt(System.currentTimeMillis()))
                .forEach(token -> sentences.add("Token " + token.id() + " (" + token.name()
                        + ") works, since no node has saved a revocation of it."));
        export.restoredPrefixes()
                .forEach(prefix -> sentences.add("The restore under '" + prefix
                        + "' awaits `streamlift stream confirm-reset --all`, even if you have run that since."));
        return sentences;
    }
}
