package io.streamlift.node.outbox;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Spreader;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.peer.RollbackDetector;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryWindow;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's lookups and record changes, sent to the registry in batches. Few batches are out at a time, so they grow
 * when the registry is slow and its load follows the number of nodes, not of streams.
 */
public final class RegistryClient {
    private static final int MAX_BATCH = 512;
    private static final int MAX_BATCHES_OUT = 2;
    private static final int MAX_WAITING = 20_000;

    /** A change costs the registry 25 µs in a request of 8, and 9.5 in one of this many. */
    private static final int GATHERED = 64;

    private static final long GATHER_MILLIS = 30;

    /** How long a request waits for the registry before the node makes do with what it knows. */
    public static final long PATIENCE_MILLIS = 1_000;

    /** The same, once waiting has proved vain. A client may have several nodes to try before it finds a member. */
    private static final long SPENT_PATIENCE_MILLIS = 50;

    /** More than two heartbeats. All nodes count from the start of an outage, so a client that tries several waits only once. */
    private static final long OUT_OF_TOUCH_MILLIS = 1_200;

    private static final long LONG_OUT_OF_TOUCH_MILLIS = 5_000;

    /** Is given the stream's record, or null if the registry did not answer and the outcome is unknown. */
    public interface Outcome extends Consumer<@Nullable StreamRecord> {
        /** A refusal to free a copy, or the answer to a change of retention that found the record so. If it was sent twice, the first may have made it. */
        default void unmade(StreamRecord record) {
            accept(record);
        }
    }

    /** With no question, an entry only waits for a batch to be answered. */
    private record Entry<Q>(@Nullable Q question, Outcome outcome) {}

    private final Host host;
    private final Turn turn;
    private final Spreader spreader;
    private final RollbackDetector rollbackDetector;
    private final Supplier<DiskWatermark> disk;
    private final Lane<StreamName> lookups;
    private final Lane<StreamName> freshLookups;
    private final Lane<RecordChange> changes;
    private final Lane<RecordChange> attestations;
    public final RegistryWindow window = new RegistryWindow();
    private long heardMillis;
    private boolean silent;
    private boolean closed;

    public RegistryClient(Host host, Turn turn, RollbackDetector rollbackDetector, Supplier<DiskWatermark> disk) {
        this.rollbackDetector = rollbackDetector;
        this.host = host;
        this.turn = turn;
        spreader = new Spreader(host);
        this.disk = disk;
        this.heardMillis = turn.nowMillis();
        this.lookups = new Lane<>(streams -> new NodeRequest.Lookup(streams, false));
        this.freshLookups = new Lane<>(streams -> new NodeRequest.Lookup(streams, true));
        this.changes = new Lane<>(batch -> new NodeRequest.Change(disk.get(), batch));
        this.attestations = new Lane<>(none -> new NodeRequest.Change(disk.get(), none));
    }

    public void lookUp(StreamName stream, Outcome outcome) {
        lookups.add(new Entry<>(stream, unlessDisplaced(outcome)));
    }

    /** As {@link #lookUp}, but the answer is never stale, and is not passed through {@link #unlessDisplaced}. */
    public void lookUpFresh(StreamName stream, Outcome outcome) {
        freshLookups.add(new Entry<>(stream, outcome));
    }

    /**
     * Anyone's lookup is answered, and a boot with no stream at factor 1 does not wait for the last one's witnesses to stop. So a
     * record that names this node alone may be meant for a copy of its disk, unless the registry still takes this boot's word.
     */
    public Outcome unlessDisplaced(Outcome outcome) {
        return record -> {
            if (record != null && record.quorum().equals(NodeList.of(disk.get().node()))) {
                witnessNow(current -> outcome.accept(current ? record : null));
            } else {
                outcome.accept(record);
            }
        };
    }

    public void change(RecordChange change, Outcome outcome) {
        changes.add(new Entry<>(change, outcome));
    }

    /** The same for a step of a move that nobody waits for. It stays here a moment, unless a batch fills or leaves anyway. The answers of a batch are spread out. */
    public void changeInBatch(RecordChange change, Outcome outcome) {
        gather(change, outcome);
    }

    /** Has the registry witness all that this shard knows to be durable, and says whether it did. */
    public void witness(Consumer<Boolean> done) {
        changes.add(new Entry<>(null, record -> done.accept(record != null)));
    }

    /** The same, as {@link #changeInBatch}. */
    public void witnessInBatch(Consumer<Boolean> done) {
        gather(null, record -> done.accept(record != null));
    }

    private void gather(@Nullable RecordChange change, Outcome outcome) {
        window.stepBegan(turn.nowMillis());
        changes.gather(new Entry<>(change, new Outcome() {
            @Override
            public void accept(@Nullable StreamRecord record) {
                spread(() -> outcome.accept(record));
            }

            @Override
            public void unmade(StreamRecord record) {
                spread(() -> outcome.unmade(record));
            }
        }));
    }

    private void spread(Runnable answer) {
        spreader.add(() -> {
            window.stepEnded();
            answer.run();
        });
    }

    /** The same for a client that is waiting, so it does not queue behind creations and moves. */
    void witnessNow(Consumer<Boolean> done) {
        attestations.add(new Entry<>(null, record -> done.accept(record != null)));
    }

    /** Whether work that can be refused should be. */
    public boolean isOverloaded() {
        return lookups.waiting.size() + freshLookups.waiting.size() + changes.waiting.size() > MAX_WAITING;
    }

    /** Whether so many steps of moves and clean-ups await the registry that no more should begin. An outage must not hold up work that needs no registry. */
    public boolean isBackedUp(boolean hurried) {
        return window.isFull(hurried, turn.nowMillis()) && !isOutOfTouch();
    }

    /** Whether the last batch to end was given up on. A registry that answers late is slow, and not silent. */
    public boolean isSilent() {
        return silent;
    }

    /** Whether the registry has answered nothing for some heartbeats. */
    public boolean isOutOfTouch() {
        return turn.nowMillis() - heardMillis > OUT_OF_TOUCH_MILLIS;
    }

    /** Whether it has answered nothing for so long that it takes this node for down. An election of its own is over sooner. */
    public boolean isLongOutOfTouch() {
        return turn.nowMillis() - heardMillis > LONG_OUT_OF_TOUCH_MILLIS;
    }

    /** How long a request should wait for an answer that is asked for now. */
    public long patienceMillis() {
        // A lookup waits for no commit, so one that is overdue is the first sign of an outage.
        boolean overdue = lookups.batchesOut > 0 && turn.nowMillis() - lookups.lastSentMillis > PATIENCE_MILLIS;
        return silent || overdue || isOutOfTouch() ? SPENT_PATIENCE_MILLIS : PATIENCE_MILLIS;
    }

    /** Notes that the registry has just answered this node. */
    public void heard() {
        heardMillis = turn.nowMillis();
    }

    public void flush() {
        lookups.flush();
        freshLookups.flush();
        changes.flush();
        attestations.flush();
    }

    public void close() {
        closed = true;
    }

    private final class Lane<Q> {
        final ArrayDeque<Entry<Q>> waiting = new ArrayDeque<>();
        final Function<List<Q>, NodeRequest> request;
        int batchesOut;
        long lastSentMillis;

        /** Whether some of those that wait should go as soon as they can. */
        boolean due;

        boolean gathering;

        Lane(Function<List<Q>, NodeRequest> request) {
            this.request = request;
        }

        void add(Entry<Q> entry) {
            waiting.add(entry);
            release();
        }

        void gather(Entry<Q> entry) {
            waiting.add(entry);
            if (waiting.size() >= GATHERED) {
                release();
            } else if (!gathering) {
                gathering = true;
                host.schedule(GATHER_MILLIS, () -> {
                    gathering = false;
                    release();
                });
            }
        }

        void release() {
            due = !waiting.isEmpty();
            turn.open();
        }

        void flush() {
            while (!closed && due && batchesOut < (waiting.size() < MAX_BATCH ? 1 : MAX_BATCHES_OUT)) {
                List<Entry<Q>> batch = new ArrayList<>();
                List<Q> questions = new ArrayList<>();
                int weight = 0;
                while (!waiting.isEmpty() && weight < MAX_BATCH) {
                    Entry<Q> entry = waiting.remove();
                    batch.add(entry);
                    if (entry.question() != null) {
                        questions.add(entry.question());
                        weight += entry.question() instanceof RecordChange change ? change.weight() : 1;
                    }
                }
                due = !waiting.isEmpty();
                batchesOut++;
                long sentMillis = turn.nowMillis();
                lastSentMillis = sentMillis;
                host.ask(request.apply(questions), reply -> answered(batch, sentMillis, reply));
            }
        }

        void answered(List<Entry<Q>> batch, long sentMillis, RegistryReply reply) {
            batchesOut--;
            turn.open();
            silent = !(reply instanceof RegistryReply.Records);
            if (silent) {
                window.failedAt(turn.nowMillis());
            } else if (equals(changes)) {
                window.answeredAfter(turn.nowMillis() - sentMillis);
            }
            if (reply instanceof RegistryReply.Records(var records, var unmade, var heardBeat, var heardPosition)
                    && rollbackDetector.holdsBefore("the registry", heardBeat, heardPosition)) {
                heard();
                int index = 0;
                for (Entry<Q> entry : batch) {
                    if (entry.question() == null) {
                        entry.outcome().accept(StreamRecord.NONE);
                    } else if (unmade.contains(index)) {
                        entry.outcome().unmade(records.get(index++));
                    } else {
                        entry.outcome().accept(records.get(index++));
                    }
                }
            } else {
                // Those behind would only wait as long again, and their owners know better what is still wanted.
                batch.addAll(waiting);
                waiting.clear();
                due = false;
                batch.forEach(entry -> entry.outcome().accept(null));
            }
        }
    }
}
