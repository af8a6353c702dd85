package io.streamlift.storage.engine;

import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.upkeep.Upkeep;
import java.time.InstantSource;

/** What the shards share once start-up is over. Seals pass from the sealer through the flusher to the upkeep. */
final class Running implements Flusher.Listener {
    final Journal journal;
    final Sealer sealer;
    final Flusher flusher;
    final Upkeep upkeep;
    private final DiskSpaceGuard room;

    Running(
            Journal journal,
            SealedStore store,
            Volume volume,
            EngineSettings settings,
            Workers workers,
            InstantSource clock) {
        this.journal = journal;
        room = new DiskSpaceGuard(volume, store, journal::durablePosition, settings);
        flusher = new Flusher(store, journal, settings, workers, clock, this);
        sealer = new Sealer(journal, store, workers.sealer(), flusher::consider);
        upkeep = new Upkeep(
                store,
                settings.upkeep(),
                workers.merger(),
                workers.scheduler(),
                clock,
                room::spareBytes,
                flusher::consider);
        if (!room.isEnoughForAppends(0)) {
            upkeep.makeRoom(room::spareBytesWhileSpillsWait, room.rewriteBytes());
        }
        flusher.consider();
    }

    boolean hasRoomForAppends(long backlogBytes) {
        return !upkeep.isStarved() && room.isEnoughForAppends(backlogBytes);
    }

    boolean hasRoomForReplication(long backlogBytes) {
        return !upkeep.isStarved() && room.isEnoughForReplication(backlogBytes);
    }

    @Override
    public void bufferEmptied() {
        sealer.wake();
    }

    @Override
    public void spilled(boolean awaited) {
        upkeep.spilled(awaited);
        if (!room.isEnoughForAppends(0)) {
            journal.shrink();
            upkeep.makeRoom(room::spareBytesWhileSpillsWait, room.rewriteBytes());
        }
    }

    @Override
    public boolean isCrowded() {
        return upkeep.isCrowded();
    }

    @Override
    public boolean isMakingRoom() {
        return upkeep.isMakingRoom();
    }
}
