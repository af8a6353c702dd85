package io.streamlift.node.outbox;

import io.streamlift.node.host.Host;
import io.streamlift.node.log.StreamRun;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.RollbackDetector;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.storage.WitnessStatement;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Has one shard's journal position witnessed, for the streams that have no other replica to notice what this disk forgets (P5).
 * It asks the node's {@link WitnessPanel} once a turn, and the registry as well when the panel is slow or too few of it are alive.
 *
 * <p>Events that are {@linkplain #carry carried} in the question need not be flushed before it leaves, so their append takes one round. Any
 * other change takes two: the flush, and then a question with the position after it.
 *
 * <p>An answer also shows that no other process had taken this one's place when the question left.
 */
public final class WitnessClient {
    private static final long ASK_AGAIN_MILLIS = 100;

    /** As long as a request waits, so that one which is turned away would hardly have fared better. */
    private static final long STUCK_MILLIS = 1_500;

    /** What waits keeps a replica and its leader in memory. So that those take about a quarter of it, at most. */
    private static final int MEMORY_PER_WAITER_BYTES = 8 << 10;

    private record Waiter(long question, long sinceMillis, Runnable task) {}

    private final JournalWriter journal;
    private final Peers peers;
    private final RegistryClient registryClient;
    private final Turn turn;
    private final Stats stats;
    private final int shard;
    private final long maxWaiters;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final Host host;
    private final Membership membership;
    private final RollbackDetector rollbackDetector;
    private final CarriedEvents carried;
    private final DeletionNotices deletions;
    private final WitnessStatement nothingNew;
    private WitnessPanel panel;

    /** What the questions state until the one that was last asked for a write is answered. It is null if it must be made anew. */
    private @Nullable WitnessStatement statement;

    private long lastWriteQuestion;
    private long awaitingFlush;
    private long asked;
    private long askedMillis;
    private boolean due;
    private boolean timerIsSet;
    private boolean needsRegistry;
    private boolean askingRegistry;

    /** Advances by ticks, so that a node which was itself paused does not blame its witnesses. */
    private long awakeMillis;

    public WitnessClient(
            Host host,
            Membership membership,
            RollbackDetector rollbackDetector,
            JournalWriter journal,
            Peers peers,
            RegistryClient registryClient,
            Turn turn,
            Stats stats,
            int shard,
            long memoryBytes) {
        maxWaiters = memoryBytes / MEMORY_PER_WAITER_BYTES;
        this.journal = journal;
        this.peers = peers;
        this.registryClient = registryClient;
        this.turn = turn;
        this.stats = stats;
        this.shard = shard;
        this.host = host;
        this.membership = membership;
        this.rollbackDetector = rollbackDetector;
        carried = new CarriedEvents(journal);
        deletions = new DeletionNotices(peers);
        nothingNew = WitnessStatement.of(new DiskWatermark(membership.self(), membership.boot(), 0), shard, 0);
        panel = new WitnessPanel(membership.firstPanel(), peers);
    }

    /** Returns what to run after a flush, for the task to run once all that is durable by then has been witnessed. Tasks run in order. */
    public Runnable onceWitnessed(Runnable task) {
        awaitingFlush++;
        return () -> {
            awaitingFlush--;
            afterStated(task);
        };
    }

    /**
     * Offers the witnesses events that have just been journalled, and says whether they get them. They must continue the log under a plain
     * ballot of this node alone, since only then can the next boot take them back.
     */
    public boolean carry(StreamRun run) {
        boolean taken = panel.hasEnoughAlive() && carried.add(run);
        stats.add(Stat.APPENDS_CARRIED, taken ? 1 : 0);
        return taken;
    }

    /**
     * Runs the task once a stream's log is durable and witnessed. Tasks that had to wait for an uncarried batch may be overtaken.
     *
     * @param uncarriedBatch the last batch with an entry of the log that was not carried, or -1
     * @param lastBatch the batch with its last entry
     */
    public void afterWitnessed(long uncarriedBatch, long lastBatch, Runnable task) {
        journal.afterDurable(uncarriedBatch, onceWitnessed(() -> {
            awaitingFlush++;
            journal.afterDurable(lastBatch, () -> {
                awaitingFlush--;
                task.run();
            });
        }));
    }

    /**
     * Runs the task once the journal's position covers every event that witnesses have been given so far. The registry takes a reported
     * position to excuse them, so it must not hear one before.
     */
    public void afterCarriedAreDurable(Runnable task) {
        carried.afterFlushed(task);
    }

    /** A change of retention at factor 1 has just become durable. */
    public void noteDeletion() {
        deletions.add(WitnessStatement.ofDeletions(disk(), shard), panel, awakeMillis);
    }

    /** Gives a witness a position in place of the events that it has held up to that serial. */
    public void restate(int witness, long serial) {
        if (rollbackDetector.holdsBeforeWitness(witness, serial, carried.serial())) {
            carried.afterFlushed(() -> peers.send(
                    witness, new PeerMessage.Attest(panel.version(), 0, WitnessStatement.of(disk(), shard, serial))));
        }
    }

    /** Runs the task once witnesses have answered a question that leaves after now. They need not flush for it. */
    public void afterConfirmed(Runnable task) {
        waiters.add(new Waiter(asked + 1, awakeMillis, task));
        askSoon();
    }

    /** Whether nobody has witnessed anything for so long, or so much is waiting, that requests which need it should be turned away. */
    public boolean isStuck() {
        return waitedMillis() >= STUCK_MILLIS || awaitingFlush + waiters.size() >= maxWaiters;
    }

    /** Whether nobody could witness anything just now, also if nothing is waiting for that. */
    public boolean lacksWitnesses() {
        return waitedMillis() >= STUCK_MILLIS || (registryClient.isOutOfTouch() && !panel.hasEnoughAlive());
    }

    public long panelVersion() {
        return panel.version();
    }

    /** Takes the panel if it is newer. From now on the last one's answers do not count. */
    public void offer(WitnessSet other) {
        if (other.version() > panel.version()) {
            panel = new WitnessPanel(other, peers);
            askSoon();
        }
    }

    public void answered(int member, PeerMessage.Attested answer) {
        if (WitnessStatement.loopOf(answer.shard()) != answer.shard()) {
            deletions.answered(member, answer.serial());
        } else if (answer.panel() == panel.version()
                && rollbackDetector.holdsBeforeWitness(member, answer.serial(), carried.serial())) {
            panel.answered(member, answer.question(), turn.nowNanos());
            needsRegistry &= !release(panel.confirmed());
        }
    }

    public void tick(long elapsedMillis) {
        awakeMillis += elapsedMillis;
        deletions.tick(panel, awakeMillis);
        // Or a later read would bring a witness events that were flushed long ago.
        statement = statement != null && statement.hasEvents() ? null : statement;
        if (registryClient.isOutOfTouch()) {
            panel.watch();
        }
        if (waitedMillis() > ASK_AGAIN_MILLIS) {
            needsRegistry = true;
            askRegistry();
            if (awakeMillis - askedMillis >= ASK_AGAIN_MILLIS) {
                askSoon();
            }
        }
    }

    public void flush() {
        if (due) {
            due = false;
            asked++;
            askedMillis = awakeMillis;
            needsRegistry |= !panel.hasEnoughAlive();
            askRegistry();
        }
        if (!waiters.isEmpty()) {
            panel.ask(asked, awaitsWrite(), turn.nowNanos(), this::send);
            wakeToHedge();
        }
    }

    private void send(int member) {
        stats.count(Stat.WITNESS_QUESTIONS);
        peers.send(member, new PeerMessage.Attest(panel.version(), asked, awaitsWrite() ? statement() : nothingNew));
    }

    private boolean awaitsWrite() {
        return lastWriteQuestion > panel.confirmed();
    }

    private void afterStated(Runnable task) {
        statement = null;
        lastWriteQuestion = asked + 1;
        afterConfirmed(task);
    }

    /** It is kept, so that the reads which follow a write cause no second flush. */
    private WitnessStatement statement() {
        if (statement == null) {
            statement = new WitnessStatement(disk(), shard, carried.serial(), carried.unflushed());
        }
        return statement;
    }

    private DiskWatermark disk() {
        return new DiskWatermark(
                membership.self(), membership.boot(), rollbackDetector.telling(journal.durablePosition()));
    }

    /** A busy loop has turns enough. */
    private void wakeToHedge() {
        if (!timerIsSet && panel.hasUnasked(asked)) {
            timerIsSet = true;
            host.schedule(WitnessPanel.MAX_HEDGE_MILLIS, () -> {
                timerIsSet = false;
                if (!waiters.isEmpty()) {
                    turn.open();
                }
            });
        }
    }

    private void askSoon() {
        if (!waiters.isEmpty()) {
            due = true;
            turn.open();
        }
    }

    private void askRegistry() {
        if (needsRegistry
                && !askingRegistry
                && !waiters.isEmpty()
                && waiters.element().question() <= asked) {
            askingRegistry = true;
            long question = asked;
            stats.count(Stat.REGISTRY_WITNESSINGS);
            carried.afterFlushed(() -> registryClient.witnessNow(witnessed -> {
                askingRegistry = false;
                if (witnessed) {
                    release(question);
                    askRegistry();
                }
            }));
        }
    }

    /** Says whether anything was waiting for that question. */
    private boolean release(long question) {
        boolean any = false;
        while (!waiters.isEmpty() && waiters.element().question() <= question) {
            any = true;
            waiters.remove().task().run();
        }
        return any;
    }

    private long waitedMillis() {
        return waiters.isEmpty() ? 0 : awakeMillis - waiters.element().sinceMillis();
    }
}
