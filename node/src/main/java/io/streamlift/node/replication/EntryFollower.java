package io.streamlift.node.replication;

import io.streamlift.node.dedup.EarlyIds;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.node.peer.Entry;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Rows;
import io.streamlift.node.row.RowTable;
import io.streamlift.node.stats.Stat;

/**
 * Takes the entries that need no judgement, and answers each with a bit. Following is then one test: the follower is proven,
 * has the entry's record and ballot, and its log ends where the entry begins. Any other entry is for the {@link Acceptor}.
 */
public final class EntryFollower {
    private final ReplicationContext shard;
    private final Landings landings;

    public EntryFollower(ReplicationContext shard) {
        this.shard = shard;
        this.landings = new Landings(shard);
    }

    /** Says whether the stream has a row, and that has dealt with the entry. */
    public boolean followAsRow(Sender leader, PeerMessage.Flown flown) {
        Entry entry = flown.entry();
        Rows rows = shard.rows;
        int row = rows.find(entry.stream());
        // A row was proven when it was folded, and only a retirement can have changed that.
        if (row == RowTable.NONE
                || !rows.group(row).equals(entry.group())
                || rows.end(row) != entry.position()
                || rows.expiredBelow(row) < entry.expiredBelow()
                || shard.membership.view().needsRetiredDisk(entry.group().record())
                || !rows.hasRoomFor(row, entry.events())) {
            return false;
        }
        if (!sheds(entry, shard.disk.isBehind())) {
            rows.write(row, entry.stream(), entry.events(), entry.committed());
            noteIfLate(leader, entry);
            shard.stats.add(Stat.ENTRIES_ON_ROWS, Math.min(1, entry.events().count()));
            answer(leader, flown, rows.lastBatch(row));
        }
        return true;
    }

    /** Says whether the replica has dealt with the entry. */
    public boolean follow(Sender leader, PeerMessage.Flown flown, Replica replica) {
        Entry entry = flown.entry();
        ReplicaState state = replica.state();
        LogSlice slice = entry.slice();
        if (!state.record().equals(entry.group().record())
                || !state.promised().equals(entry.group().ballot())
                || !state.log().last().equals(slice.after())
                || !state.record().quorum().contains(shard.self())
                || state.hasLeft()
                || !shard.membership.requiredPeers(state).isEmpty()) {
            return false;
        }
        if (!sheds(entry, shard.disk.isBehind(replica))) {
            shard.replicas.expire(replica, entry.expiredBelow());
            shard.replicas.accept(replica, slice, SliceNotes.NONE);
            noteIfLate(leader, entry);
            answer(leader, flown, replica.lastBatch());
            EarlyIds.followed(shard.dedup, replica, slice);
        }
        return true;
    }

    private void noteIfLate(Sender leader, Entry stored) {
        if (shard.replicas.lateArrivals.isLate(leader)) {
            shard.replicas.lateArrivals.note(
                    leader, stored.stream(), stored.group().record(), stored.slice(), Births.NONE);
        }
    }

    /** Events for which there is no room are as good as lost. The leader finds out, and sends them again. */
    private boolean sheds(Entry entry, boolean diskIsBehind) {
        boolean sheds = entry.events().count() > 0 && (diskIsBehind || !shard.disk.hasRoomForReplication());
        if (sheds) {
            shard.stats.count(Stat.PIECES_SHED);
        }
        return sheds;
    }

    private void answer(Sender leader, PeerMessage.Flown flown, long batch) {
        if (flown.entry().events().count() > 0) {
            shard.stats.count(Stat.ENTRIES_FOLLOWED);
            shard.pacer.pace.observeAppend();
        }
        landings.add(leader, flown, batch);
    }
}
