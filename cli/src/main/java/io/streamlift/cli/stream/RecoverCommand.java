package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftException;
import io.streamlift.node.recovery.LiveCopy;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
                + " It also takes streams that wait for the disk of a node that was retired by force."
                + " A stream comes back at factor 1; grow it with a wave. Without --accept-data-loss this only"
                + " shows the copies. Exits 1 if any of the streams is still lost.",
        footer = {
            "%nAfter a node has set its disk aside, on that machine:",
            "  streamlift stream recover --all --from-dir /var/lib/streamlift/set-aside-1 --accept-data-loss"
        })
final class RecoverCommand implements Callable<Integer> {
    /** Recovered at once, so that they share flushes. */
    private static final int PAGE_STREAMS = 64;

    /** A node hears of a retirement with its next heartbeat. This is how long a run waits for that, in all. */
    private static final Duration NEWS_PATIENCE = Duration.ofSeconds(10);

    private static final Duration NEWS_PAUSE = Duration.ofMillis(100);

    private static final String BROKE_OFF = "this run broke off: ";

    @Parameters(paramLabel = "STREAM", arity = "0..1")
    @Nullable
    String name;

    // Saves naming each stream. Off, because a recovery cannot be undone. Turn it on when a lost disk has taken many.
    // The gain was not measured. See journal/salvage.md.
    @Option(names = "--all", description = "Every stream that is lost, or waits for a retired node's disk.")
    boolean all;

    // Carries the recovery out. Off, because it cannot be undone and may give up acknowledged events, so the default
    // only shows the plan. Turn it on once you have read that, and the lost disks will not return. The gain was not
    // measured. See journal/salvage.md.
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
            description =
                    "If no copy survives: start the stream again, empty, on this node. If a move had copied part of it, go on with that.")
    @Nullable
    String emptyOn;

    @Option(
            names = "--on-damage",
            paramLabel = "CHOICE",
            description = "If damage hides events that no other copy has: KEEP_EVENTS keeps those before the hole, and"
                    + " uses the later positions again; KEEP_POSITIONS keeps those after it, and goes on at the end;"
                    + " KEEP_LATEST does the same even if that end is not known. Default: the stream stays lost.")
    @Nullable
    OnDamage onDamage;

    // It has no default, since either choice can be wrong and nothing that survives says which. Give SHOW if the copy
    // is known to be whole, and HIDE if no hidden event may be seen again. See journal/bugs/count-after-a-recovery.md.
    @Option(
            names = "--on-count",
            paramLabel = "CHOICE",
            description = "If the stream keeps only its last so many events, those that are lost may have hidden those"
                    + " that survive: SHOW shows these again; HIDE deletes them. Default: the stream stays lost.")
    @Nullable
    OnCount onCount;

    @Mixin
    Target target;

    @Mixin
    Output output;

    /** {@code node} is null if the stream stays lost, and then the note says why. It is recovered only once it serves. */
    record Recovery(
            String stream,
            boolean recovered,
            @Nullable String node,
            long end,
            long events,
            String note,
            List<ReplicaReport> replicas) {}

    enum OnDamage {
        KEEP_EVENTS,
        KEEP_POSITIONS,
        KEEP_LATEST
    }

    enum OnCount {
        SHOW,
        HIDE
    }

    /** Where a copy is. */
    private sealed interface Holder {}

    private record OnNode(String name) implements Holder {}

    private record InDirectory(OldDirectory directory) implements Holder {}

    private final List<OldDirectory> directories = new ArrayList<>();
    private final Set<Integer> warnedOf = ConcurrentHashMap.newKeySet();
    private long newsDueNanos;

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
            newsDueNanos = System.nanoTime() + NEWS_PATIENCE.toNanos();
            boolean recovered = name == null ? recoverAll(session, status) : recoverOne(session, status, name);
            return recovered ? 0 : 1;
        } finally {
            directories.forEach(OldDirectory::close);
        }
    }

    private boolean recoverOne(Session session, ClusterStatus status, String stream) {
        StreamRecord record = session.client().blocking().describe(stream).record();
        if (!status.needsRecovery(record.quorum())) {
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
        boolean lost = recoverAll(session, status, StreamCondition.LOST, _ -> true);
        boolean waiting = status.nodes().stream()
                        .allMatch(node -> node.unvouched().isEmpty())
                || recoverAll(
                        session, status, StreamCondition.WAITING, record -> status.needsRecovery(record.quorum()));
        return lost && waiting;
    }

    private boolean recoverAll(
            Session session, ClusterStatus status, StreamCondition condition, Predicate<StreamRecord> wanted) {
        boolean complete = true;
        StreamName after = null;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            do {
                var page = session.ask(
                        new AdminRequest.ListStreams(condition, after, PAGE_STREAMS), RegistryReply.Streams.class);
                List<CompletableFuture<Recovery>> begun = page.streams().stream()
                        .filter(stream -> wanted.test(stream.record()))
                        .map(stream -> CompletableFuture.supplyAsync(() -> recover(session, status, stream), threads)
                                .exceptionally(failure -> brokeOff(stream, failure)))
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
        if (!status.needsRecovery(stream.record().quorum())) {
            return failed(stream, "it was not lost when this run began; run the command again", replicas);
        }
        int unaware = firstThatMayStillServe(session, status, stream);
        if (unaware != NodeList.NOBODY) {
            return failed(
                    stream,
                    ReplicaReport.infoOf(status, unaware).name()
                            + " has not heard of the loss from the registry, and may still"
                            + " take events; let it reach the registry, or retire it",
                    replicas);
        }
        NodeList survivors = stream.record()
                .nodes()
                .filter(id -> ReplicaReport.infoOf(status, id).state() != NodeInfo.State.RETIRED)
                .union(formerHolders(session, status, stream));
        RecoveryPlan<Holder> plan = plan(session, status, stream, survivors);
        if (emptyOn == null && plan.restsOnUnfinishedCopies(holder -> mayBeSyncNode(holder, status, stream))) {
            return failed(
                    stream,
                    "no copy survives but one that may not have caught up, with " + keptBy(plan)
                            + "; see --from-dir, or accept that with --empty-on",
                    replicas);
        }
        if (plan.isDamaged() && onDamage == null) {
            return failed(stream, damageOf(plan) + "; see --on-damage", replicas);
        }
        if (plan.isEndHidden() && onDamage == OnDamage.KEEP_POSITIONS) {
            return failed(stream, damageOf(plan) + "; only --on-damage keep_events or keep_latest can go on", replicas);
        }
        boolean keepsEvents = onDamage == OnDamage.KEEP_EVENTS && plan.keepsEvents();
        RecoveryPlan<Holder> chosen = keepsEvents ? plan : plan.keepingPositions();
        if (chosen.mayShowHidden() && onCount == null) {
            return failed(
                    stream,
                    "it keeps its last " + stream.record().retention().maxCount() + " events, so any that were lost had"
                            + " hidden some or all of " + keptBy(chosen) + "; see --on-count",
                    replicas);
        }
        boolean hides = chosen.mayShowHidden() && onCount == OnCount.HIDE;
        return carryOut(session, status, stream, hides ? chosen.hidingAll() : chosen, survivors, replicas);
    }

    /** A member may acknowledge events until it hears of the loss, so no copy is read before all have. */
    private int firstThatMayStillServe(Session session, ClusterStatus status, StreamEntry stream) {
        NodeList quorum = stream.record().quorum();
        long lossViewVersion = status.nodes().stream()
                .filter(node -> quorum.contains(node.info().id()))
                .mapToLong(ClusterStatus.NodeStatus::lossViewVersion)
                .max()
                .orElse(0);
        return quorum.first(id -> ReplicaReport.infoOf(status, id).state() != NodeInfo.State.RETIRED
                && !awaitView(session, stream, id, lossViewVersion));
    }

    private boolean awaitView(Session session, StreamEntry stream, int node, long version) {
        while (BlockingClient.await(session.client().readCopy(node, stream.stream(), Long.MAX_VALUE))
                        .viewVersion()
                < version) {
            if (System.nanoTime() - newsDueNanos >= 0) {
                return false;
            }
            LockSupport.parkNanos(NEWS_PAUSE.toNanos());
        }
        return true;
    }

    /** The nodes that the stream has left, and that still have their copies. They come last, since theirs are older. */
    private NodeList formerHolders(Session session, ClusterStatus status, StreamEntry stream) {
        NodeList holders = NodeList.EMPTY;
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            NodeInfo info = node.info();
            if (node.toDrop() == 0 || stream.record().lists(info.id())) {
                continue;
            }
            if (info.state() == NodeInfo.State.UP) {
                Response.CopyPart part =
                        BlockingClient.await(session.client().readCopy(info.id(), stream.stream(), Long.MAX_VALUE));
                holders = LiveCopy.isLeftOver(part, stream.record()) ? holders.union(NodeList.of(info.id())) : holders;
            } else if (warnedOf.add(info.id())) {
                output.warn(
                        info.name() + " is down, and still has " + node.toDrop()
                                + " copies of streams that have left it. Start it, or give its directory with --from-dir, if it may have one that is lost.");
            }
        }
        return holders;
    }

    /** Reads all that those nodes and the directories hold of the stream. */
    private RecoveryPlan<Holder> plan(Session session, ClusterStatus status, StreamEntry stream, NodeList survivors) {
        List<Copy<Holder>> copies = new ArrayList<>();
        survivors.stream()
                .forEach(id -> copies.add(LiveCopy.examine(
                        new OnNode(ReplicaReport.infoOf(status, id).name()),
                        id,
                        from -> BlockingClient.await(session.client().readCopy(id, stream.stream(), from)))));
        for (OldDirectory directory : directories) {
            copies.addAll(directory.copiesOf(stream.stream(), new InDirectory(directory)));
        }
        RecoveryPlan<Holder> plan = RecoveryPlan.of(stream.record(), copies);
        for (Copy<Holder> copy : copies) {
            String about = "The copy of " + stream.stream() + " " + where(copy.holder());
            if (plan.abandoned().contains(copy)) {
                output.warn(about + " is not used: it holds a history that an earlier recovery gave up.");
            } else if (copy.hidden() == RecoveryPlan.Hidden.STATE
                    || !copy.intact().equals(copy.last())) {
                output.warn(about + " is damaged.");
            }
        }
        return plan;
    }

    private static boolean mayBeSyncNode(Holder holder, ClusterStatus status, StreamEntry stream) {
        if (holder instanceof InDirectory(OldDirectory old) && old.mayBeOfSyncNode(stream.stream(), status.nodes())) {
            return true;
        }
        StreamRecord record = stream.record();
        return status.nodes().stream()
                .filter(node -> record.next().contains(node.info().id())
                        && !record.quorum().contains(node.info().id()))
                .anyMatch(node -> switch (holder) {
                    case OnNode(String name) -> node.info().name().equals(name);
                    case InDirectory(OldDirectory directory) -> directory.isOf(node);
                });
    }

    private static String damageOf(RecoveryPlan<Holder> plan) {
        List<String> facts = new ArrayList<>();
        if (plan.isEndHidden()) {
            facts.add("damage hides whether it went on beyond position " + plan.knownEnd());
        }
        if (plan.skipsDamage() || plan.reusesPositions()) {
            facts.add("it had reached " + plan.knownEnd() + ", but damage leaves " + keptBy(plan)
                    + " with keep_events, and " + keptBy(plan.keepingPositions()) + " with keep_positions");
        }
        return String.join("; ", facts);
    }

    private static String keptBy(RecoveryPlan<Holder> plan) {
        return plan.keepsEvents() ? "events " + plan.firstPosition() + " to " + (plan.end() - 1) : "no event";
    }

    private Recovery carryOut(
            Session session,
            ClusterStatus status,
            StreamEntry stream,
            RecoveryPlan<Holder> plan,
            NodeList survivors,
            List<ReplicaReport> replicas) {
        Copy<Holder> best = plan.best();
        Copy<Holder> survivor = plan.survivor();
        AdminRequest.Recover request;
        if (best == null && emptyOn == null) {
            return failed(stream, "no copy survives; see --from-dir and --empty-on", replicas);
        } else if (survivor != null && survivor.holder() instanceof OnNode(String node)) {
            request = plan.request(stream.stream(), node);
        } else {
            NodeInfo heir = best == null ? upNode(status, emptyOn) : heirOf(status, stream, survivors);
            if (heir == null) {
                return failed(
                        stream,
                        best == null
                                ? emptyOn + " is not up"
                                : "no other node is up that could take the copy " + where(best.holder()) + "; add one",
                        replicas);
            }
            int boot = accepted ? restore(session, stream, plan, heir) : 0;
            request = plan.request(stream.stream(), heir.name(), heir.id(), boot);
        }
        List<String> notes = new ArrayList<>();
        boolean serves = false;
        if (accepted) {
            session.ask(request, RegistryReply.Records.class);
            Optional<String> obstacle = awaitLeader(session, stream, plan);
            obstacle.ifPresent(notes::add);
            serves = obstacle.isEmpty();
        }
        if (survivor == null && best != null) {
            Stream.concat(plan.shares().stream().map(RecoveryPlan.Share::copy), Stream.of(best))
                    .map(copy -> "from " + nameOf(copy.holder()))
                    .distinct()
                    .forEach(notes::add);
        }
        if (plan.isUnfinished()) {
            notes.add("from a copy that a move had not finished, which may lack many events");
        }
        if (plan.firstPosition() > 0) {
            notes.add("those before position " + plan.firstPosition() + " are gone");
        }
        if (plan.mayShowHidden()) {
            notes.add("its count may have hidden these before");
        }
        if (plan.losesIds()) {
            notes.add("the ids of deleted events are lost, so until four minutes after its nodes were retired it takes"
                    + " only appends with an expected position, and none if it has a count or a shorter age limit");
        }
        if (plan.reusesPositions()) {
            notes.add(
                    plan.end() < plan.knownEnd()
                            ? "without the " + (plan.knownEnd() - plan.end()) + " from the damage on"
                            : "its best copy is damaged, so its last events may not be those that were acknowledged");
        }
        if (plan.isEndHidden()) {
            notes.add("damage may hide later events, whose positions are used again");
        }
        return new Recovery(
                stream.stream().toString(),
                serves,
                request.node(),
                plan.end(),
                plan.end() - plan.firstPosition(),
                String.join("; ", notes),
                replicas);
    }

    /**
     * Has the new owner elect itself, which writes the recovery to its log. Until then a stream that kept no event leaves
     * nothing on that disk for a second recovery to find. Returns the reason if the stream does not serve as planned.
     */
    private static Optional<String> awaitLeader(Session session, StreamEntry stream, RecoveryPlan<Holder> plan) {
        try {
            Kept kept = BlockingClient.await(
                    session.client().retention(stream.stream().toString()).get());
            if (kept.nextPosition() < plan.end()) {
                return Optional.of("it ends at " + kept.nextPosition() + " instead, so keep its old copies");
            }
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DELETED && e.code() != ErrorCode.NO_SUCH_STREAM) {
                return Optional.of("it does not serve yet, so keep its old copies: " + e.getMessage());
            }
        }
        return Optional.empty();
    }

    /** Gives the heir the events to keep, in place of what an earlier attempt left there. Returns the boot that has all. */
    private static int restore(Session session, StreamEntry stream, RecoveryPlan<Holder> plan, NodeInfo heir) {
        AtomicInteger boot = new AtomicInteger();
        int epoch = stream.record().epoch();
        plan.read((first, events, notes) -> boot.set(BlockingClient.await(session.client()
                        .restore(
                                heir.id(),
                                stream.stream(),
                                epoch,
                                plan.rank(),
                                plan.start(),
                                first,
                                events,
                                notes.encode()))
                .boot()));
        return boot.get();
    }

    private static String nameOf(Holder holder) {
        return switch (holder) {
            case OnNode(String node) -> node;
            case InDirectory(OldDirectory directory) -> directory.path().toString();
        };
    }

    private static String where(Holder holder) {
        return (holder instanceof OnNode ? "on " : "in ") + nameOf(holder);
    }

    private static @Nullable NodeInfo upNode(ClusterStatus status, @Nullable String name) {
        return status.nodes().stream()
                .map(ClusterStatus.NodeStatus::info)
                .filter(node -> node.state() == NodeInfo.State.UP && node.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /**
     * The machine that had the stream if possible, under its new id, since clients look there. Never a survivor, since
     * the heir drops what it holds.
     */
    static @Nullable NodeInfo heirOf(ClusterStatus status, StreamEntry stream, NodeList survivors) {
        List<NodeInfo> able = status.nodes().stream()
                .filter(node -> !node.draining() && node.takesAppends())
                .map(ClusterStatus.NodeStatus::info)
                .filter(node -> node.state() == NodeInfo.State.UP && !survivors.contains(node.id()))
                .toList();
        List<String> former = ReplicaReport.names(status, stream.record().quorum());
        return able.isEmpty()
                ? null
                : able.stream()
                        .filter(node -> former.contains(node.name()))
                        .findFirst()
                        .orElse(able.get(stream.stream().slot() % able.size()));
    }

    /** The registry may have taken this recovery after all, or that of another run. */
    private static Recovery brokeOff(StreamEntry stream, Throwable failure) {
        String reason = String.valueOf(failure.getCause());
        return new Recovery(stream.stream().toString(), false, null, 0, 0, BROKE_OFF + reason, List.of());
    }

    private static Recovery failed(StreamEntry stream, String reason, List<ReplicaReport> replicas) {
        return new Recovery(stream.stream().toString(), false, null, 0, 0, reason, replicas);
    }

    private String line(Recovery recovery) {
        if (recovery.node() == null) {
            return recovery.stream()
                    + (recovery.note().startsWith(BROKE_OFF) ? " may still be lost: " : " stays lost: ")
                    + recovery.note();
        }
        String unserved =
                accepted ? " is no longer lost, but has yet to serve" : " would, with --accept-data-loss, be recovered";
        return recovery.stream() + (recovery.recovered() ? " is recovered" : unserved) + " on " + recovery.node()
                + " with " + recovery.events() + " events"
                + (recovery.note().isEmpty() ? "" : " (" + recovery.note() + ")");
    }
}
