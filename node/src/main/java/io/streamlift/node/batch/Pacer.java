package io.streamlift.node.batch;

import io.streamlift.node.host.Host;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Admits background work at the shard's {@link Pace}, in small batches. Appends notice a large one, and they notice a
 * trickle too, since every stream then pays for its own wake-ups, packets and flushes.
 *
 * <p>A wave spends two things. Copying costs the disk, by the byte. Starting a move, or any other round of elections,
 * costs the loops, and about the same for an empty stream as for a full one.
 */
public final class Pacer {
    // What a pace of 1 allows.
    private static final double BYTES_PER_SECOND = 32 << 20;
    private static final double STARTS_PER_SECOND = 1_400;

    private static final double UNPACED = 1 << 15;

    /** So that an operator's cap holds back a wave of empty streams too. */
    private static final int START_BYTES = 4 << 10;

    // The most that may be saved up. A lone copy must not lose what falls due while it waits for the disk.
    private static final double BURST_BYTES = 256 << 10;
    private static final double BURST_STARTS = 4;
    private static final double BURST_SECONDS = 0.010;

    private static final long BATCH_MILLIS = 8;

    /** With this many copies waiting for their next piece, more moves would only wait too. */
    private static final int MAX_WAITING_COPIES = 256;

    private final Host host;
    private final Turn turn;
    private final Stats stats;
    private final Pace pace = new Pace();
    private final Budget bytes = new Budget(BURST_BYTES, BURST_SECONDS);
    private final Budget starts = new Budget(BURST_STARTS, BURST_SECONDS);

    private final ArrayDeque<Runnable> urgentCopies = new ArrayDeque<>();
    private final ArrayDeque<Runnable> firstPieces = new ArrayDeque<>();
    private final ArrayDeque<Runnable> laterPieces = new ArrayDeque<>();
    private final ArrayDeque<Runnable> urgentStarts = new ArrayDeque<>();
    private final ArrayDeque<Runnable> otherStarts = new ArrayDeque<>();

    private long capBytesPerSecond;
    private boolean paced = true;
    private long refilledNanos;
    private boolean scheduled;
    private boolean limited;

    public Pacer(Host host, Turn turn, Stats stats) {
        this.host = host;
        this.turn = turn;
        this.stats = stats;
        this.refilledNanos = host.nanoTime();
    }

    /**
     * Runs one step of a copy when there is budget; the step then calls {@link #charge}. Each copy has at most one step
     * waiting and goes to the back for its next, so a giant holds up nobody. Most copies are one piece, so first pieces
     * go ahead.
     */
    public void admitCopy(Runnable step, boolean isFirst, boolean isUrgent) {
        admit(isUrgent ? urgentCopies : isFirst ? firstPieces : laterPieces, step);
    }

    /** Runs a step that sets off elections or rounds for one stream, when there is budget. */
    public void admitStart(Runnable step, boolean isUrgent) {
        admit(isUrgent ? urgentStarts : otherStarts, step);
    }

    public int waitingStarts() {
        return urgentStarts.size() + otherStarts.size();
    }

    public void charge(long copiedBytes) {
        bytes.spend((double) copiedBytes);
    }

    /** Takes the operator's limits. A cap of 0 is none. */
    public void limit(long cap, boolean byFeedback) {
        capBytesPerSecond = cap;
        paced = byFeedback;
    }

    /** Notes the {@link Strain} of a peer that is being given such work. */
    public void observePeer(int permille) {
        pace.observePeer(permille);
    }

    public void tick(long elapsedMillis, int ownPermille) {
        double spent = Math.max(bytes.takeSpent() / BYTES_PER_SECOND, starts.takeSpent() / STARTS_PER_SECOND);
        if (pace.steer(ownPermille, spent * 1e3 / elapsedMillis, limited)) {
            stats.count(Stat.PACER_CUTS);
        }
        limited = false;
        stats.set(Stat.COPY_BUDGET_BYTES_PER_SECOND, (long) bytesPerSecond());
    }

    private void admit(ArrayDeque<Runnable> queue, Runnable step) {
        queue.add(step);
        if (!scheduled) {
            scheduled = true;
            turn.defer(this::drain);
        }
    }

    private void drain() {
        long now = host.nanoTime();
        bytes.refill(bytesPerSecond(), now - refilledNanos);
        starts.refill(STARTS_PER_SECOND * pace(), now - refilledNanos);

        refilledNanos = now;
        for (Runnable step = next(); step != null; step = next()) {
            step.run();
        }
        scheduled = waitingStarts() > 0 || waitingCopies() > 0;
        if (scheduled) {
            limited = true;
            host.schedule(BATCH_MILLIS, this::drain);
        }
    }

    private @Nullable Runnable next() {

        if (starts.isOpen() && waitingStarts() > 0 && mayStart()) {
            starts.spend(1);
            bytes.spend(START_BYTES);
            return urgentStarts.isEmpty() ? otherStarts.remove() : urgentStarts.remove();
        }
        if (!bytes.isOpen()) {
            return null;
        }
        return !urgentCopies.isEmpty()
                ? urgentCopies.poll()
                : !firstPieces.isEmpty() ? firstPieces.poll() : laterPieces.poll();
    }

    /** Moves must not be opened faster than they can be finished, but one long copy must not keep them from opening. */
    private boolean mayStart() {
        int ahead = urgentStarts.isEmpty() ? waitingCopies() : urgentCopies.size();
        return ahead < MAX_WAITING_COPIES && bytes.owes() < 2 * BURST_BYTES && (bytes.isOpen() || waitingCopies() > 0);
    }

    private int waitingCopies() {
        return urgentCopies.size() + firstPieces.size() + laterPieces.size();
    }

    private double pace() {
        return paced ? pace.value() : UNPACED;
    }

    private double bytesPerSecond() {
        double rate = BYTES_PER_SECOND * pace();
        boolean capped = capBytesPerSecond > 0 && urgentCopies.isEmpty() && urgentStarts.isEmpty();
        return capped ? Math.min(rate, (double) capBytesPerSecond) : rate;
    }
}
