package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.dedup.RecentIds;
import io.streamlift.node.dedup.RetryDetector;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.stream.EventBlock;

/**
 * The rule for whether a leader writes an append that is not a retry. Rows and replicas both ask it. {@link RowLeaders}
 * only acts on a yes, and otherwise unfolds the row, so that {@link Appends} asks again and gives the reason.
 *
 * <p>Whether the loop has the memory for the append depends on the stream's form, so each caller sees to that itself.
 */
final class Admission {
    /** A new condition takes a new verdict, and {@link Appends} fails the static checks until it answers that. */
    enum Verdict {
        ADMITTED,
        WRONG_EPOCH,
        ON_STANDBY,
        RESTORE_UNFINISHED,
        WRONG_POSITION,
        ERASES_NO_EVENT,
        MAY_REPEAT_UNRESTORED,
        LEADER_DISK_FULL,
        QUORUM_DISKS_FULL,
        WITNESSES_STUCK
    }

    private Admission() {}

    /** Judges an append to a log that ends there. It changes nothing, since one append may be judged twice. */
    static Verdict judge(LeaderContext shard, StreamRecord record, long end, Request.Append append) {
        if (append.onlyInEpoch() != 0 && append.onlyInEpoch() != record.epoch()) {
            return Verdict.WRONG_EPOCH;
        }
        // Only a mirror names an epoch.
        if (record.recovery().isStandby() && append.onlyInEpoch() == 0) {
            return Verdict.ON_STANDBY;
        }
        // Before the position, since the end of half a stream is no answer to a writer's condition.
        if (record.recovery().isUnfinishedAt(end) && !append.isImport()) {
            return Verdict.RESTORE_UNFINISHED;
        }
        if (!Request.isAsExpected(append.expected(), record.retention(), end)) {
            return Verdict.WRONG_POSITION;
        }
        if (append.isErasure() && !ErasureRule.allows(append, record.retention(), end)) {
            return Verdict.ERASES_NO_EVENT;
        }
        // An append that names the end as its position cannot have been stored before it.
        if (append.expected() != end && RetryDetector.mayRepeatUnrestored(shard.dedup, record, append.events())) {
            return Verdict.MAY_REPEAT_UNRESTORED;
        }
        // A mirror that cannot report stops, and would then pass on no deletion that makes room.
        boolean usesReserve = Standby.owns(append.stream());
        if (!shard.disk.hasRoomForAppends() && !usesReserve) {
            return Verdict.LEADER_DISK_FULL;
        }
        if (shard.peers.health.lackRoom(record.quorum()) && !usesReserve) {
            return Verdict.QUORUM_DISKS_FULL;
        }
        if (shard.soleMember.isAllOf(record.quorum()) && shard.witnessClient.isStuck()) {
            return Verdict.WITNESSES_STUCK;
        }
        return Verdict.ADMITTED;
    }

    /** Gives an admitted append its position, and returns the events that must now be written there. */
    static EventBlock stamp(LeaderContext shard, Call call, Request.Append append, RecentIds known, long end) {
        shard.stats.count(Stat.APPENDS);
        shard.meter.appended(append.stream());

        EventBlock stamped = changeableEventsOf(call, append);
        stamped.stamp(Math.max(1, shard.host.wallMillis()), known.latestTimeMillis());
        known.add(end, stamped, shard.clock.now() + Limits.ID_MEMORY_MILLIS);
        call.markWritten();
        return stamped;
    }

    /** If an earlier ballot wrote this call, its bytes may still be in a log, and must not change there. */
    static EventBlock changeableEventsOf(Call call, Request.Append append) {
        return call.isWritten() ? EventBlock.decode(append.events().bytes().clone()) : append.events();
    }
}
