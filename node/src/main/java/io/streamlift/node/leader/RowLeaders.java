package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.dedup.RecentIds;
import io.streamlift.node.dedup.RetryDetector;
import io.streamlift.node.log.Group;
import io.streamlift.node.outbox.Receipt;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Rows;
import io.streamlift.node.replication.Voters;
import io.streamlift.node.row.RowRole;
import io.streamlift.node.row.RowTable;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes appends to the rows that this node leads, with no {@link Leader}. It only ever says yes: an append that might be a
 * retry, conflict, be refused or belong elsewhere is left for a leader to judge, and so unfolds its row.
 */
public final class RowLeaders {
    private final LeaderContext shard;
    private final Leaders leaders;
    private final OpenRows open;

    /** For the groups that were used since the last tick. No row's member needs another, so they can be shared. */
    private final Map<Group, Voters> voters = new HashMap<>();

    RowLeaders(LeaderContext shard, Leaders leaders) {
        this.shard = shard;
        this.leaders = leaders;
        open = new OpenRows(shard.rows);
        shard.folder.onUnfolded(this::unfolded);
    }

    /** Writes the append and answers it in time, or else does nothing. Says which. */
    public boolean append(Call call, Request.Append append) {
        Rows rows = shard.rows;
        int row = rows.find(append.stream());
        // Only a row that this node leads has ids.
        RecentIds known = row == RowTable.NONE ? null : idsOf(rows.role(row));
        if (known == null) {
            return false;
        }
        StreamRecord record = rows.group(row).record();
        long end = rows.end(row);
        long idBytes = known.sizeBytes();
        long nowMillis = shard.nowMillis();
        boolean plain = !append.isImport()
                && append.epoch() <= record.epoch()
                && Admission.judge(shard, record, end, append) == Admission.Verdict.ADMITTED
                && rows.hasRoomFor(row, append.events())
                && shard.idBudget.mayGrow(idBytes)
                && call.ageMillis(nowMillis) < OpenRow.LOSS_MILLIS
                && mayGoOnLeading(record)
                && RetryDetector.isSurelyNew(shard.dedup, record, known, append.events());
        if (plain) {
            EventBlock events = Admission.stamp(shard, call, append, known, end);
            rows.idsGrew(idBytes, known.sizeBytes());
            shard.stats.count(Stat.APPENDS_ON_ROWS);
            OpenRow opened = open.of(row);
            if (opened == null) {
                opened = new OpenRow(shard, row, append.stream(), votersOf(rows.group(row)), open);
                open.add(opened);
            }
            opened.append(call, events, nowMillis);
        }
        return plain;
    }

    /** Takes a member's bit for an entry, whether a row or a leader sent it. */
    public void landed(Sender sender, Receipt receipt) {
        if (!(receipt instanceof OpenRow.Append append && append.landed(sender.node()))) {
            Replica replica = shard.cache.peek(receipt.stream);
            Leader leader = replica == null ? null : Leaders.of(replica);
            if (leader != null) {
                leader.answered(sender, receipt.toAck());
            }
        }
    }

    /** Hands every row that has calls or tails to a leader. */
    void unfoldAll() {
        shard.folder.unfoldTailed();
        unfold(_ -> true);
    }

    void tick() {
        voters.clear();
        long now = shard.nowMillis();
        unfold(row -> row.isOverdue(now));
    }

    private Voters votersOf(Group group) {
        return voters.computeIfAbsent(group, each -> new Voters(each.record(), false));
    }

    private void unfold(Predicate<OpenRow> test) {
        open.select(test).forEach(row -> shard.cache.get(row.stream));
    }

    /** Whether a leader would neither hold appends back nor give the stream to another member. */
    private boolean mayGoOnLeading(StreamRecord record) {
        NodeList quorum = record.quorum();
        for (int i = 0; i < quorum.size(); i++) {
            int node = quorum.get(i);
            if (node != shard.self() && shard.peers.isAlive(node) && shard.peers.isCongested(node)) {
                return false;
            }
        }
        return leaders.canReachMajority(record)
                && !shard.peers.health.isCutOffFrom(record)
                && !shard.membership.view().needsRecovery(record)
                && !Successors.isPreferredReady(shard, record)
                && !leaders.handovers.wouldAsSlow(record);
    }

    private void unfolded(int row, Replica replica, @Nullable RowRole role) {
        RecentIds ids = idsOf(role);
        if (ids != null) {
            replica.setRole(new QuiescedLeader(shard, replica, ids));
        }
        OpenRow opened = open.of(row);
        RowTails tails = role instanceof RowTails some && some.hasTails() ? some : null;
        if (opened == null && tails == null) {
            return;
        }
        Leader leader = new Leader(shard, leaders, replica);
        if (opened == null) {
            leader.resume();
        } else {
            shard.stats.count(Stat.ROWS_TAKEN_UP);
            open.remove(opened);
            leader.takeUp(opened);
        }
        if (tails != null) {
            leader.takeUp(tails);
        }
    }

    static @Nullable RecentIds idsOf(@Nullable RowRole role) {
        return role instanceof RowTails tails ? tails.ids : (RecentIds) role;
    }
}
