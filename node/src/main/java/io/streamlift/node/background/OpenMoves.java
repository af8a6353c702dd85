package io.streamlift.node.background;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.background.MoveTask.Route;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Sealer;
import io.streamlift.protocol.budget.CompletionWindow;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The moves that one shard has begun and not yet seen end. Each route has a window that follows its promotions. So starved nodes are
 * given no more than they finish, and a slow target holds up only the streams that go to it. All routes together
 * keep within the shard's part of the share that the registry gives the node.
 */
final class OpenMoves {
    /** A route begins with this share of the loop's least window at the registry. That is 16 moves, and fewer among over 500 loops. */
    private static final int LEAST_DIVISOR = 4;

    private static final int MOST_FOR_A_ROUTE = 1_024;
    private static final int MOST = 2 * MOST_FOR_A_ROUTE;

    /** How long a move may take. That covers three answers of a distant registry, and is well within the time after which a joint ballot is aborted. */
    private static final long WANTED_MILLIS = 2_000;

    /** The job's pass waits no longer for a move, and a long copy then gives up its place, so that giants hold up nobody. */
    private static final long PASS_MILLIS = 5_000;

    /** Any move gives up its place in the end, since a few that can never finish must not close their route. */
    private static final long PLACE_MILLIS = 60_000;

    /** A starved member misses its pings for less than this. */
    private static final long ABSENT_MILLIS = 3_000;

    private static final class Open {
        final MoveTask task;
        final CompletionWindow window;
        final Share share;
        final long sinceMillis;
        long reviewedMillis;
        boolean holdsUpPass = true;

        Open(MoveTask task, CompletionWindow window, Share share, long nowMillis) {
            this.task = task;
            this.window = window;
            this.share = share;
            sinceMillis = nowMillis;
            reviewedMillis = nowMillis;
        }

        void releasePass() {
            if (holdsUpPass) {
                holdsUpPass = false;
                task.done().run();
            }
        }
    }

    /** The open moves of waves, or those of repair. */
    private static final class Share {
        int most = MOST;
        int open;
    }

    private final Share ofWaves = new Share();
    private final Share ofRepair = new Share();
    private final BackgroundContext shard;
    private final Runnable roomMade;
    private final Map<Route, CompletionWindow> windows = new HashMap<>();

    /** In the order of their last reviews. */
    private final LinkedHashMap<StreamName, Open> moves = new LinkedHashMap<>();

    OpenMoves(BackgroundContext shard, Runnable roomMade) {
        this.shard = shard;
        this.roomMade = roomMade;
    }

    boolean hasRoom(Route route) {
        CompletionWindow window = windows.get(route);
        Share share = shareOf(route.urgent());
        return moves.size() < MOST && share.open < share.most && (window == null || !isFull(window, share));
    }

    /** Takes how many the shard may have open, or {@link Job#NO_LIMIT}. */
    void limit(int forWaves, int forRepair) {
        ofWaves.most = forWaves == Job.NO_LIMIT ? MOST : forWaves;
        ofRepair.most = forRepair == Job.NO_LIMIT ? MOST : forRepair;
        roomMade.run();
    }

    private Share shareOf(boolean urgent) {
        return urgent ? ofRepair : ofWaves;
    }

    /** One route takes half of the share at most, so that a target which stops leaves the others room. */
    private static boolean isFull(CompletionWindow window, Share share) {
        return window.isFull() || 2 * window.open() >= share.most;
    }

    int size() {
        return moves.size();
    }

    @Nullable
    MoveTask taskOf(StreamName stream) {
        Open move = moves.isEmpty() ? null : moves.get(stream);
        return move == null ? null : move.task;
    }

    /**
     * Says whether the task is to go ahead, which it is not while its stream's move is young. A move that an earlier pass has stopped
     * waiting for is taken over, and keeps its place.
     */
    boolean open(MoveTask task, Route route) {
        StreamName stream = task.item().stream();
        Open earlier = moves.get(stream);
        if (earlier == null) {
            CompletionWindow window = windows.computeIfAbsent(
                    route,
                    _ -> new CompletionWindow(
                            Math.ceilDiv(shard.registryClient.window.least(), LEAST_DIVISOR), MOST_FOR_A_ROUTE));
            window.began();
            Share share = shareOf(route.urgent());
            share.open++;
            moves.put(stream, new Open(task, window, share, shard.nowMillis()));
        } else if (earlier.holdsUpPass) {
            return false;
        } else {
            Open again = new Open(task, earlier.window, earlier.share, earlier.sinceMillis);
            again.reviewedMillis = shard.nowMillis();
            moves.putLast(stream, again);
        }
        return true;
    }

    void close(MoveTask task, boolean promoted) {
        StreamName stream = task.item().stream();
        if (task.equals(taskOf(stream))) {
            Open move = requireNonNull(moves.remove(stream));
            boolean wasFull =
                    moves.size() == MOST - 1 || move.share.open == move.share.most || isFull(move.window, move.share);
            move.share.open--;
            if (promoted) {
                move.window.finished((double) (shard.nowMillis() - move.sinceMillis), WANTED_MILLIS);
            } else {
                move.window.abandoned();
            }
            move.releasePass();
            if (wasFull) {
                roomMade.run();
            }
        }
    }

    /** A route with nothing open or {@code awaited} begins afresh. */
    void tick(Predicate<Route> awaited) {
        long now = shard.nowMillis();
        while (!moves.isEmpty() && now - moves.firstEntry().getValue().reviewedMillis > PASS_MILLIS) {
            Open move = moves.firstEntry().getValue();
            if (now - move.sinceMillis < PLACE_MILLIS && isShort(move.task) && hasMajority(move.task)) {
                move.reviewedMillis = now;
                moves.putLast(move.task.item().stream(), move);
                move.releasePass();
                // Another member may have ended it, and its notice been lost.
                shard.records.refresh(move.task.item().stream());
            } else {
                close(move.task, false);
            }
        }
        windows.entrySet().removeIf(route -> route.getValue().open() == 0 && !awaited.test(route.getKey()));
    }

    /** A move that lacks one can neither advance nor abort, and costs the node nothing while it waits. */
    private boolean hasMajority(MoveTask task) {
        StreamRecord record = task.item().record();
        return !shard.membership.view().needsRecovery(record)
                && record.quorum()
                        .majority(node -> shard.peers.isAlive(node) || shard.peers.isLatelyLost(node, ABSENT_MILLIS));
    }

    /** A plan that is still with the registry has no replica in memory yet. */
    private boolean isShort(MoveTask task) {
        Replica replica = shard.cache.peek(task.item().stream());
        return replica == null || replica.state().copyBytes() < Sealer.LONG_BYTES;
    }
}
