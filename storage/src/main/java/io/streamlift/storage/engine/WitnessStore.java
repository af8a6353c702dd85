package io.streamlift.storage.engine;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.file.Folder;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What other nodes have stated to this one of their journals. Any thread may use it.
 *
 * <p>A statement goes into this node's own journal, where it shares a flush with the node's other work. The {@link MirroredFile} is the
 * checkpoint, and is saved before the journal may be recycled. The file takes a statement itself if the disk is too full for the journal to
 * grow, or if it does not name that node yet.
 *
 * <p>Every directory that has booted has at least one entry in the file. An empty table therefore shows that the file has been lost.
 */
public final class WitnessStore {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessStore.class);

    static final String FILE = "witnessed";

    /** A shard's batch begins with the length of a stream's name, which is never 0. */
    private static final byte[] BATCH_PREFIX = "\0witness".getBytes(StandardCharsets.US_ASCII);

    /** Room enough for all of a batch but its events. */
    private static final int HEAD_BYTES = 64;

    /** A disk that hangs must not fill the heap. Whoever gets no answer asks again, and elsewhere. */
    private static final int MAX_WAITING = 4096;

    private static final int MAX_JOURNALLED_BYTES = 4 << 20;

    /** The journal, as far as statements need it. */
    interface Log {
        boolean hasRoom();

        /** The batch is asked for later, when it is about to be written. The callbacks come in order, and must not block. */
        void append(Supplier<byte[]> batch, Runnable durable);
    }

    private static final class Journalled {
        final List<Runnable> waiters = new ArrayList<>(1);
        WitnessStatement statement;

        /** Whether the journal has taken the statement, which can then change no more. */
        boolean isFramed;

        Journalled(WitnessStatement statement) {
            this.statement = statement;
        }
    }

    private final Executor worker;

    /** Its lock is held during a save, and is taken before this object's. */
    private final MirroredFile file;

    // Guarded by this, which is never held during I/O.
    private final WitnessTable latest = new WitnessTable();
    private final WitnessTable durable = new WitnessTable();
    private final ArrayDeque<Journalled> journalled = new ArrayDeque<>();
    private List<Runnable> awaitingSave = new ArrayList<>();
    private int waiting;
    private int journalledBytes;
    private boolean saving;
    private boolean fileIsBehind;

    WitnessStore(Folder folder, Executor worker) {
        this.worker = worker;
        file = new MirroredFile(folder, FILE);
        file.read(latest::merge);
    }

    /** Whether a batch of the journal is a statement, and so no shard's. */
    public static boolean isStatement(byte[] batch) {
        int length = BATCH_PREFIX.length;
        return batch.length > length && Arrays.equals(batch, 0, length, BATCH_PREFIX, 0, length);
    }

    /** A batch that only takes room. It is a statement that says nothing, which every release can replay. */
    static byte[] padding(int sizeBytes) {
        byte[] batch = batchOf(WitnessStatement.of(new DiskWatermark(NodeList.NOBODY, 0, 0), 0, 0));
        return Arrays.copyOf(batch, Math.max(sizeBytes, batch.length));
    }

    synchronized List<DiskWatermark> all() {
        return latest.watermarks();
    }

    synchronized List<WitnessStatement> heldEvents() {
        return latest.statements().stream().filter(WitnessStatement::hasEvents).toList();
    }

    /** Takes a statement that the journal holds. That must not hide the loss of the file, which had the earlier ones. */
    synchronized void replay(byte[] batch) {
        if (!latest.isEmpty()) {
            fileIsBehind |= latest.raise(statementIn(batch)) || file.wasHalfSaved();
        }
    }

    static WitnessStatement statementIn(byte[] batch) {
        return WitnessStatement.read(new WireReader(Arrays.copyOfRange(batch, BATCH_PREFIX.length, batch.length)));
    }

    /** Whether there is a file, and no sound copy in it. */
    boolean isUnreadable() {
        return all().isEmpty() && file.exists();
    }

    /** Writes the file if there is none, with an entry for no node. To be called before the first {@link #add}. */
    void createIfMissing() {
        synchronized (this) {
            if (!latest.isEmpty()) {
                return;
            }
            fileIsBehind |= latest.raise(WitnessStatement.of(new DiskWatermark(NodeList.NOBODY, 0, 0), 0, 0));
        }
        var _ = trySave();
    }

    /** As {@link io.streamlift.storage.ShardStorage#witness}. The callback must not block. */
    synchronized void add(WitnessStatement statement, Log log, LongConsumer stored) {
        long serial = Math.max(statement.serial(), latest.serialOf(statement));
        Runnable done = () -> stored.accept(serial);
        if (durable.covers(statement)) {
            done.run();
        } else if (waiting < MAX_WAITING && journalledBytes < MAX_JOURNALLED_BYTES) {
            waiting++;
            boolean news = latest.raise(statement);
            fileIsBehind |= news;
            // A probe, which is stated for no node, must leave an idle node's journal idle.
            if (statement.disk().node() != NodeList.NOBODY
                    && durable.knows(statement.disk().node())
                    && log.hasRoom()) {
                journal(statement, news, log).waiters.add(done);
            } else {
                awaitingSave.add(done);
                saveSoon();
            }
        } else {
            // It gets no answer. But it may let events go, and while any are held this node's testimony does not count.
            fileIsBehind |= latest.raise(statement);
        }
    }

    /** Saves every statement so far, so that the journal no longer has to keep it. It blocks. */
    void checkpoint() {
        synchronized (file) {
            if (isFileBehind()) {
                save();
            }
        }
    }

    /** No save may be under way. */
    void close() {
        synchronized (file) {
            file.close();
        }
    }

    /**
     * A question is repeated for each read that follows it, and the repeats wait for the first one's flush. A statement also repeats the
     * events that its owner has yet to flush, so it takes the place of one that is still queued. Otherwise a disk that fell behind would
     * be given more to write the slower it was.
     */
    private Journalled journal(WitnessStatement statement, boolean news, Log log) {
        for (Journalled earlier : journalled.reversed()) {
            if (news && earlier.isFramed) {
                break;
            }
            if (!news && earlier.statement.covers(statement)) {
                return earlier;
            }
            if (!earlier.isFramed && earlier.statement.isOfSameLoop(statement)) {
                journalledBytes -= earlier.statement.events().length;
                earlier.statement = statement.mergedWith(earlier.statement);
                journalledBytes += earlier.statement.events().length;
                return earlier;
            }
        }
        Journalled entry = new Journalled(statement);
        journalled.add(entry);
        journalledBytes += statement.events().length;
        log.append(() -> batchOf(frame(entry)), this::flushed);
        return entry;
    }

    private synchronized WitnessStatement frame(Journalled entry) {
        entry.isFramed = true;
        return entry.statement;
    }

    private static byte[] batchOf(WitnessStatement statement) {
        WireWriter out = new WireWriter(HEAD_BYTES + statement.events().length);
        out.raw(BATCH_PREFIX, 0, BATCH_PREFIX.length);
        statement.write(out);
        return out.toByteArray();
    }

    private synchronized void flushed() {
        Journalled entry = journalled.remove();
        durable.raise(entry.statement);
        journalledBytes -= entry.statement.events().length;
        waiting -= entry.waiters.size();
        entry.waiters.forEach(Runnable::run);
    }

    private void saveSoon() {
        if (!saving && !awaitingSave.isEmpty()) {
            saving = true;
            worker.execute(this::serveFromFile);
        }
    }

    private void serveFromFile() {
        List<Runnable> served;
        synchronized (this) {
            served = awaitingSave;
            awaitingSave = new ArrayList<>();
        }
        boolean saved = trySave();
        synchronized (this) {
            waiting -= served.size();
            saving = false;
            saveSoon();
        }
        if (saved) {
            served.forEach(Runnable::run);
        }
    }

    /** A new file may find no room. A failure to overwrite the open one stops the node. */
    private boolean trySave() {
        synchronized (file) {
            try {
                save();
                return true;
            } catch (UncheckedIOException e) {
                if (file.isOpen()) {
                    throw e;
                }
                LOG.debug("There is no room to witness for other nodes", e);
                return false;
            }
        }
    }

    private void save() {
        synchronized (file) {
            byte[] table;
            synchronized (this) {
                table = latest.encode();
                fileIsBehind = false;
            }
            boolean saved = false;
            try {
                file.save(table);
                saved = true;
            } finally {
                synchronized (this) {
                    fileIsBehind |= !saved;
                    if (saved) {
                        durable.merge(table);
                    }
                }
            }
        }
    }

    private synchronized boolean isFileBehind() {
        return fileIsBehind;
    }
}
