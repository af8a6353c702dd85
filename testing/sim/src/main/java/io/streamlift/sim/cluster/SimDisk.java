package io.streamlift.sim.cluster;

import io.streamlift.node.log.JournalReplay;
import io.streamlift.sim.world.Clock;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.SimProcess;
import io.streamlift.sim.world.World;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.engine.StorageEngine;
import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.memory.MemoryDisk;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.task.WritePacer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A machine's disk, and the pace of the storage engine's workers on it. A write and its flush are separate steps. */
public final class SimDisk {
    /** What a flipped bit can hit. */
    public enum Part {
        /** A chunk or its ids, which a peer can supply again. */
        HISTORY,
        /** A replica's sealed state, and so its promise. */
        STATE,
        /** Any file: the journal, the identity, or the store's, with their indexes. */
        FILE
    }

    private static final long SOUND_MIN_NANOS = 30_000;
    private static final long SOUND_MAX_NANOS = 1_500_000;
    private static final long HUNG_NANOS = 2_500_000_000L;

    private final World world;
    private final Dice dice;
    private final Hardware hardware;
    private final ArrayDeque<Runnable> stalledWork = new ArrayDeque<>();
    private MemoryDisk contents = new MemoryDisk();
    private long leastSlowNanos;
    private long slowNanos;
    private long spillNanos;
    private long readNanos;
    private boolean stalled;
    private long stalledSinceNanos;

    SimDisk(World world, Hardware hardware) {
        this.world = world;
        this.dice = world.forkDice();
        this.hardware = hardware;
    }

    /** Makes every piece of work take up to this long. */
    public void slowTo(Duration latency) {
        slowTo(latency.dividedBy(4), latency);
    }

    public void slowTo(Duration least, Duration most) {
        leastSlowNanos = least.toNanos();
        slowNanos = most.toNanos();
    }

    /** Makes each step of a spill take this much longer. A real spill is hundreds of flushes, and a simulated one only a few. */
    public void slowSpillsTo(Duration latency) {
        spillNanos = latency.toNanos();
    }

    /** Makes each read that somebody waits for take this much longer, as if nothing were in the page cache. */
    public void slowReadsTo(Duration latency) {
        readNanos = latency.toNanos();
    }

    /** Finishes no work until {@link #recover}. */
    public void stall() {
        stalledSinceNanos = stalled ? stalledSinceNanos : world.nowNanos();
        stalled = true;
    }

    /** Stands in for the flush of the registry's mark, which is not simulated. */
    boolean hasHung() {
        return stalled && world.nowNanos() - stalledSinceNanos > HUNG_NANOS;
    }

    /** Fails every change after that many more. This is how a node is stopped in the middle of its own recovery. */
    public void failAfter(int changes) {
        contents.folder().failAfter(changes);
    }

    public void recover() {
        contents.folder().stopFailing();
        stalled = false;
        slowNanos = 0;
        spillNanos = 0;
        readNanos = 0;
        while (!stalledWork.isEmpty()) {
            stalledWork.remove().run();
        }
    }

    /** Something else takes all the free room. */
    public void fill() {
        setCapacity(0);
    }

    public void unfill() {
        setCapacity(MemoryDisk.AMPLE_BYTES);
    }

    public void setOtherBytes(long bytes) {
        contents.setOtherBytes(bytes);
    }

    public void setCapacity(long bytes) {
        contents.setCapacity(bytes);
    }

    /** The bytes that it holds now. */
    public long usedBytes() {
        return contents.usedBytes();
    }

    /** The files of the live directory. Whatever is done to them is excused by no check. */
    public MemoryFolder files() {
        return contents.folder();
    }

    boolean isSlow() {
        return stalled || slowNanos > 0 || spillNanos > 0 || readNanos > 0;
    }

    boolean isFailing() {
        return contents.folder().isFailing();
    }

    NodeStorage open(SimProcess process, Clock clock, Consumer<Throwable> fatal) {
        SimProcess.Loop loop = process.newLoop();
        Executor any = task -> submit(loop, task);
        Executor flusher = task -> runAfter(spillNanos, any, task);
        Executor reader = task -> runAfter(readNanos, any, task);
        Workers workers =
                new Workers(any, any, any, any, flusher, any, any, reader, any, any, loop::schedule, WritePacer.NONE);
        InstantSource time = () -> Instant.ofEpochMilli(clock.wallMillis());
        return contents.open(hardware.engine(), workers, time, dice::anyLong, fatal);
    }

    private void runAfter(long nanos, Executor worker, Runnable task) {
        if (nanos == 0) {
            worker.execute(task);
        } else {
            world.afterNanos(nanos, () -> worker.execute(task));
        }
    }

    /** Leaves a disk on which no process runs with nothing to replay, so that all it has witnessed is in one file. */
    void sealJournal() {
        Workers idle = Workers.sharing(_ -> {}, (_, _) -> {});
        InstantSource time = InstantSource.fixed(Instant.EPOCH);
        var engine = (StorageEngine) contents.open(hardware.engine(), idle, time, dice::anyLong, _ -> {});
        JournalReplay.run(engine, Long.MAX_VALUE);
        engine.openShard(_ -> {});
        engine.flush();
        contents.kill();
    }

    void processEnded() {
        contents.kill();
    }

    void losePower() {
        contents.crash(dice::anyLong);
    }

    Backup backUp() {
        MemoryDisk image = contents.copy();
        image.crash(dice::anyLong);
        return new Backup(image);
    }

    void replaceWith(MemoryDisk other) {
        contents = other;
    }

    /** Says whether there was anything of that kind to damage. */
    boolean flipBit(Part part) {
        return switch (part) {
            case HISTORY -> contents.damageHistory(dice::anyLong);
            case STATE -> contents.damageState(dice::anyLong);
            case FILE -> contents.damageFile(dice::anyLong);
        };
    }

    /** It damages a copy to find out, and draws none of the seed's numbers. */
    boolean hasHistory() {
        return contents.copy().damageHistory(new Random(0));
    }

    List<MemoryDisk> setAside() {
        return contents.setAsideDisks();
    }

    Autopsy autopsy() {
        return new Autopsy(contents.copy(), hardware);
    }

    private void submit(Executor loop, Runnable task) {
        long nanos = dice.spread(SOUND_MIN_NANOS, SOUND_MAX_NANOS);
        if (slowNanos > 0) {
            nanos += dice.spread(leastSlowNanos, slowNanos);
        }
        world.afterNanos(nanos, () -> {
            if (stalled) {
                stalledWork.add(() -> submit(loop, task));
            } else {
                loop.execute(task);
            }
        });
    }
}
