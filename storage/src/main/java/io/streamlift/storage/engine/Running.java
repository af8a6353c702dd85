package io.streamlift.storage.engine;

import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.upkeep.Upkeep;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** What the shards share once start-up is over. Seals pass from the sealer through the flusher to the upkeep. */
final class Running implements Flusher.Listener {
    final Journal journal;
    final Sealer sealer;
    final Flusher flusher;
    final Upkeep upkeep;
    final StatementLog statements;
    final Wipe wipe;
    final PeakMonitor peak;
    private final SealedStore store;
    private final DiskSpaceGuard room;
    private final long retryGrowthBytes;

    /** The least spare room that has been seen since room was last to be made. */
    private final AtomicLong leastSpareBytes = new AtomicLong(Long.MAX_VALUE);

    Running(
            Journal journal,
            SealedStore store,
            WitnessStore witnesses,
            Volume volume,
            EngineSettings settings,
            Workers workers,
            InstantSource clock) {
        this.journal = journal;
        this.store = store;
        retryGrowthBytes = settings.store().tableBytes() / 4;
        room = new DiskSpaceGuard(volume, store, journal::durablePosition, settings);
        flusher = new Flusher(store, journal, witnesses, settings, workers, clock, this);
        sealer = new Sealer(journal, store, workers.sealer(), flusher::consider);
        statements = new StatementLog(journal, sealer, room, workers.scheduler());
        upkeep = new Upkeep(
                store, settings.upkeep(), workers.merger(), workers.scheduler(), clock, room::spareBytes, () -> {
                    // Or the room that the merge itself has given back would later look like growth.
                    volume.measureFree();
                    flusher.consider();
                });
        wipe = new Wipe(this, volume.folder(), settings.geometry(), workers);
        peak = new PeakMonitor(
                settings.geometry().peakBytesPerSecond(),
                journal::durablePosition,
                room::isEnoughForPeak,
                workers.scheduler(),
                this::setPeak);
        if (!room.isEnoughForAppends(0)) {
            makeRoom();
        }
        flusher.consider();
    }

    private void setPeak(boolean on) {
        journal.setPeak(on);
        store.setPeak(on);
        upkeep.setPeak(on);
        sealer.wake();
    }

    Map<String, Long> metrics() {
        return Map.ofEntries(
                Map.entry("journal_position_bytes", journal.durablePosition()),
                Map.entry("journal_written_bytes_total", journal.writtenBytes()),
                Map.entry("journal_flushes_total", journal.flushes()),
                Map.entry("journal_segment_waits_total", journal.segmentWaits()),
                Map.entry("store_peak", peak.isPeak() ? 1L : 0L),
                Map.entry("store_state_runs", (long) store.runs(Tree.STATES).size()),
                Map.entry("store_history_runs", (long) store.runs(Tree.HISTORY).size()),
                Map.entry("store_merge_backlog_bytes", upkeep.backlogBytes()),
                Map.entry("store_spilled_bytes_total", store.spilledBytes()),
                Map.entry("store_merged_bytes_total", upkeep.writtenBytes()),
                Map.entry("store_index_cache_bytes", store.cache().sizeBytes()),
                Map.entry("store_index_cache_misses_total", store.cache().misses()),
                Map.entry("store_scrub_age_seconds", upkeep.scrubAgeMillis() / 1000));
    }

    boolean hasRoomForAppends(long backlogBytes) {
        if (!room.isEnoughForAppends(backlogBytes)) {
            retryIfRoomHasGrown();
            return false;
        }
        return !upkeep.isStarved();
    }

    /** A node that refuses appends soon stops spilling, so nothing else would repeat a merge that had too little room. */
    private void retryIfRoomHasGrown() {
        if (upkeep.isMakingRoom()) {
            return;
        }
        long spare = room.spareBytesWhileSpillsWait();
        long least = leastSpareBytes.accumulateAndGet(spare, Math::min);
        if (spare - least >= retryGrowthBytes && leastSpareBytes.compareAndSet(least, spare)) {
            flusher.unlessSpilling(this::makeRoom);
        }
    }

    private void makeRoom() {
        leastSpareBytes.set(room.spareBytesWhileSpillsWait());
        upkeep.makeRoom(room::spareBytesWhileSpillsWait, room.rewriteBytes());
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
            makeRoom();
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
