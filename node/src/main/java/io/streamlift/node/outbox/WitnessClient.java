package io.streamlift.node.outbox;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.registry.WitnessSet;
import java.util.ArrayDeque;

/**
 * Has one shard's journal position witnessed, for the streams that have no other replica to notice what this disk forgets (P5).
 * It asks the node's {@link WitnessPanel} once a turn, and the registry as well when the panel is slow or too few of it are alive.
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
    private WitnessPanel panel;

    private long position;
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
        panel = new WitnessPanel(membership.firstPanel(), peers);
    }

    /** Returns what to run after a flush, for the task to run once all that is durable by then has been witnessed. Tasks run in order. */
    public Runnable onceWitnessed(Runnable task) {
        awaitingFlush++;
        return () -> {
            awaitingFlush--;
            position = journal.durablePosition();
            afterConfirmed(task);
        };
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
        if (answer.panel() == panel.version()) {
            panel.answered(member, answer.question(), turn.nowNanos());
            needsRegistry &= !release(panel.confirmed());
        }
    }

    public void tick(long elapsedMillis) {
        awakeMillis += elapsedMillis;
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
            panel.ask(asked, turn.nowNanos(), this::send);
            wakeToHedge();
        }
    }

    private void send(int member) {
        stats.count(Stat.WITNESS_QUESTIONS);
        peers.send(member, new PeerMessage.Attest(shard, panel.version(), asked, position));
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
            registryClient.witnessNow(witnessed -> {
                askingRegistry = false;
                if (witnessed) {
                    release(question);
                    askRegistry();
                }
            });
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
