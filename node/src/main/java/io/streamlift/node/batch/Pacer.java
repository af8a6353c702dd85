package io.streamlift.node.batch;

import io.streamlift.node.host.Host;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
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

    /** What a wave may spend on a slow node, for each shard that sends to it. It is more than nothing, so that the wave ends. */
    private static final double TRICKLE_BYTES_PER_SECOND = 256 << 10;

    private record Piece(int sizeBytes, Runnable step) {}

    /** The copies that wait for one slow node. */
    private static final class Trickle {
        final Budget bytes = new Budget(START_BYTES, 0.1);
        final ArrayDeque<Piece> pieces = new ArrayDeque<>();
    }

    private final Host host;
    private final Turn turn;
    private final Stats stats;
    private final IntPredicate isSlow;
    private final Map<Integer, Trickle> trickles = new LinkedHashMap<>();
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

    /** {@code isSlow} says whether a copy to that node would burden a slow one, be it that or this. */
    public Pacer(Host host, Turn turn, Stats stats, IntPredicate isSlow) {
        this.isSlow = isSlow;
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

    /** As {@link #admitCopy}, for a wave's copy to that node, of about that many bytes. */
    public void admitWaveCopy(int node, int sizeBytes, Runnable step, boolean isFirst) {
        if (spares(node)) {
            trickleTo(node).pieces.add(new Piece(sizeBytes, step));
        } else {
            admitCopy(step, isFirst, false);
        }
    }

    /** Whether a wave may begin another move onto that node now. If so, that is counted. */
    public boolean mayMoveOnto(int node) {
        if (!spares(node)) {
            return true;
        }
        Trickle trickle = trickleTo(node);
        boolean room = trickle.bytes.isOpen() && trickle.pieces.isEmpty();
        trickle.bytes.spend(room ? 4 * START_BYTES : 0);
        return room;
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
        trickles.entrySet().removeIf(each -> !release(each.getKey(), each.getValue(), elapsedMillis));
        stats.set(Stat.COPY_BUDGET_BYTES_PER_SECOND, (long) bytesPerSecond());
    }

    private boolean spares(int node) {
        return paced && isSlow.test(node);
    }

    private Trickle trickleTo(int node) {
        return trickles.computeIfAbsent(node, _ -> new Trickle());
    }

    /** Passes on the pieces that are due, or all if the node is no longer spared. Returns whether it still is. */
    private boolean release(int node, Trickle trickle, long elapsedMillis) {
        boolean spared = spares(node);
        trickle.bytes.refill(TRICKLE_BYTES_PER_SECOND, elapsedMillis * 1_000_000);
        while (!trickle.pieces.isEmpty() && (!spared || trickle.bytes.isOpen())) {
            Piece piece = trickle.pieces.remove();
            trickle.bytes.spend(piece.sizeBytes());
            admitCopy(piece.step(), false, false);
        }
        return spared;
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
