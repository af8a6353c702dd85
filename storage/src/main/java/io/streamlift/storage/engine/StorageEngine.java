package io.streamlift.storage.engine;

import static io.streamlift.protocol.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Heard;
import io.streamlift.storage.Identity;
import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.journal.Recovery;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.Progress;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.upkeep.StateRoom;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A node's storage. Constructing it touches nothing, so damage shows only in the calls that may report it.
 *
 * <pre>
 * blank --save--> replayed --finishReplay--> ready --openShard--> running
 * unopened --replay--> replayed             any but running --setAside--> blank
 * </pre>
 */
public final class StorageEngine implements NodeStorage, AutoCloseable {
    private final Volume volume;
    private final Reserve reserve;
    private final EngineSettings settings;
    private final Workers workers;
    private final InstantSource clock;
    private final RandomGenerator salts;
    private final FailStop fuse;

    private @Nullable SealedStore store;
    private @Nullable Recovery replayed;
    private @Nullable WitnessStore witnesses;
    private @Nullable HeardFile heardFile;
    private volatile @Nullable Running running;
    private boolean foundNoRoom;

    /**
     * @param salts asked once for each new journal. Whoever can guess its answer can forge journal frames
     * @param fatal told once, on a worker, of a failure in the background, after which no callback comes. It is a
     *     {@link DamagedException} for damage, and an {@link UncheckedIOException} for a disk that is full or failing
     */
    public StorageEngine(
            Volume volume,
            EngineSettings settings,
            Workers workers,
            InstantSource clock,
            RandomGenerator salts,
            Consumer<Throwable> fatal) {
        this.volume = volume;
        this.settings = settings;
        reserve = new Reserve(volume, settings.reserveBytes());
        this.clock = clock;
        this.salts = salts;
        fuse = new FailStop(volume, fatal);
        this.workers = workers.guardedBy(fuse);
    }

    @Override
    public synchronized @Nullable Identity identity() {
        return IdentityFile.load(volume.folder());
    }

    @Override
    public synchronized boolean hasEarlierFormat() {
        return IdentityFile.hasEarlierFormat(volume.folder());
    }

    @Override
    public synchronized void save(Identity identity) {
        if (IdentityFile.exists(volume.folder())) {
            // An upgrade comes before the boot, which must still report a file that cannot be read.
            if (!witnesses().isUnreadable() || !hasEarlierFormat()) {
                witnesses().createIfMissing();
            }
            runWithRoom(() -> IdentityFile.save(volume.folder(), identity));
            if (running != null) {
                followVersion(running.journal, identity);
            }
            return;
        }
        if (identity() == null) {
            IdentityFile.saveFirst(volume.folder(), identity, this::format);
            replay(_ -> {});
        }
    }

    @Override
    public synchronized long replay(Consumer<byte[]> batches) {
        check(running == null, "the journal is replayed before any shard is opened");
        fuse.requireUnmarked();
        if (identity() == null) {
            return 0;
        }
        Recovery recovery = withRoom(this::recoverJournal);
        replayed = recovery;
        // A peak leaves a long journal and many runs, to which small buffers would add too many.
        store().setPeak(true);
        recovery.replay(batch -> {
            if (WitnessStore.isStatement(batch)) {
                witnesses().replay(batch);
            } else {
                batches.accept(batch);
            }
        });
        return recovery.end();
    }

    @Override
    public synchronized byte @Nullable [] loadNow(StreamName stream) {
        if (store == null && identity() == null) {
            return null;
        }
        return new States(store()).load(stream);
    }

    @Override
    public synchronized void sealNow(List<Seal> seals) {
        if (!seals.isEmpty()) {
            writeDuringStartUp(seals, 0);
        }
    }

    @Override
    public synchronized void finishReplay() {
        if (replayed != null) {
            writeDuringStartUp(List.of(), replayed.end());
        }
    }

    @Override
    public synchronized UUID joinToken(Supplier<UUID> fresh) {
        return JoinToken.loadOrCreate(volume.outerFolder(), fresh);
    }

    @Override
    public synchronized void forgetJoinToken() {
        JoinToken.delete(volume.outerFolder());
    }

    @Override
    public synchronized void setAside() {
        check(running == null, "a directory is set aside before any shard is opened");
        closeStore();
        witnesses = null;
        volume.setAside();
    }

    @Override
    public synchronized List<DiskWatermark> witnessed() {
        return witnesses().all();
    }

    @Override
    public synchronized List<WitnessStatement> heldEvents() {
        return witnesses().heldEvents();
    }

    @Override
    public synchronized Map<Integer, Heard> heard() {
        return HeardFile.read(volume.folder());
    }

    @Override
    public synchronized void saveHeard(Map<Integer, Heard> peers) {
        if (!fuse.isBlown()) {
            heardFile().save(peers);
        }
    }

    @Override
    public long wipedBeforeMillis() {
        return Wipe.load(volume.folder());
    }

    @Override
    public synchronized ShardStorage openShard(Executor loop) {
        if (running == null) {
            running = start(requireNonNull(replayed, "shards are opened after the journal is replayed"));
        }
        return new Shard(loop, running, store(), witnesses(), workers);
    }

    @Override
    public int countSetAside() {
        return volume.countSetAside();
    }

    @Override
    public long usedBytes() {
        return volume.usedBytes();
    }

    @Override
    public long sizeBytes() {
        return volume.sizeBytes();
    }

    @Override
    public long freeBytes() {
        return volume.freeBytes();
    }

    /** The store's figures for operators, by name. There are none until a shard is open. Callable from any thread. */
    public Map<String, Long> metrics() {
        Running now = running;
        return now == null ? Map.of() : now.metrics();
    }

    /** For inspecting a directory on which no shard runs. */
    public synchronized History history() {
        return new History(store());
    }

    /**
     * Lets no further task start, so that the workers soon fall idle.
     *
     * @return whether storage was still healthy
     */
    public boolean stop() {
        return fuse.stop();
    }

    public boolean isStopped() {
        return fuse.isBlown();
    }

    /** Makes the seals so far durable, which shortens the next replay. No worker may be running a task. */
    public synchronized void flush() {
        if (store != null && running != null && !fuse.hasFailed() && !running.isMakingRoom()) {
            heardFile().flush();
            spillNow();
        }
    }

    /** Releases the files. No worker may be running a task. */
    @Override
    public synchronized void close() {
        fuse.stop();
        if (running != null) {
            running.journal.close();
            witnesses().close();
            heardFile().close();
        }
        closeStore();
    }

    private void format() {
        closeStore();
        SealedStore.format(volume.folder(), salts.nextLong());
        Journal.format(volume.folder(), settings.geometry());
        witnesses().createIfMissing();
    }

    /** A quota or a lack of inodes does not show in the free bytes. So a step of a start that finds no room is given the reserve. */
    private <T> T withRoom(Supplier<T> step) {
        try {
            return step.get();
        } catch (NoRoomException e) {
            if (running != null) {
                throw e;
            }
            foundNoRoom = true;
            reserve.release();
            return step.get();
        }
    }

    private void runWithRoom(Runnable step) {
        var _ = withRoom(() -> {
            step.run();
            return step;
        });
    }

    private Recovery recoverJournal() {
        closeStore();
        store().requireNoFileMissing();
        Progress progress = store().progress();
        Recovery recovery = Recovery.scan(volume.folder(), settings.geometry(), progress.salt(), progress.replayFrom());
        recovery.requireIntact();
        if (recovery.end() < progress.journalEnd()) {
            throw new DamagedException("the journal ends at position " + recovery.end()
                    + ", but the store covers it up to " + progress.journalEnd());
        }
        makeDurable(recovery, progress);
        return recovery;
    }

    /** That takes room, and so will the first spill. On a full disk it is made by deleting what nothing needs. */
    private void makeDurable(Recovery recovery, Progress progress) {
        boolean full =
                foundNoRoom || !new DiskSpaceGuard(volume, store(), recovery::end, settings).isEnoughForAppends(0);
        if (full) {
            recovery.deleteSpareSegments();
            store().deleteDrafts();
            reserve.releaseIfNeeded();
        }
        store().makeDurable();
        if (full) {
            // Only now can no earlier manifest come back, which might need these.
            recovery.deleteSealedSegments();
            store().deleteUnlisted();
        }
        if (recovery.end() > progress.journalEnd()) {
            recovery.makeDurable();
        }
        volume.measureFree();
    }

    private void writeDuringStartUp(List<Seal> seals, long replayFrom) {
        check(running == null, "once shards are open, only they seal");
        Recovery recovery = requireNonNull(replayed, "nothing is sealed before the journal is replayed");
        store().apply(seals, replayFrom, recovery.end());
        // A running node can merge its states first, or wait for room to spill, and serves reads meanwhile.
        if (store().bufferedBytes() >= mostUnspilledBytes() || (store().fullness() >= 1 && hasRoomToSpill())) {
            spillNow();
        }
    }

    /** On a full disk a replay may hold the two buffers that the last process had, and what it had yet to seal. */
    private long mostUnspilledBytes() {
        return 2 * settings.store().peakBufferBytes() + settings.store().bufferBytes();
    }

    private void spillNow() {
        witnesses().checkpoint();
        store().spillNow(clock.millis());
    }

    private boolean hasRoomToSpill() {
        return volume.freeBytes() >= store().bufferedBytes() + settings.reserveBytes() + new StateRoom(store()).bytes();
    }

    private Running start(Recovery recovery) {
        check(store().progress().replayFrom() == recovery.end(), "the replay is finished before shards open");
        store().setPeak(false);
        reserve.take();
        Journal journal = new Journal(
                volume.folder(), recovery, workers.gatherer(), workers.journal(), workers.preparer(), workers.pacer());
        followVersion(journal, requireNonNull(identity()));
        return new Running(journal, store(), witnesses(), volume, settings, workers, clock);
    }

    /** The identity must be durable, so that no earlier release takes the directory for its own. */
    private static void followVersion(Journal journal, Identity identity) {
        if (identity.clusterVersion() >= ClusterVersion.FOURTH) {
            journal.allowTrailers();
        }
    }

    private SealedStore store() {
        if (store == null) {
            store = new SealedStore(volume.folder(), settings.store(), workers.pacer());
        }
        return store;
    }

    private WitnessStore witnesses() {
        if (witnesses == null) {
            witnesses = new WitnessStore(volume.folder(), workers.witness());
        }
        return witnesses;
    }

    private HeardFile heardFile() {
        if (heardFile == null) {
            heardFile = new HeardFile(volume.folder(), workers.witness());
        }
        return heardFile;
    }

    private void closeStore() {
        if (store != null) {
            store.close();
        }
        store = null;
        replayed = null;
    }
}
