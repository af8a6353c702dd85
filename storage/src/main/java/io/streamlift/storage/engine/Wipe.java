package io.streamlift.storage.engine;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.task.Lane;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes all that has been erased, truncated, dropped or replaced out of every file, as {@link ShardStorage#wipe} describes. The journal comes
 * first: it is padded past the segments that it has, and the spill that frees those also rewrites what this node holds as a witness.
 */
final class Wipe {
    private static final Logger LOG = LoggerFactory.getLogger(Wipe.class);

    /** It holds a time of day in 8 bytes, and their CRC. */
    private static final String FILE = "wiped";

    private static final int FILE_BYTES = Long.BYTES + Integer.BYTES;

    /** Appends share the padding's flushes, so it comes in small pieces. */
    private static final int PADDING_BYTES = 64 << 10;

    private static final long REST_MILLIS = 4;

    private final Running running;
    private final Folder folder;
    private final Lane lane;
    private final int paddingBytes;

    /** What the wipe under way is to save, or 0. It belongs to the lane. */
    private long coveringMillis;

    /** The file has no later time than this, and the wipe under way saves none. Only the lane writes it. */
    private volatile long latestMillis = Long.MAX_VALUE;

    Wipe(Running running, Folder folder, Geometry geometry, Workers workers) {
        this.running = running;
        this.folder = folder;
        // A shard's appends may wait for a take-back, which must not queue behind the reads of a wave.
        lane = new Lane(workers.foreground(), workers.scheduler());
        paddingBytes = Math.min(PADDING_BYTES, geometry.frameBytes());
    }

    /** As {@link NodeStorage#wipedBeforeMillis}. */
    static long load(Folder folder) {
        try {
            byte[] bytes = folder.list().contains(FILE) ? folder.read(FILE, FILE_BYTES) : new byte[0];
            boolean intact =
                    bytes.length == FILE_BYTES && Bytes.getInt(bytes, Long.BYTES) == Checksums.of(bytes, 0, Long.BYTES);
            return intact ? Bytes.getLong(bytes, 0) : 0;
        } catch (UncheckedIOException e) {
            LOG.warn("The time of the last wipe cannot be read: {}", e.toString());
            return 0;
        }
    }

    /** Comes before each {@link #run}. */
    void expectToCover(long coversMillis) {
        lane.execute(() -> {
            coveringMillis = coversMillis;
            latestMillis = Math.max(latestMillis, coversMillis);
        });
    }

    boolean mayCoverMoreThan(long millis) {
        return latestMillis > millis;
    }

    /** As {@link ShardStorage#takeBackWipe}. Where there is no room for a new file, the old one goes. */
    void takeBack(long coversMillis, Runnable done) {
        lane.execute(() -> {
            coveringMillis = Math.min(coveringMillis, coversMillis);
            long savedMillis = load(folder);
            if (savedMillis > coversMillis && !save(coversMillis)) {
                folder.delete(FILE);
            }
            latestMillis = Math.max(coveringMillis, Math.min(savedMillis, coversMillis));
            done.run();
        });
    }

    /** The seals that it is to cover must be durable. */
    void run(ToLongFunction<SealedState> floorOf, Consumer<Boolean> done) {
        running.journal.beginWipe();
        pad(() -> lane.until(
                running.journal::isWiped,
                () -> running.upkeep.wipe(
                        floorOf,
                        wiped -> lane.execute(() -> {
                            if (wiped && coveringMillis > 0) {
                                save(coveringMillis);
                            }
                            done.accept(wiped);
                        }))));
    }

    /** It ends with a batch beyond the stale segments, whose release is what lets a quiet journal go. */
    private void pad(Runnable done) {
        lane.until(running.statements::hasRoom, () -> {
            Runnable next = running.journal.needsPadding() ? () -> pad(done) : done;
            running.statements.append(() -> WitnessStore.padding(paddingBytes), () -> lane.after(REST_MILLIS, next));
            running.journal.wake();
        });
    }

    private boolean save(long coversMillis) {
        byte[] bytes = new byte[FILE_BYTES];
        Bytes.putLong(bytes, 0, coversMillis);
        Bytes.putInt(bytes, Long.BYTES, Checksums.of(bytes, 0, Long.BYTES));
        try {
            folder.replace(FILE, bytes);
            return true;
        } catch (NoRoomException e) {
            LOG.debug("There is no room to note the wipe, so the next start will repeat it", e);
            return false;
        }
    }
}
