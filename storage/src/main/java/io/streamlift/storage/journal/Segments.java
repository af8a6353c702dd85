package io.streamlift.storage.journal;

import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import io.streamlift.storage.task.WritePacer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps files ready ahead of the journal. Segment {@code n} holds the positions from {@code n * segmentBytes} on. It is
 * written in full before use, because flushing an overwrite does not have to flush the file system's own journal. During a peak it is
 * only allocated, which adds about 0.2 ms to each flush of its first use, and saves writing it twice.
 *
 * <p>The journal's end always lies inside a segment that exists: the last block of one is not written until the next is
 * there. So a journal that stops at a missing file has lost that file.
 */
final class Segments {
    private static final String PREFIX = "journal-";
    private static final String DRAFT = "segment.draft";
    private static final int FILL_BYTES = 128 << 10;

    /** Each block of a new segment begins with this, so that it differs from one that has been erased. */
    private static final byte[] UNUSED = "This block of the journal is unused.".getBytes(StandardCharsets.US_ASCII);

    /** Of the spares that a journal may keep, at most one in this many is written for the purpose. */
    private static final int WRITTEN_SHARE = 8;

    /** A peak's spills each release so much that it keeps this many times the usual spares. */
    private static final int PEAK_SPARES_FACTOR = 2;

    private final Folder folder;
    private final Geometry geometry;
    private final Executor preparer;
    private final WritePacer pacer;
    private final LongAdder filledBytes = new LongAdder();

    /** That of writing a new segment. It rises as the journal nears the end of those that it has. */
    private volatile double urgency;

    // Guarded by this, which is never held during I/O.
    private final NavigableSet<Long> ready;
    private final Map<Long, Fingerprints> fingerprints = new HashMap<>();
    private long current;
    private long releasedBelow;
    private long waits;

    /** How many spares are written ahead, if none can be recycled. It rises whenever one was only just in time. */
    private int wantedSpares = 1;

    private boolean shrinking;
    private boolean peak;

    /** A wipe has been asked for, and has yet to set {@link #staleBelow}. */
    private boolean wiping;

    /** The segments below this may hold what was journalled before the last wipe began, so they are not recycled. */
    private long staleBelow;

    private long deletedBelow;

    private boolean busy;
    private @Nullable Runnable waitingWriter;

    Segments(
            Folder folder,
            Geometry geometry,
            NavigableSet<Long> existing,
            long end,
            Executor preparer,
            WritePacer pacer) {
        this.pacer = pacer;
        this.folder = folder;
        this.geometry = geometry;
        this.preparer = preparer;
        ready = new TreeSet<>(existing);
        current = geometry.segmentOf(end);
    }

    static String name(long segment) {
        return String.format(Locale.ROOT, "%s%012d", PREFIX, segment);
    }

    static NavigableSet<Long> list(Folder folder) {
        NavigableSet<Long> segments = new TreeSet<>();
        for (String name : folder.list()) {
            if (name.matches(PREFIX + "[0-9]{12}")) {
                segments.add(Long.parseLong(name.substring(PREFIX.length())));
            }
        }
        return segments;
    }

    static void create(Folder folder, Geometry geometry, long segment, IntConsumer beforePiece) {
        byte[] fill = new byte[Math.min(FILL_BYTES, geometry.segmentBytes())];
        for (int offset = 0; offset < fill.length; offset += geometry.blockBytes()) {
            System.arraycopy(UNUSED, 0, fill, offset, UNUSED.length);
        }
        try (OpenFile file = folder.create(DRAFT)) {
            for (int offset = 0; offset < geometry.segmentBytes(); offset += fill.length) {
                beforePiece.accept(fill.length);
                file.write(offset, fill, Math.min(fill.length, geometry.segmentBytes() - offset));
                // In steps, so that the journal's own flush never queues behind a whole segment.
                file.writeBack();
            }
            file.flush();
        }
        folder.rename(DRAFT, name(segment));
    }

    /** Creates a segment of zeros without writing them, and says whether the file system could. */
    private boolean allocate(long segment) {
        try (OpenFile file = folder.create(DRAFT)) {
            if (!file.allocate(geometry.segmentBytes())) {
                return false;
            }
            file.flush();
        }
        folder.rename(DRAFT, name(segment));
        return true;
    }

    /** Replaces a segment, atomically and durably. */
    static void replace(Folder folder, long segment, byte[] content) {
        try (OpenFile file = folder.create(DRAFT)) {
            file.write(0, content, content.length);
            file.flush();
        }
        folder.rename(DRAFT, name(segment));
    }

    static void deleteDraft(Folder folder) {
        folder.delete(DRAFT);
    }

    OpenFile open(long segment) {
        return folder.open(name(segment));
    }

    /** They belong to the writer for as long as it is in that segment. */
    synchronized Fingerprints fingerprintsOf(long segment) {
        return fingerprints.computeIfAbsent(segment, _ -> new Fingerprints(geometry));
    }

    /** How much may be written at the position. If nothing may, {@code retry} is run once that has changed. */
    synchronized int room(long position, Runnable retry) {
        current = geometry.segmentOf(position);
        shrinking = false;
        int room = geometry.segmentBytes() - geometry.offsetOf(position);
        double lead = spares() + (double) room / geometry.segmentBytes();
        urgency = WritePacer.urgency(1 - lead / wantedSpares, 0.25, 0.6);
        if (spares() == 0) {
            room -= geometry.blockBytes();
            waitingWriter = room == 0 ? retry : null;
            waits += room == 0 ? 1 : 0;
        }
        if (spares() < wantedSpares) {
            wake();
        }
        return room;
    }

    synchronized long waits() {
        return waits;
    }

    long filledBytes() {
        return filledBytes.sum();
    }

    synchronized void release(long position) {
        releasedBelow = Math.max(releasedBelow, geometry.segmentOf(position));
        wake();
    }

    synchronized void shrink() {
        shrinking = true;
        wantedSpares = 1;
        wake();
    }

    synchronized void setPeak(boolean peak) {
        this.peak = peak;
        wantedSpares = peak ? mostWrittenSpares() : wantedSpares;
    }

    synchronized void beginWipe() {
        wiping = true;
        wake();
    }

    /** Whether the journal must go on from that position before the wipe can end. */
    synchronized boolean isStale(long position) {
        return wiping || geometry.segmentOf(position) < staleBelow;
    }

    synchronized boolean isWiped() {
        return !wiping && deletedBelow >= staleBelow;
    }

    private long spares() {
        return ready.last() - current;
    }

    private int mostWrittenSpares() {
        return Math.ceilDiv(geometry.spareSegments(), WRITTEN_SHARE);
    }

    private void wake() {
        if (!busy) {
            busy = true;
            preparer.execute(() -> nextChore().run());
        }
    }

    /** Takes a file out of {@link #ready} before touching it, and puts one in only afterwards. */
    private synchronized Runnable nextChore() {
        if (wiping && spares() > wantedSpares) {
            long recycled = ready.removeLast();
            fingerprints.remove(recycled);
            return () -> delete(recycled);
        }
        long next = ready.last() + 1;
        staleBelow = wiping ? next : staleBelow;
        wiping = false;
        if (ready.first() < releasedBelow) {
            long free = ready.removeFirst();
            Fingerprints left =
                    Objects.requireNonNullElseGet(fingerprints.remove(free), () -> new Fingerprints(geometry));
            if (free < staleBelow || spares() >= (peak ? PEAK_SPARES_FACTOR : 1L) * geometry.spareSegments()) {
                return () -> {
                    folder.delete(name(free));
                    deleted(free);
                };
            }
            return () -> {
                folder.rename(name(free), name(next));
                added(next, left);
            };
        }
        if (spares() < wantedSpares) {
            boolean unfilled = peak;
            return () -> added(next, unfilled && allocate(next) ? new Fingerprints(geometry) : fill(next));
        }
        if (shrinking && spares() > 1) {
            long surplus = ready.removeLast();
            fingerprints.remove(surplus);
            return () -> delete(surplus);
        }
        busy = false;
        return () -> {};
    }

    private Fingerprints fill(long segment) {
        create(folder, geometry, segment, bytes -> pacer.awaitTurn(bytes, urgency));
        filledBytes.add(geometry.segmentBytes());
        return new Fingerprints(geometry, UNUSED);
    }

    private void delete(long segment) {
        folder.delete(name(segment));
        choreDone();
    }

    private synchronized void deleted(long oldest) {
        deletedBelow = oldest + 1;
        choreDone();
    }

    private synchronized void added(long segment, Fingerprints content) {
        if (spares() == 0 && urgency >= WritePacer.BEHIND && !shrinking) {
            wantedSpares = Math.min(2 * wantedSpares, mostWrittenSpares());
        }
        ready.add(segment);
        fingerprints.put(segment, content);
        if (waitingWriter != null) {
            Runnable retry = waitingWriter;
            waitingWriter = null;
            retry.run();
        }
        choreDone();
    }

    private synchronized void choreDone() {
        busy = false;
        wake();
    }
}
