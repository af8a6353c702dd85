package io.streamlift.node.outbox;

import io.streamlift.node.loop.Turn;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.registry.WitnessSet;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Has one shard's journal position witnessed, for the streams that have no other replica to notice what this disk forgets (P5).
 * It asks the node's {@link WitnessSet} once a turn, and the registry as well when the panel is slow or too few of it are alive.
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
    private WitnessSet panel;

    /** The last question that each member has answered. An answer covers all earlier questions. */
    private long[] answers;

    private long position;
    private long awaitingFlush;
    private long asked;
    private long askedMillis;
    private boolean due;
    private boolean needsRegistry;
    private boolean askingRegistry;

    /** Advances by ticks, so that a node which was itself paused does not blame its witnesses. */
    private long awakeMillis;

    public WitnessClient(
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
        panel = membership.firstPanel();
        answers = new long[panel.members().size()];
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
        return waitedMillis() >= STUCK_MILLIS
                || (registryClient.isOutOfTouch() && panel.members().count(peers::answers) < panel.needed());
    }

    public long panelVersion() {
        return panel.version();
    }

    /** Takes the panel if it is newer. From now on the last one's answers do not count. */
    public void offer(WitnessSet other) {
        if (other.version() > panel.version()) {
            panel = other;
            answers = new long[panel.members().size()];
            askSoon();
        }
    }

    public void answered(int member, PeerMessage.Attested answer) {
        if (answer.panel() != panel.version()) {
            return;
        }
        for (int i = 0; i < answers.length; i++) {
            if (panel.members().get(i) == member) {
                answers[i] = Math.max(answers[i], answer.question());
                long[] sorted = answers.clone();
                Arrays.sort(sorted);
                needsRegistry &= !release(sorted[sorted.length - panel.needed()]);
            }
        }
    }

    public void tick(long elapsedMillis) {
        awakeMillis += elapsedMillis;
        if (registryClient.isOutOfTouch()) {
            panel.members().stream().forEach(peers::watch);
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
        if (!due) {
            return;
        }
        due = false;
        asked++;
        askedMillis = awakeMillis;
        int alive = 0;
        for (int i = 0; i < answers.length; i++) {
            int member = panel.members().get(i);
            if (peers.answers(member)) {
                alive++;
                peers.send(member, new PeerMessage.Attest(shard, panel.version(), asked, position));
            }
        }
        needsRegistry |= alive < panel.needed();
        askRegistry();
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
