package io.streamlift.node.leader;

import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Rows;
import io.streamlift.node.row.RowRole;
import io.streamlift.node.row.RowTable;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;

/**
 * Hands over the rows that a demoted node leads and that have lately been written, without waiting for their next appends. Most
 * streams in use get an append every few minutes, so for that long a large share of all appends would otherwise wait for an
 * election. Other streams go when they are asked for. See journal/demotion.md.
 */
final class DemotedRows {
    /** Streams and their tails. This is 2,000 a second, which the node's several peers share. */
    private static final int HANDED_PER_TICK = 100;

    private static final int VISITS_PER_TICK = 4_000;
    private static final long BETWEEN_ROUNDS_MILLIS = 2_000;

    private final LeaderContext shard;
    private final Leaders leaders;
    private int hand;
    private int room;
    private long nextRoundMillis = Long.MIN_VALUE;

    DemotedRows(LeaderContext shard, Leaders leaders) {
        this.shard = shard;
        this.leaders = leaders;
    }

    void tick() {
        if (!shard.peers.health.isDemoted(shard.self()) || shard.nowMillis() < nextRoundMillis) {
            return;
        }
        room = Math.min(0, room) + HANDED_PER_TICK;
        for (int visits = 0; visits < VISITS_PER_TICK && room > 0; visits++) {
            int row = shard.rows.next(hand);
            if (row == RowTable.NONE) {
                hand = 0;
                nextRoundMillis = shard.nowMillis() + BETWEEN_ROUNDS_MILLIS;
                return;
            }
            hand = row + 1;
            if (shouldGo(row)) {
                handOver(row);
            }
        }
    }

    /** Only a row that this node leads has ids, and they are those of its last minutes' appends. */
    private boolean shouldGo(int row) {
        RowRole role = shard.rows.role(row);
        return role != null
                && role.idBytes() > 0
                && shard.rows.openSlot(row) == Rows.NOT_OPEN
                && leaders.handovers.wouldAsSlow(shard.rows.group(row).record());
    }

    private void handOver(int row) {
        Replica replica = shard.cache.get(shard.rows.stream(row));
        Leader leader = replica == null ? null : leaders.current(replica);
        room--;
        if (leader != null) {
            int successor = leaders.handovers.fitterThan(leader);
            if (successor != NodeList.NOBODY) {
                room -= leader.tailCount();
                shard.stats.count(Stat.HANDOVERS_FOR_JITTER);
                leader.handOver(successor);
            }
        }
    }
}
