package io.streamlift.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.streamlift.cli.rebuild.InventoryCommand;
import io.streamlift.cli.serve.RunNodeCommand;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.RegistrySession;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.cli.wave.Cap;
import io.streamlift.cli.wave.Watch;
import io.streamlift.client.Admin;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClusterReport;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.ClusterVersions;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.VouchAdvice;
import io.streamlift.protocol.registry.WaveStatus;
import java.io.Console;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        header = "Run a storage node, or look after the cluster's.",
        subcommands = {RunNodeCommand.class, MaintenanceCommand.class, InventoryCommand.class})
public final class NodeCommand {
    /** How long a drain's watch goes on while the node frees no copy. */
    private static final Duration FREEING_PATIENCE = Duration.ofMillis(3 * Limits.LEFT_COPY_MILLIS);

    private static final Duration FREEING_POLL = Duration.ofSeconds(2);

    record Listing(
            boolean healthy,
            int clusterVersion,
            List<Entry> nodes,
            List<Long> streamsByFactor,
            long syncing,
            long degraded,
            long waiting,
            long unknown,
            long unreachable,
            long lost,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String vouchAdvice) {}

    record Verdict(boolean safe, long unreplicated, long atRisk, String reason) {}

    record Entry(
            int id,
            String name,
            String zone,
            String state,
            boolean draining,
            long maintenanceSecondsLeft,
            boolean demoted,
            boolean proven,
            String readiness,
            String address,
            String http,
            long replicas,
            long leads,
            long toDrop,
            int savedCopies,
            long usedBytes,
            long freeBytes) {
        static Entry of(
                ClusterStatus.NodeStatus node, List<Integer> savedCopies, RegistryReply.Maintenance maintenance) {
            NodeInfo info = node.info();
            return new Entry(
                    info.id(),
                    info.name(),
                    info.zone(),
                    Output.word(info.state()),
                    node.draining(),
                    maintenance.secondsLeft(info.id()),
                    maintenance.demoted().contains(info.id()),
                    node.proven(),
                    Output.word(node.readiness()),
                    info.address(),
                    info.http(),
                    node.replicas(),
                    node.leads(),
                    node.toDrop(),
                    info.id() <= savedCopies.size() ? savedCopies.get(info.id() - 1) : 0,
                    node.usedBytes(),
                    node.freeBytes());
        }

        List<?> cells() {
            String notes = (draining ? ", draining" : "")
                    + (maintenanceSecondsLeft > 0
                            ? ", in maintenance for " + Output.duration(maintenanceSecondsLeft)
                            : "")
                    + (demoted ? ", demoted" : "")
                    + (state.equals("up") && !readiness.equals("ready") ? ", " + readiness : "");
            return List.of(
                    id,
                    name,
                    zone,
                    state + notes,
                    address,
                    replicas,
                    leads,
                    Output.bytes(usedBytes),
                    Output.bytes(freeBytes));
        }
    }

    @Command(
            header = "List the nodes, and count the streams.",
            description =
                    "A node that is up may not be ready to stand in for a peer: it is unproven (after a restart),"
                            + " unreachable for some peer, full, catching up, backlogged, or on a wrong clock."
                            + " The cluster is healthy if every process is up and"
                            + " ready, and no stream is degraded, waiting, unreachable or lost. Retired nodes are shown while any stream lists them.")
    void list(@Mixin Target target, @Mixin Output output) {
        ClusterReport report;
        ClusterVersions versions;
        List<Integer> savedCopies;
        RegistryReply.Maintenance maintenance;
        try (Session session = target.connect()) {
            report = BlockingClient.await(session.client().admin().report());
            versions = BlockingClient.await(session.client().admin().versions());
            maintenance = BlockingClient.await(session.client().admin().maintenance());
            savedCopies = session.ask(new AdminRequest.CountSavedCopies(), RegistryReply.SavedCopies.class)
                    .files();
        }
        ClusterStatus status = report.status();
        List<Entry> nodes = status.nodes().stream()
                .filter(node -> node.info().state() != NodeInfo.State.RETIRED || node.replicas() > 0)
                .map(node -> Entry.of(node, savedCopies, maintenance))
                .toList();
        if (!status.isHealthy()) {
            target.ask(new AdminRequest.ListCertificates(), RegistryReply.Certificates.class)
                    .expired()
                    .forEach(expired -> output.warn(
                            "The certificate of " + expired.name() + " has expired; see 'certs add --renew'."));
        }
        String advice = VouchAdvice.of(status);
        List<Long> byFactor = status.streamsByFactor();
        String factors = IntStream.range(0, byFactor.size())
                .filter(index -> byFactor.get(index) > 0)
                .mapToObj(index -> String.format(Locale.ROOT, ", %,d at factor %d", byFactor.get(index), index + 1))
                .collect(Collectors.joining());
        output.print(
                new Listing(
                        status.isHealthy(),
                        versions.cluster(),
                        nodes,
                        byFactor,
                        status.syncing(),
                        status.degraded(),
                        status.waiting(),
                        status.unknown(),
                        report.unreachable(),
                        status.lost(),
                        advice),
                String.format(
                        Locale.ROOT,
                        "%s%n%nThe cluster is %s.%n%s%n%,d streams%s; %,d moving, %,d degraded, %,d waiting, %,d lost%s%s",
                        Output.table("ID,NAME,ZONE,STATE,ADDRESS,REPLICAS,LEADS,USED,FREE", nodes, Entry::cells),
                        status.isHealthy() ? "healthy" : "not healthy",
                        VersionsCommand.summary(versions),
                        status.streams(),
                        factors,
                        status.syncing(),
                        status.degraded(),
                        report.waiting(),
                        status.lost(),
                        report.unreachable() == 0
                                ? ""
                                : String.format(
                                        Locale.ROOT, "; %,d unreachable, whose nodes are silent", report.unreachable()),
                        describeSavedCopies(nodes) + (advice == null ? "" : "\n\n" + advice)));
    }

    private static String describeSavedCopies(List<Entry> nodes) {
        String counts = nodes.stream()
                .filter(node -> node.savedCopies > 0)
                .map(node -> String.format(Locale.ROOT, "%,d on %s", node.savedCopies, node.name))
                .collect(Collectors.joining(", "));
        return counts.isEmpty()
                ? ""
                : "\n\nSaved copies: " + counts + ". After a vouch, streams went on without these events, which were"
                        + " acknowledged if the vouch was false. They are in saved-copies/ in each node's data directory;"
                        + " see \"After a power cut\" in docs/operations/failures.md.";
    }

    @Command(
            header = "Move everything off a node.",
            description =
                    "Starts a wave that keeps each stream's factor. When it is done, and streams at factor 1 have been read"
                            + " back on their new nodes, stop the node and retire it. --watch waits for both.")
    int drain(
            @Parameters(paramLabel = "NODE") String node,
            @Mixin Cap cap,
            @Mixin Watch watch,
            @Mixin Target target,
            @Mixin Output output)
            throws InterruptedException {
        int exitCode =
                watch.show(target, new AdminRequest.Drain(UUID.randomUUID(), node, cap.bytesPerSecond()), output);
        if (exitCode != 0 || !watch.isEnabled()) {
            return exitCode;
        }
        try (Session session = target.connect()) {
            return awaitLeftCopies(session, node, output) ? 0 : 1;
        }
    }

    @Command(
            header = "Take a drain back, and give the node its share again.",
            description =
                    "It works whether or not the drain has ended, and starts a rebalance unless another wave is in its way. To take a drain back without"
                            + " one, use 'wave cancel'.")
    int undrain(
            @Parameters(paramLabel = "NODE") String node,
            @Mixin Cap cap,
            @Mixin Watch watch,
            @Mixin Target target,
            @Mixin Output output)
            throws InterruptedException {
        AdminRequest rebalance = new AdminRequest.Rebalance(UUID.randomUUID(), cap.bytesPerSecond());
        try (Session session = target.connect()) {
            output.warn(session.ask(new AdminRequest.Undrain(node), RegistryReply.Done.class)
                    .message());
            WaveStatus wave;
            try {
                wave = session.wave(rebalance);
            } catch (StreamliftException e) {
                if (e.code() == ErrorCode.UNKNOWN) {
                    throw e;
                }
                output.warn("No rebalance was started: " + e.getMessage() + ". Run 'streamlift rebalance' later.");
                return 0;
            }
            return watch.show(session, wave, output);
        }
    }

    /** A node that is stopped before it has freed its copies of streams at factor 1, or saved those from before a vouch, can be retired only by force. */
    private static boolean awaitLeftCopies(Session session, String name, Output output) throws InterruptedException {
        long fewest = Long.MAX_VALUE;
        long dueNanos = 0;
        while (true) {
            ClusterStatus status = session.status();
            long copies = status.nodes().stream()
                    .filter(node -> node.info().name().equals(name))
                    .mapToLong(ClusterStatus.NodeStatus::toDrop)
                    .sum();
            String need = copies == 0 ? null : whyDiskIsNeeded(session, status, name);
            if (need == null) {
                return true;
            }
            if (fewest == Long.MAX_VALUE) {
                output.warn("Waiting until " + name + " has freed the copies that have left it.");
            }
            if (copies < fewest) {
                fewest = copies;
                dueNanos = System.nanoTime() + FREEING_PATIENCE.toNanos();
            } else if (System.nanoTime() - dueNanos >= 0) {
                output.warn("The drain is done, but the disk of " + name + " is still needed. " + need);
                return false;
            }
            Thread.sleep(FREEING_POLL);
        }
    }

    private static @Nullable String whyDiskIsNeeded(Session session, ClusterStatus status, String name) {
        Admin admin = session.client().admin();

        List<Long> byNode = session.ask(new AdminRequest.CountSavedCopies(), RegistryReply.SavedCopies.class)
                .unsaved();
        long unsaved = status.nodes().stream()
                .filter(node -> node.info().name().equals(name))
                .mapToLong(node -> byNode.get(node.info().id() - 1))
                .sum();
        if (unsaved > 0) {
            return "It has yet to save and free " + unsaved
                    + " copies from before a vouch. See that it runs, and can write to saved-copies/ in its data directory.";
        }
        if (status.streamsByFactor().stream().limit(1).allMatch(streams -> streams == 0)) {
            return null;
        }
        RegistryReply.RestartSafety safety = BlockingClient.await(admin.checkRestart(name));
        return safety.unreplicated() == 0 ? null : safety.reason();
    }

    @Command(
            header = "Declare a node gone for good.",
            description = "Nobody waits for it any more, and its streams are repaired from their other replicas. This"
                    + " cannot be undone. No file is deleted. If the node can still run, drain it first.")
    void retire(
            @Parameters(paramLabel = "NODE") String node,
            // Retires a node that is still needed, so that repair can replace it. Off, because streams whose only copy
            // it has are then lost until they are recovered. Turn it on once its disk is gone for good. The gain was
            // not measured. See journal/bugs/retiring-a-disk-that-is-needed.md.
            @Option(
                            names = "--force",
                            description = "Even if it is up and holds streams, or its disk may have the only copy of an"
                                    + " event. Such streams then do not serve until recovered. It first"
                                    + " says how many there are, and on a terminal asks whether to go on.")
                    boolean force,
            // Keeps streams serving that --force alone would stop. Off, because acknowledged events may then be gone
            // with no error. Turn it on when serving matters more than the last events. The gain was not measured. See
            // journal/bugs/retiring-a-disk-that-is-needed.md.
            @Option(
                            names = "--accept-data-loss",
                            description = "With --force, if its disk is gone: streams that wait for it to vouch for a"
                                    + " crashed peer go on with what their other nodes hold, and need no recovery.")
                    boolean acceptDataLoss,
            // Works while no node can start. Off, because it needs a node's certificate and a way to the registry's
            // ports. Turn it on when every node is down or is refused its start. The gain was not measured. See
            // journal/bugs/no-node-starts-and-none-can-be-retired.md.
            @Option(
                            names = "--registry",
                            split = ",",
                            paramLabel = "HOST:PORT",
                            description = "If no node serves: ask these members of the registry instead. On a secured"
                                    + " cluster, give --tls the directory of a node.")
                    @Nullable
                    List<String> members,
            @Mixin Target target,
            @Mixin Output output) {
        LongFunction<AdminRequest.Retire> givingUp =
                streams -> new AdminRequest.Retire(node, force, acceptDataLoss, streams);
        if (members == null) {
            try (Session session = target.connect()) {
                askToRetire(streams -> session.ask(givingUp.apply(streams), RegistryReply.class), output);
            }
        } else {
            try (RegistrySession session = target.connectToRegistry(members)) {
                askToRetire(streams -> session.change(givingUp.apply(streams)), output);
            }
        }
    }

    @Command(
            name = "confirm-stopped",
            header = "Give your word that retired nodes no longer run.",
            description =
                    "If most nodes were retired while they were out of reach, they could still be running and accept"
                            + " revoked tokens, or serve lost streams. So 'token revoke' and 'stream recover' name them, and do not"
                            + " succeed. Make sure that their"
                            + " processes have ended, and then run this.")
    void confirmStopped(
            @Parameters(paramLabel = "ID", arity = "1..*", description = "The ids that those commands name.")
                    List<Integer> ids,
            @Mixin Target target,
            @Mixin Output output) {
        try (Session session = target.connect()) {
            RegistryReply.Done done = new RegistryReply.Done(ids.stream()
                    .map(id -> session.ask(new AdminRequest.ConfirmStopped(id), RegistryReply.Done.class)
                            .message())
                    .collect(Collectors.joining("\n")));
            output.print(done, done.message());
        }
    }

    private static void askToRetire(LongFunction<RegistryReply> askGivingUp, Output output) {
        RegistryReply reply = askGivingUp.apply(0);
        if (reply instanceof RegistryReply.AtStake(long streams, String description)) {
            output.warn("This gives up " + streams + " streams: " + description + ".");
            requireConsent();
            reply = askGivingUp.apply(streams);
        }
        if (reply instanceof RegistryReply.AtStake(long streams, String description)) {
            throw new IllegalStateException("nothing has changed, since the number has grown to " + streams + ": "
                    + description + ". If the node is still taking new streams, stop it first");
        }
        RegistryReply.Done done = (RegistryReply.Done) reply;
        output.print(done, done.message());
    }

    /** A script has given its consent with {@code --force}. */
    @SuppressWarnings("SystemConsoleNull") // It does again since JDK 25.
    private static void requireConsent() {
        Console terminal = System.console();
        if (terminal != null && terminal.isTerminal() && !"yes".equals(terminal.readLine("Type yes to go on: "))) {
            throw new IllegalStateException("nothing has changed");
        }
    }

    @Command(
            name = "safe-to-restart",
            header = "Say whether every stream would go on without a node. Exits 1 if not.",
            description = "It is safe if the other members of each of its streams are up, proven, caught up and free of"
                    + " a backlog, and have reached each other since this command began. Without --allow-unreplicated, it must also neither"
                    + " have streams at factor 1 or 2, nor be about to get any.")
    int safeToRestart(
            @Parameters(paramLabel = "NODE") String node,
            // Lets the check pass while the node has streams at factor 1 or 2. Off, because those stop with the node.
            // Turn it on for a restart before the upgrade is done, if that pause is acceptable. The gain was not
            // measured. See journal/statuses.md.
            @Option(
                            names = "--allow-unreplicated",
                            description = "Accept that its streams at factor 1 or 2 wait for as long as it is down.")
                    boolean allowUnreplicated,
            @Mixin Target target,
            @Mixin Output output) {
        try (Session session = target.connect()) {
            RegistryReply.RestartSafety safety =
                    BlockingClient.await(session.client().admin().checkRestart(node));
            boolean safe = safety.isSafe(allowUnreplicated);
            String hint = !safe && safety.isSafe(true) ? " To accept that, add --allow-unreplicated." : "";
            output.print(
                    new Verdict(safe, safety.unreplicated(), safety.atRisk(), safety.reason()),
                    (safe ? "Safe. " : "Not safe. ") + safety.reason() + hint);
            return safe ? 0 : 1;
        }
    }
}
