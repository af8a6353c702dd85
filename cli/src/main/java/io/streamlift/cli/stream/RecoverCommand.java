package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.RecoveryPlan;
import io.streamlift.node.log.RecoveryPlan.Copy;
import io.streamlift.node.log.Salvage;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        header = "Bring lost streams back from their best surviving copies, accepting loss.",
        description = "Copies rank as in an election. Acknowledged events that no copy knows of are gone, and their"
                + " positions will be used again."
                + " A stream comes back at factor 1; grow it with a wave. Without --accept-data-loss this only"
                + " shows the copies. Exits 1 if any of the streams is still lost.",
        footer = {
            "%nAfter a node has set its disk aside, on that machine:",
            "  streamlift stream recover --all --from-dir /var/lib/streamlift/set-aside-1 --accept-data-loss"
        })
final class RecoverCommand implements Callable<Integer> {
    /** Recovered at once, so that they share flushes. */
    private static final int PAGE_STREAMS = 64;

    @Parameters(paramLabel = "STREAM", arity = "0..1")
    @Nullable
    String name;

    @Option(names = "--all", description = "Every lost stream.")
    boolean all;

    @Option(names = "--accept-data-loss", description = "Do it.")
    boolean accepted;

    @Option(
            names = "--from-dir",
            paramLabel = "DIR",
            description =
                    "Also look for copies in this set-aside-N, or node/ of a retired node. It is only read, and events keep their positions, ids and times. May be repeated.")
    List<Path> paths = new ArrayList<>();

    @Option(
            names = "--empty-on",
            paramLabel = "NODE",
            description = "If no copy survives: start the stream again, empty, on this node.")
    @Nullable
    String emptyOn;

    @Option(
            names = "--on-damage",
            paramLabel = "CHOICE",
            description = "If the best copy has a hole: KEEP_EVENTS keeps those before it, and uses the later positions"
                    + " again; KEEP_POSITIONS keeps no event, and goes on at the end. Default: the stream stays lost.")
    @Nullable
    OnDamage onDamage;

    @Mixin
    Target target;

    @Mixin
    Output output;

    /** {@code node} is null if the stream cannot be recovered, and then the note says why. */
    record Recovery(
            String stream,
            boolean recovered,
            @Nullable String node,
            long end,
            String note,
            List<ReplicaReport> replicas) {}

    enum OnDamage {
        KEEP_EVENTS,
        KEEP_POSITIONS
    }

    /** Where a copy is. */
    private sealed interface Holder {}

    private record OnNode(String name) implements Holder {}

    private record InDirectory(OldDirectory directory) implements Holder {}

    private final List<OldDirectory> directories = new ArrayList<>();
    private volatile boolean allServe = true;

    @Override
    public Integer call() {
        if (all == (name != null)) {
            throw new IllegalArgumentException("name one stream, or give --all");
        }
        try (Session session = target.connect()) {
            ClusterStatus status = session.status();
            for (Path path : paths) {
                directories.add(new OldDirectory(path, status.cluster(), output::warn));
            }
            boolean recovered = name == null ? recoverAll(session, status) : recoverOne(session, status, name);
            return recovered && allServe ? 0 : 1;
        } finally {
            directories.forEach(OldDirectory::close);
        }
    }

    private boolean recoverOne(Session session, ClusterStatus status, String stream) {
        StreamRecord record = session.client().blocking().describe(stream).record();
        if (record.quorum().majority(id -> ReplicaReport.infoOf(status, id).state() != NodeInfo.State.RETIRED)
                && !session.client().view().join().isLost(record)) {
            throw new IllegalStateException(stream + " is not lost: a majority of its quorum is not retired");
        }
        Recovery recovery = recover(session, status, new StreamEntry(StreamName.of(stream), record));
        output.print(
                recovery,
                Output.table(ReplicaReport.HEADINGS, recovery.replicas(), ReplicaReport::cells) + "\n\n"
                        + line(recovery));
        return recovery.recovered();
    }

    private boolean recoverAll(Session session, ClusterStatus status) {
        boolean complete = true;
        StreamName after = null;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            do {
                var page = session.ask(
                        new AdminRequest.ListStreams(StreamCondition.LOST, after, PAGE_STREAMS),
                        RegistryReply.Streams.class);
                List<CompletableFuture<Recovery>> begun = page.streams().stream()
                        .map(stream -> CompletableFuture.supplyAsync(() -> recover(session, status, stream), threads)
                                .exceptionally(
                                        failure -> failed(stream, String.valueOf(failure.getCause()), List.of())))
                        .toList();
                for (CompletableFuture<Recovery> each : begun) {
                    Recovery recovery = each.join();
                    output.print(recovery, line(recovery));
                    complete &= recovery.recovered();
                }
                after = page.resumeAfter();
            } while (after != null);
        }
        return complete;
    }

    private Recovery recover(Session session, ClusterStatus status, StreamEntry stream) {
        List<ReplicaReport> replicas =
                ReplicaReport.inspectAll(session.client(), status, stream).join();
        for (ReplicaReport replica : replicas) {
            if (replica.rank() == null && !replica.state().equals("retired")) {
                return failed(
                        stream,
                        replica.node() + " is " + replica.state()
                                + ", and may hold the best copy; start it or retire it first",
                        replicas);
            }
        }
        RecoveryPlan<Holder> plan = plan(stream, replicas);
        if (plan.reusesPositions() && onDamage == null) {
            return failed(
                    stream,
                    "it ended at " + plan.knownEnd()
                            + (plan.end() < plan.knownEnd()
                                    ? ", but its copies can be read only up to " + plan.end()
                                    : ", but its best copy is damaged, and the next best may hold other events")
                            + "; see --on-damage",
                    replicas);
        }
        boolean keepsEvents = onDamage == OnDamage.KEEP_EVENTS && plan.keepsEvents();
        return carryOut(session, status, stream, keepsEvents ? plan : plan.keepingPositions(), replicas);
    }

    private RecoveryPlan<Holder> plan(StreamEntry stream, List<ReplicaReport> replicas) {
        List<Copy<Holder>> copies = new ArrayList<>();
        for (ReplicaReport replica : replicas) {
            if (replica.rank() != null && replica.epoch() != null) {
                copies.add(Copy.live(new OnNode(replica.node()), replica.epoch(), replica.rank()));
            }
        }
        directories.stream()
                .map(directory -> directory.<Holder>copyOf(stream.stream(), new InDirectory(directory)))
                .filter(copy -> !copy.last().equals(Point.START))
                .forEach(copies::add);
        RecoveryPlan<Holder> plan = RecoveryPlan.of(stream.record(), copies);
        for (Copy<Holder> copy : plan.abandoned()) {
            output.warn("The copy of " + stream.stream() + " " + where(copy.holder())
                    + " is not used: it holds a history that an earlier recovery gave up.");
        }
        return plan;
    }

    private Recovery carryOut(
            Session session,
            ClusterStatus status,
            StreamEntry stream,
            RecoveryPlan<Holder> plan,
            List<ReplicaReport> replicas) {
        Holder holder = plan.best() == null ? null : plan.best().holder();
        String node;
        if (holder instanceof OnNode(String survivor)) {
            node = survivor;
        } else if (holder == null && emptyOn == null) {
            return failed(stream, "no copy survives; see --from-dir and --empty-on", replicas);
        } else {
            NodeInfo heir = holder == null ? upNode(status, emptyOn) : heirOf(status, stream);
            if (heir == null) {
                return failed(
                        stream,
                        holder == null
                                ? emptyOn + " is not up"
                                : "no node is up that could take the copy " + where(holder),
                        replicas);
            }
            node = heir.name();
            if (accepted) {
                restore(session, stream, plan, heir);
            }
        }
        List<String> notes = new ArrayList<>();
        if (accepted) {
            session.ask(plan.request(stream.stream(), node), RegistryReply.Records.class);
            awaitLeader(session, stream).ifPresent(reason -> {
                notes.add(reason);
                allServe = false;
            });
        }
        if (holder instanceof InDirectory(OldDirectory directory)) {
            notes.add("from " + directory.path());
        }
        if (plan.firstPosition() > 0) {
            notes.add("those before position " + plan.firstPosition() + " are gone");
        }
        if (plan.reusesPositions()) {
            notes.add(
                    plan.end() < plan.knownEnd()
                            ? "without the " + (plan.knownEnd() - plan.end()) + " from the damage on"
                            : "its best copy is damaged, so its last events may not be those that were acknowledged");
        }
        return new Recovery(stream.stream().toString(), accepted, node, plan.end(), String.join("; ", notes), replicas);
    }

    /**
     * Has the new owner elect itself, which writes the recovery to its log. Until then a stream that kept no event leaves
     * nothing on that disk for a second recovery to find. Returns the reason if the stream does not serve.
     */
    private static Optional<String> awaitLeader(Session session, StreamEntry stream) {
        try {
            BlockingClient.await(
                    session.client().retention(stream.stream().toString()).get());
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DELETED && e.code() != ErrorCode.NO_SUCH_STREAM) {
                return Optional.of("it does not serve yet, so keep its old copies: " + e.getMessage());
            }
        }
        return Optional.empty();
    }

    /** Gives the heir the events to keep. If there are none, it must still drop what an earlier attempt left there. */
    private static void restore(Session session, StreamEntry stream, RecoveryPlan<Holder> plan, NodeInfo heir) {
        Salvage.Reader send = (first, events) -> BlockingClient.await(session.client()
                .restore(heir.id(), stream.stream(), stream.record().epoch(), plan.rank(), first, events));
        if (plan.keepsEvents() && plan.best() != null && plan.best().holder() instanceof InDirectory from) {
            from.directory().read(stream.stream(), plan.best().intact(), send);
        } else {
            send.take(0, EventBlock.EMPTY);
        }
    }

    private static String where(Holder holder) {
        return switch (holder) {
            case OnNode(String node) -> "on " + node;
            case InDirectory(OldDirectory directory) -> "in " + directory.path();
        };
    }

    private static @Nullable NodeInfo upNode(ClusterStatus status, @Nullable String name) {
        return status.nodes().stream()
                .map(ClusterStatus.NodeStatus::info)
                .filter(node -> node.state() == NodeInfo.State.UP && node.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** The machine that had the stream if possible, under its new id, since clients look there. */
    private static @Nullable NodeInfo heirOf(ClusterStatus status, StreamEntry stream) {
        List<NodeInfo> able = status.nodes().stream()
                .filter(node -> !node.draining())
                .map(ClusterStatus.NodeStatus::info)
                .filter(node ->
                        node.state() == NodeInfo.State.UP && !stream.record().lists(node.id()))
                .toList();
        List<String> former = ReplicaReport.names(status, stream.record().quorum());
        return able.isEmpty()
                ? null
                : able.stream()
                        .filter(node -> former.contains(node.name()))
                        .findFirst()
                        .orElse(able.get(stream.stream().slot() % able.size()));
    }

    private static Recovery failed(StreamEntry stream, String reason, List<ReplicaReport> replicas) {
        return new Recovery(stream.stream().toString(), false, null, 0, reason, replicas);
    }

    private static String line(Recovery recovery) {
        if (recovery.node() == null) {
            return recovery.stream() + " stays lost: " + recovery.note();
        }
        return recovery.stream()
                + (recovery.recovered() ? " is recovered" : " would, with --accept-data-loss, be recovered") + " on "
                + recovery.node() + " with " + recovery.end() + " events"
                + (recovery.note().isEmpty() ? "" : " (" + recovery.note() + ")");
    }
}
