package io.streamlift.storage.journal;

import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.util.NavigableSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a restart finds in the journal. The whole of it is checked before any batch is handed over, and no byte is
 * changed, so a disk that turns out to be old or damaged can be set aside as it was.
 */
public final class Recovery {
    private final Folder folder;
    private final Geometry geometry;
    private final long salt;
    private final long start;
    private final NavigableSet<Long> segments;
    private long end;
    private long lastFrame;
    private @Nullable String damage;

    private Recovery(Folder folder, Geometry geometry, long salt, long start) {
        this.folder = folder;
        this.geometry = geometry;
        this.salt = salt;
        this.start = start;
        segments = Segments.list(folder);
        end = start;
        lastFrame = start;
    }

    /** Follows the frames from {@code start} for as long as they are intact. */
    public static Recovery scan(Folder folder, Geometry geometry, long salt, long start) {
        Recovery recovery = new Recovery(folder, geometry, salt, start);
        try {
            recovery.findEnd();
            recovery.checkNothingFollows();
        } catch (DamagedException e) {
            recovery.damage = e.getMessage();
        }
        return recovery;
    }

    /** The position after the last intact frame. */
    public long end() {
        return end;
    }

    /** Where that frame begins. */
    public long lastFrame() {
        return lastFrame;
    }

    /** Why the journal stops at {@link #end}, or null if that is where its writer stopped. */
    public @Nullable String damage() {
        return damage;
    }

    public void requireIntact() {
        if (damage != null) {
            throw new DamagedException(damage);
        }
    }

    /**
     * Makes sure that the last frame is on the disk. The others are, since each was flushed before the next began.
     *
     * <p>A flush is not enough: after one has failed, the kernel may keep the frame in its cache and never write it. Nor
     * can it be written again in place, for it may have been acknowledged, and a power cut would tear it. So its segment
     * is replaced by a copy.
     */
    public void makeDurable() {
        long segment = geometry.segmentOf(lastFrame);
        byte[] bytes = read(segment, geometry.segmentBytes());
        for (long position = Math.max(start, geometry.startOf(segment)); position <= lastFrame && position < end; ) {
            position += geometry.wholeBlocks(sizeOfScannedFrame(bytes, position));
        }
        Segments.replace(folder, segment, bytes);
    }

    /** Deletes the segments that wait to be used, but for the next. The journal must be intact. */
    public void deleteSpareSegments() {
        Segments.deleteDraft(folder);
        while (segments.last() > geometry.segmentOf(end) + 1) {
            folder.delete(Segments.name(segments.removeLast()));
        }
    }

    /** Deletes the segments that lie wholly before the start. The journal must be intact. */
    public void deleteSealedSegments() {
        while (segments.first() < geometry.segmentOf(start)) {
            folder.delete(Segments.name(segments.removeFirst()));
        }
    }

    /** Hands over every batch that lies wholly between the start and the end. */
    public void replay(Consumer<byte[]> batches) {
        Assembler assembler = new Assembler(batches);
        for (long position = start; position < end; ) {
            long segment = geometry.segmentOf(position);
            byte[] bytes = read(segment, geometry.segmentBytes());
            while (position < Math.min(end, geometry.startOf(segment + 1))) {
                int size = sizeOfScannedFrame(bytes, position);
                Frames.visitPieces(bytes, geometry.offsetOf(position), size, assembler);
                position += geometry.wholeBlocks(size);
            }
        }
    }

    Geometry geometry() {
        return geometry;
    }

    long salt() {
        return salt;
    }

    NavigableSet<Long> segments() {
        return segments;
    }

    private int sizeOfScannedFrame(byte[] segment, long position) {
        int size = Frames.intactSize(segment, geometry.offsetOf(position), salt, position);
        if (size == 0) {
            throw new DamagedException("the journal changed at position " + position + " while it was read");
        }
        return size;
    }

    private void findEnd() {
        for (long segment = geometry.segmentOf(start); ; segment++) {
            byte[] bytes = read(segment, geometry.segmentBytes());
            while (geometry.segmentOf(end) == segment) {
                int size = Frames.intactSize(bytes, geometry.offsetOf(end), salt, end);
                if (size == 0) {
                    // One wrong read of the last frame would pass for a torn tail, and the frame would be written over.
                    bytes = read(segment, geometry.segmentBytes());
                    size = Frames.intactSize(bytes, geometry.offsetOf(end), salt, end);
                }
                if (size == 0) {
                    return;
                }
                lastFrame = end;
                end += geometry.wholeBlocks(size);
            }
        }
    }

    /** Every segment in use starts with a frame, so for those further on the first block is enough. */
    private void checkNothingFollows() {
        long last = geometry.segmentOf(end);
        for (long segment = last; segment <= segments.last(); segment++) {
            byte[] bytes = read(segment, segment <= last + 1 ? geometry.segmentBytes() : geometry.blockBytes());
            for (int offset = 0; offset < bytes.length; offset += geometry.blockBytes()) {
                long position = geometry.startOf(segment) + offset;
                if (position > end && Frames.hasHeader(bytes, offset, salt, position)) {
                    throw new DamagedException(
                            "the journal is broken at position " + end + " but goes on at " + position);
                }
            }
        }
    }

    private byte[] read(long segment, int length) {
        String name = Segments.name(segment);
        if (!segments.contains(segment)) {
            throw new DamagedException(name + " is missing: it was lost, or the store is older than the journal");
        }
        try (OpenFile file = folder.open(name)) {
            if (file.size() != geometry.segmentBytes()) {
                throw new DamagedException(name + " has " + file.size() + " bytes, not " + geometry.segmentBytes());
            }
            return file.read(0, length);
        }
    }

    /** Joins pieces into batches. It drops one that began before the start, or that a crash left unfinished. */
    private static final class Assembler implements Frames.PieceVisitor {
        private final Consumer<byte[]> batches;
        private @Nullable WireWriter partial;

        Assembler(Consumer<byte[]> batches) {
            this.batches = batches;
        }

        @Override
        public void visit(byte[] bytes, int offset, int length, boolean first, boolean last) {
            WireWriter batch = first ? new WireWriter(length) : partial;
            partial = last ? null : batch;
            if (batch != null) {
                batch.raw(bytes, offset, length);
                if (last) {
                    batches.accept(batch.toByteArray());
                }
            }
        }
    }
}
