package io.streamlift.sim.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.node.log.Lineage;
import io.streamlift.node.recovery.LiveCopy;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.check.StreamHistory;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Violation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One stream, with its history, and the verbs that scenarios tell their stories in. Those that wait run the whole
 * cluster meanwhile, through the cluster's own patient client.
 */
public final class SimStream {
    /** A node hears of a loss with its next heartbeat, and its count of time may lag by a second. */
    private static final Duration LONGEST_RECOVERY_WAIT = Duration.ofMillis(Limits.ID_MEMORY_MILLIS + 3_000);

    private final SimulatedCluster cluster;
    private final StreamName name;
    private final StreamHistory history;
    private final Dice dice;

    /** Every machine that a record of the stream has listed. */
    private final Set<SimNode> holders = new LinkedHashSet<>();

    private final List<TimeFaults.Loss> losses = new ArrayList<>();
    private StreamRecord record = StreamRecord.NONE;
    private long settledAtNanos = -1;
    private Runnable onRecovery = () -> {};

    /** The furthest end of a damaged copy in the last plan of recovery. Only damage excuses skipping events that are kept. */
    private long damagedEnd;

    SimStream(SimulatedCluster cluster, StreamName name) {
        this.cluster = cluster;
        this.name = name;
        this.history =
                new StreamHistory(cluster.world(), name, cluster.timeFaults().of(holders, losses));
        this.dice = cluster.world().forkDice();
    }

    public StreamName name() {
        return name;
    }

    public StreamHistory history() {
        return history;
    }

    /** The registry's record at this very moment. */
    public StreamRecord record() {
        return record;
    }

    public boolean isMoving() {
        return record.isMoving();
    }

    public boolean isLost() {
        return cluster.registry().view().isLost(record);
    }

    /** Whether it is lost, or waits for the disk of a node that was retired by force. */
    public boolean needsRecovery() {
        return cluster.registry().view().needsRecovery(record);
    }

    /** The names of the machines that hold its quorum. */
    public List<String> quorum() {
        return record.quorum().stream()
                .mapToObj(id -> cluster.machineOf(id).name())
                .toList();
    }

    /** Whether the registry has it settled on exactly these machines, under their present ids. */
    public boolean isSettledOn(String... nodes) {
        return !record.isMoving()
                && record.factor() == nodes.length
                && Arrays.stream(nodes)
                        .allMatch(node ->
                                record.quorum().contains(cluster.node(node).id()));
    }

    /** Starts a wave that takes this stream alone to those machines. */
    public long moveTo(String... nodes) {
        Selection onlyThis = Selection.ofRange(name, StreamName.of(name + "!"));
        return cluster.startWave(WaveSpec.of(onlyThis, nodes.length).withOnto(List.of(nodes)));
    }

    public void moveAndAwaitSettled(String... nodes) {
        moveTo(nodes);
        cluster.runUntil(() -> isSettledOn(nodes));
    }

    /** A forced recovery onto that machine's copy, whether or not it is the best. No call may be open. */
    public void recoverOn(String node) {
        recoverOn(node, 0);
    }

    /** The same, giving up the events below that position, as a recovery that keeps the positions of damaged events does. */
    public void recoverOn(String node, long givenUpBelow) {
        SimNode machine = cluster.node(node);
        Autopsy copy = machine.disk().autopsy();
        long first = Math.max(givenUpBelow, record.firstKept(copy.end(name)));
        long source = ForcedRecovery.fingerprint(copy.last(name).rank());
        order(
                new AdminRequest.Recover(
                        name,
                        record.epoch(),
                        node,
                        source,
                        first,
                        0,
                        0,
                        Lineage.describe(copy.last(name), copy.committed(name)),
                        copy.end(name) < first),
                false,
                Long.MAX_VALUE);
    }

    /** The choice of {@code stream recover}, among the copies of present and former nodes, and those from old disks. */
    public RecoveryPlan<CopyHolder> planRecovery(List<OldDisk.Copy> salvaged) {
        return planRecovery(record.nodes().union(formerHolders()), salvaged);
    }

    /** The running nodes that the stream has left, and that still have their copies. */
    public NodeList formerHolders() {
        return NodeList.of(cluster.nodes().stream()
                .filter(machine -> machine.isServing()
                        && !record.lists(machine.id())
                        && !cluster.registry().view().isRetired(machine.id()))
                .filter(machine -> LiveCopy.isLeftOver(readCopyOn(machine, Long.MAX_VALUE), record))
                .mapToInt(SimNode::id)
                .toArray());
    }

    private RecoveryPlan<CopyHolder> planRecovery(NodeList running, List<OldDisk.Copy> salvaged) {
        List<RecoveryPlan.Copy<CopyHolder>> copies = new ArrayList<>();
        for (int id : running.stream().toArray()) {
            if (!cluster.registry().view().isRetired(id)) {
                SimNode machine = cluster.machineOf(id);
                copies.add(LiveCopy.examine(machine, id, from -> readCopyOn(machine, from)));
            }
        }
        salvaged.forEach(copy -> copy.remnants().forEach(remnant -> copies.add(remnant.heldBy(copy))));
        damagedEnd = copies.stream()
                .filter(copy -> copy.last().isAfter(copy.intact()))
                .mapToLong(copy -> copy.last().position())
                .max()
                .orElse(0);
        return RecoveryPlan.of(record, cluster.registry().lastExclusionOf(this), copies);
    }

    /** The operator's {@code stream recover --accept-data-loss --from-dir}, with that machine as the heir if one is needed. Nodes that the stream has left are passed over, as if they were down. */
    public void salvageOnto(String node, OldDisk.Copy... copies) {
        recover(planRecovery(record.nodes(), List.of(copies)), cluster.node(node));
    }

    private Response.CopyPart readCopyOn(SimNode machine, long from) {
        Response answer = cluster.await(machine.door().readCopy(name, from));
        if (!(answer instanceof Response.CopyPart part)) {
            throw new Violation("progress", name + ": " + machine + " answered a read of its copy with " + answer);
        }
        return part;
    }

    /** Carries the plan out. The heir is used unless a running node's copy can go on; the record must not list it. */
    public void recover(RecoveryPlan<CopyHolder> plan, SimNode heir) {
        RecoveryPlan.Copy<CopyHolder> best = plan.best();
        boolean skipsDamage =
                best != null && best.intact().position() < plan.firstPosition() && plan.firstPosition() <= damagedEnd;
        if (plan.survivor() != null && plan.survivor().holder() instanceof SimNode survivor) {
            order(plan.request(name, survivor.name()), skipsDamage, Long.MAX_VALUE);
            return;
        }
        List<UUID> ids = new ArrayList<>();
        AtomicInteger boot = new AtomicInteger();
        plan.read((part, notes) -> {
            Autopsy.addIds(part.events(), ids);
            boot.set(OldDisk.send(this, plan.rank(), new OldDisk.Part(plan.start(), part, notes), heir)
                    .boot());
        });
        if (!heir.disk().autopsy().ids(name, plan.start(), Long.MAX_VALUE).equals(ids)) {
            throw new Violation("P1", name + ": " + heir + " has not durably stored the salvaged copy");
        }
        if (plan.keepsEvents()) {
            cluster.count("salvages");
        }
        long certainEnd = plan.shares().stream()
                .mapToLong(share -> Math.min(
                        share.stretch().end().position(),
                        share.copy().committed().position()))
                .max()
                .orElse(Long.MAX_VALUE);
        order(plan.request(name, heir.name(), heir.id(), boot.get()), skipsDamage, certainEnd);
    }

    private void order(AdminRequest.Recover request, boolean skipsDamage, long certainEnd) {
        SimNode target = cluster.node(request.node());
        onRecovery = () -> {
            history.keeping()
                    .recovering(
                            request.firstPosition(),
                            skipsDamage || !cluster.checksRetentions(),
                            cluster.registry().hasFifthVersion());
            cluster.excuses().recovering(this, target, certainEnd, skipsDamage);
            cluster.count("forced_recoveries");
        };
        confirmStoppedMembers();
        RegistryReply reply = request.losesIds()
                ? orderOnceRetriesAreOver(request, target)
                : cluster.registry().administer(request);
        if (record.recovery().epoch() != request.epoch() + 1 || !record.quorum().equals(NodeList.of(target.id()))) {
            throw new Violation("progress", name + ": a forced recovery was answered " + reply);
        }
    }

    /** The operator's word, which is given only where it is true. */
    private void confirmStoppedMembers() {
        record.quorum().stream()
                .filter(cluster.registry().view()::isRetired)
                .filter(id -> !cluster.machineOf(id).isServing()
                        || cluster.machineOf(id).id() != id)
                .forEach(id -> cluster.registry().administer(new AdminRequest.ConfirmStopped(id)));
    }

    /** Asks through that machine, as the command does, for no longer than a recovery may have to wait. */
    private RegistryReply orderOnceRetriesAreOver(AdminRequest.Recover request, SimNode through) {
        long dueNanos = cluster.world().nowNanos() + LONGEST_RECOVERY_WAIT.toNanos();
        while (true) {
            RegistryReply reply = cluster.await(through.door().administer(request));
            if (!(reply instanceof RegistryReply.Rejected(String reason)
                            && reason.startsWith(RegistryReply.RecoveryWait.TOO_EARLY))
                    || cluster.world().nowNanos() > dueNanos) {
                return reply;
            }
            cluster.count("recoveries_put_off");
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    /** The registry has just made that recovery, or answered a repeat of it. */
    void recoveryTaken(AdminRequest.Recover request) {
        if (request.epoch() != record.epoch()) {
            return;
        }
        Duration waited = cluster.registry().sinceRetirementIn(record.quorum());
        if (request.losesIds() && waited.toMillis() < Limits.ID_MEMORY_MILLIS) {
            throw new Violation("P6", name + ": a recovery that loses ids was made only " + waited + " after the loss");
        }
        record.quorum().filter(cluster.registry().view()::isRetired).stream()
                .forEach(id -> losses.add(cluster.timeFaults().lossOf(id)));
        if (record.retention().deleted()) {
            // A node orders this one itself, and copies no event, since none can be read again.
            cluster.excuses().recovering(this, cluster.node(request.node()), Long.MAX_VALUE, false);
        }
        onRecovery.run();
        onRecovery = () -> {};
    }

    /** The operator's {@code stream confirm-reset}. */
    public void confirmReset() {
        cluster.runUntil(() -> !isMoving());
        RegistryReply reply = cluster.registry()
                .administer(
                        new AdminRequest.ConfirmReset(name, record.recovery().epoch()));
        if (record.recovery().awaitsReset()) {
            throw new Violation("progress", name + ": the confirmation of a reset was answered " + reply);
        }
    }

    /** Every disk that any machine has set aside, whatever it holds of this stream. */
    public List<OldDisk> oldDisks() {
        return cluster.nodes().stream()
                .flatMap(machine -> machine.oldDisks().stream())
                .toList();
    }

    /** An event for each text, not yet sent. */
    public Append prepare(long expected, String... texts) {
        List<Event> events = Arrays.stream(texts)
                .map(text -> new Event(dice.uuid(), "text", new byte[0], text.getBytes(StandardCharsets.UTF_8), false))
                .toList();
        return history.prepare(events, expected);
    }

    /** Starts an erasure, and does not wait. */
    public CompletableFuture<SimClient.Outcome> erase(long... positions) {
        return send(history.prepareErasure(dice.uuid(), positions));
    }

    /** Starts an append, and does not wait. */
    public CompletableFuture<SimClient.Outcome> append(String... texts) {
        return send(prepare(Request.ANY_POSITION, texts));
    }

    public CompletableFuture<SimClient.Outcome> send(Append append) {
        CompletableFuture<SimClient.Outcome> outcome = new CompletableFuture<>();
        cluster.client().append(this, append, outcome::complete);
        return outcome;
    }

    public void appendAndAwaitAck(String... texts) {
        SimClient.Outcome outcome = cluster.await(append(texts));
        if (outcome != SimClient.Outcome.STORED) {
            throw new Violation("progress", name + ": an append ended " + outcome);
        }
    }

    /** Every event's data as text, or nothing if the read ended in an error. */
    public Optional<List<String>> tryReadAll() {
        CompletableFuture<Optional<List<StoredEvent>>> page = new CompletableFuture<>();
        cluster.client().read(this, 0, Integer.MAX_VALUE, false, page::complete);
        return cluster.await(page)
                .map(events -> events.stream()
                        .map(stored -> new String(stored.event().data(), StandardCharsets.UTF_8))
                        .toList());
    }

    public List<String> readAll() {
        return tryReadAll().orElseThrow(() -> new Violation("progress", name + ": a read failed"));
    }

    /** Starts a change of retention, and does not wait. */
    public CompletableFuture<Response> retain(long expected, RetentionChange change) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        cluster.client().retain(this, expected, change, answer::complete);
        return answer;
    }

    @CanIgnoreReturnValue
    public Response.Retained retainAndAwait(RetentionChange change) {
        Response answer = cluster.await(retain(Request.ANY_POSITION, change));
        if (!(answer instanceof Response.Retained retained)) {
            throw new Violation("progress", name + ": " + change + " ended " + answer);
        }
        return retained;
    }

    public boolean isDeleted() {
        return record.retention().deleted();
    }

    public SimTail subscribe(long from) {
        return cluster.client().subscribe(this, from);
    }

    public void closeTails() {
        cluster.clients().stream()
                .flatMap(client -> client.tails().stream())
                .filter(tail -> tail.stream().equals(this))
                .toList()
                .forEach(SimTail::close);
    }

    /** What that machine says it holds. Asked at its very door, so it works across any cut. */
    public Response.Inspected inspectOn(String node) {
        return cluster.await(cluster.node(node).door().inspect(name));
    }

    @Override
    public String toString() {
        return name.toString();
    }

    void recordChanged(StreamRecord changed) {
        if (record.isMoving()) {
            settledAtNanos = cluster.world().nowNanos();
        }
        boolean existed = record.exists();
        record = changed;
        changed.nodes().stream().mapToObj(cluster::machineOf).forEach(holders::add);
        if (!cluster.checksRetentions()) {
            history.keeping().restoredWith(changed.retention());
        } else if (existed) {
            if (cluster.registry().wasFoundedAtFifthVersion()) {
                history.keeping().requireOrdered(changed.retention());
            }
            history.keeping().recorded(changed.retention());
        } else if (FeedSetting.owns(name)) {
            history.keeping().restoredWith(changed.retention());
        } else {
            history.keeping().created(changed.retention());
        }
    }

    /** A rebuild has taken back the changes that no disk had heard of. */
    void recordRebuilt(StreamRecord rebuilt) {
        if (!rebuilt.exists() && history.knownEnd() > 0) {
            throw new Violation("P1", name + ": it has events, and the rebuilt registry does not know of it");
        }
        settledAtNanos = cluster.world().nowNanos();
        record = rebuilt;
        if (FeedSetting.owns(name)) {
            history.keeping().restoredWith(rebuilt.retention());
        } else {
            history.keeping().wentBackTo(rebuilt.retention());
        }
    }

    boolean wasMovingSince(long sinceNanos) {
        return record.isMoving() || settledAtNanos >= sinceNanos;
    }
}
