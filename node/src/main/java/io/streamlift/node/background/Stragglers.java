package io.streamlift.node.background;

import io.streamlift.protocol.cluster.NodeList;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Finds the targets of one shard's moves that would hold up the end of a job: those that are slow, demoted, or lost again and again. The
 * registry gives their streams to other nodes if that leaves no zone out. See journal/stragglers.md.
 */
final class Stragglers {
    /** A straggler is tried again after so long, and a loss is forgotten. */
    private static final long MEMORY_MILLIS = 30_000;

    /** By then the page of streams that was being asked for has come. */
    private static final long HEEDED_MILLIS = 200;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private static final class Target {
        long usedMillis;
        long lostMillis = NEVER;
        long failedMillis = NEVER;
        long straggledMillis = NEVER;
        long heededMillis = Long.MAX_VALUE;
        boolean alive = true;
    }

    private final BackgroundContext shard;
    private final IntConsumer passedOver;
    private final Map<Integer, Target> targets = new TreeMap<>();

    /** {@code passedOver} is told of each straggler once, when streams that are asked for anew should no longer have it as a target. */
    Stragglers(BackgroundContext shard, IntConsumer passedOver) {
        this.shard = shard;
        this.passedOver = passedOver;
    }

    void noteTargets(NodeList nodes) {
        for (int i = 0; i < nodes.size(); i++) {
            targets.computeIfAbsent(nodes.get(i), _ -> new Target()).usedMillis = shard.nowMillis();
        }
    }

    /** A node that is only demoted still does good work, so it is given more streams whenever it has no {@code backlog}. */
    NodeList list(IntPredicate backlog) {
        return NodeList.of(targets.entrySet().stream()
                .filter(target -> isRecent(target.getValue().failedMillis)
                        || (isRecent(target.getValue().straggledMillis) && backlog.test(target.getKey())))
                .mapToInt(Map.Entry::getKey)
                .toArray());
    }

    /** Judging a node keeps it pinged, so that is done only while moves wait. A node that is slow itself is held up by no other. */
    void tick(boolean movesWait) {
        targets.values().removeIf(target -> !isRecent(Math.max(target.usedMillis, target.straggledMillis)));
        if (movesWait && !shard.peers.health.isSlow(shard.self())) {
            new TreeMap<>(targets).forEach(this::judge);
        }
    }

    private void judge(int node, Target target) {
        long now = shard.nowMillis();
        boolean alive = shard.peers.answersInTime(node);
        boolean lost = target.alive && !alive;
        boolean fails = (lost && isRecent(target.lostMillis)) || shard.peers.health.isSlow(node);
        target.failedMillis = fails ? now : target.failedMillis;
        if (fails || shard.peers.health.isDemoted(node)) {
            target.heededMillis = isRecent(target.straggledMillis) ? target.heededMillis : now + HEEDED_MILLIS;
            target.straggledMillis = now;
        }
        target.lostMillis = lost ? now : target.lostMillis;
        target.alive = alive;
        if (now >= target.heededMillis) {
            target.heededMillis = Long.MAX_VALUE;
            passedOver.accept(node);
        }
    }

    private boolean isRecent(long millis) {
        return shard.nowMillis() - millis < MEMORY_MILLIS;
    }
}
