package io.streamlift.sim.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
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
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One stream, with its history, and the verbs that scenarios tell their stories in. Those that wait run the whole
 * cluster meanwhile, through the cluster's own patient client.
 */
public final class SimStream {
    private final SimulatedCluster cluster;
    private final StreamName name;
    private final StreamHistory history;
    private final Dice dice;
    private StreamRecord record = StreamRecord.NONE;
    private long settledAtNanos = -1;

    SimStream(SimulatedCluster cluster, StreamName name) {
        this.cluster = cluster;
        this.name = name;
        this.history = new StreamHistory(cluster.world(), name);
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

    /** The operator's {@code stream recover --accept-data-loss}, onto that machine's copy. No call may be open. */
    public void recoverOn(String node) {
        recover(node, Long.MAX_VALUE);
    }

    /** The same with {@code --from-dir}, onto a machine that the record does not list. It must then have the whole copy. */
    public void salvageOnto(String node, OldDisk.Copy copy) {
        SimNode heir = cluster.node(node);
        copy.parts().forEach(part -> OldDisk.send(this, part, heir));
        if (!heir.disk().autopsy().ids(name, copy.first(), Long.MAX_VALUE).equals(copy.ids())) {
            throw new Violation("P1", name + ": " + heir + " has not durably stored the salvaged copy");
        }
        cluster.count("salvages");
        recover(node, copy.committedEnd());
    }

    /** What the retired members of its quorum have set aside. */
    public List<OldDisk> oldDisks() {
        return record.quorum().stream()
                .boxed()
                .flatMap(id -> cluster.machineOf(id).oldDiskOf(id).stream())
                .toList();
    }

    private void recover(String node, long certainEnd) {
        cluster.excuses().recovering(this, cluster.node(node), certainEnd);
        cluster.count("forced_recoveries");
        RegistryReply reply = cluster.registry().administer(new AdminRequest.Recover(name, record.epoch(), node));
        if (!isSettledOn(node)) {
            throw new Violation("progress", name + ": a forced recovery was answered " + reply);
        }
    }

    /** An event for each text, not yet sent. */
    public Append prepare(long expected, String... texts) {
        List<Event> events = Arrays.stream(texts)
                .map(text -> new Event(dice.uuid(), "text", new byte[0], text.getBytes(StandardCharsets.UTF_8), false))
                .toList();
        return history.prepare(events, expected);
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
        boolean moved = !record.nodes().equals(changed.nodes());
        record = changed;
        if (moved) {
            cluster.excuses().nodesChanged(this);
        }
        if (existed) {
            history.keeping().recorded(changed.retention());
        } else {
            history.keeping().created(changed.retention());
        }
    }

    boolean wasMovingSince(long sinceNanos) {
        return record.isMoving() || settledAtNanos >= sinceNanos;
    }
}
