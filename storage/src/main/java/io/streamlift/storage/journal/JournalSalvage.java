package io.streamlift.storage.journal;

import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a journal that is not trusted, and goes on past its damage, which it can since each frame names its position.
 * A broken last frame counts as damage too: nothing on the disk says whether it was flushed and acknowledged. So does
 * an end that no marker or trailer shows, since that is what an erased frame leaves.
 */
public final class JournalSalvage {
    private final Folder folder;
    private final Geometry geometry;
    private final long salt;
    private final Consumer<byte[]> batches;
    private final Consumer<String> damage;
    private @Nullable WireWriter partial;

    /** The last position at which a frame is broken, or may be. */
    private long brokenAt = -1;

    /** @param damage told, in order with the batches, of each place where some may be missing */
    public JournalSalvage(
            Folder folder, Geometry geometry, long salt, Consumer<byte[]> batches, Consumer<String> damage) {
        this.folder = folder;
        this.geometry = geometry;
        this.salt = salt;
        this.batches = batches;
        this.damage = damage;
    }

    /** Hands over every intact batch from {@code start} on. The journal is known to have reached {@code knownEnd}. Returns where it ends. */
    public long replay(long start, long knownEnd) {
        long end = start;
        for (long segment : Segments.list(folder).tailSet(geometry.segmentOf(start), true)) {
            byte[] bytes = read(segment);
            long segmentEnd = geometry.startOf(segment) + bytes.length;
            for (long position = Math.max(start, geometry.startOf(segment)); position < segmentEnd; ) {
                int offset = geometry.offsetOf(position);
                int size = Frames.intactSize(bytes, offset, salt, position);
                if (size == 0) {
                    brokenAt = Frames.wasBegun(bytes, offset, salt, position) ? Math.max(brokenAt, position) : brokenAt;
                    position += geometry.blockBytes();
                    continue;
                }
                if (position > end) {
                    partial = null;
                    damage.accept("it is broken at position " + end + " but goes on at " + position);
                }
                Frames.visitPieces(bytes, offset, size, this::join);
                position += geometry.wholeBlocks(size);
                end = position;
            }
        }
        byte[] last = read(geometry.segmentOf(end));
        if (brokenAt >= end) {
            damage.accept("its last frame, at position " + brokenAt + ", is torn or damaged");
        } else if (end < knownEnd) {
            damage.accept("it ends at position " + end + " but had reached " + knownEnd);
        } else if (last.length < geometry.segmentBytes()) {
            damage.accept("the segment with position " + end + " is missing or cannot be read");
        } else if (!Frames.endsAt(last, geometry.offsetOf(end), salt, end)) {
            damage.accept("nothing shows that it ends at position " + end
                    + ": later frames are erased, a write was torn, or an earlier version wrote it");
        }
        return end;
    }

    /** As much of the segment as can be read. A block that the disk refuses is left as zeros. */
    private byte[] read(long segment) {
        if (!Segments.list(folder).contains(segment)) {
            return new byte[0];
        }
        try (OpenFile file = folder.open(Segments.name(segment))) {
            int size = (int) Math.min(file.size(), geometry.segmentBytes());
            try {
                return file.read(0, size);
            } catch (UncheckedIOException refused) {
                return readByBlocks(file, geometry.startOf(segment), size);
            }
        } catch (DamagedException | UncheckedIOException unreadable) {
            brokenAt = Math.max(brokenAt, geometry.startOf(segment));
            return new byte[0];
        }
    }

    private byte[] readByBlocks(OpenFile file, long start, int size) {
        byte[] bytes = new byte[size];
        for (int offset = 0; offset < size; offset += geometry.blockBytes()) {
            int length = Math.min(geometry.blockBytes(), size - offset);
            try {
                System.arraycopy(file.read(offset, length), 0, bytes, offset, length);
            } catch (UncheckedIOException refused) {
                brokenAt = Math.max(brokenAt, start + offset);
            }
        }
        return bytes;
    }

    private void join(byte[] bytes, int offset, int length, boolean first, boolean last) {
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
