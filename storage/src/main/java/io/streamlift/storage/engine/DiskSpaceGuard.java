package io.streamlift.storage.engine;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.upkeep.StateRoom;
import java.util.function.LongSupplier;

/**
 * Divides the end of the disk, so that it does not fill. As free space shrinks, first new appends are refused, then
 * events from other leaders, and then merges are given up. What remains is for spilling and for a restart. Events
 * never get the {@link StateRoom}, since what goes on without them writes states.
 */
final class DiskSpaceGuard {
    /** The journal's next segment, the copy of one that a restart makes, and one for what is in flight. */
    private static final int RESERVED_SEGMENTS = 3;

    /** A peak ends when the room for appends has shrunk to this many of its buffers, so the end of the disk is reached as without one. */
    private static final int PEAK_BUFFERS = 4;

    private final Volume volume;
    private final SealedStore store;
    private final LongSupplier journalEnd;
    private final EngineSettings settings;
    private final StateRoom stateRoom;

    DiskSpaceGuard(Volume volume, SealedStore store, LongSupplier journalEnd, EngineSettings settings) {
        this.volume = volume;
        this.store = store;
        this.journalEnd = journalEnd;
        this.settings = settings;
        stateRoom = new StateRoom(store);
    }

    /** Appends stop first, so that followers with disks like their leader's can still take all that it has taken. */
    boolean isEnoughForAppends(long backlogBytes) {
        return spareBytesAfter(backlogBytes)
                >= rewriteBytes() + settings.store().tableBytes();
    }

    boolean isEnoughForPeak() {
        return isEnoughForAppends(PEAK_BUFFERS * settings.store().peakBufferBytes() / 2);
    }

    boolean isEnoughForReplication(long backlogBytes) {
        return spareBytesAfter(backlogBytes) >= rewriteBytes();
    }

    /** What merges may use. All that is only in the journal or in memory has yet to be written to tables. */
    long spareBytes() {
        long unspilled =
                Math.max(journalEnd.getAsLong() - store.durableProgress().replayFrom(), store.bufferedBytes());
        return spareBytesWhileSpillsWait() - unspilled;
    }

    long spareBytesWhileSpillsWait() {
        return volume.freeBytes()
                - (long) RESERVED_SEGMENTS * settings.geometry().segmentBytes();
    }

    /** A backlog is written twice, to the journal and to a table. */
    private long spareBytesAfter(long backlogBytes) {
        return spareBytes() - stateRoom.bytes() - 2 * backlogBytes;
    }

    /** Deleted history gives its space back only when its table is rewritten. */
    long rewriteBytes() {
        return Math.max(settings.store().tableBytes(), store.largestTableBytes());
    }
}
