package io.streamlift.storage.sealed;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.CompressedBlock;
import io.streamlift.storage.Seal;
import io.streamlift.storage.table.RangeTombstone;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Seals, copied one after another into a few large arrays, so that the collector has nothing to trace. Each points to
 * its stream's one before. Large chunks, and those that came compressed, are kept as they are. Only {@link #latest} is safe beside another thread.
 *
 * <pre>
 * seal    the one before 4, flags 1, the state's length 4, state, the cut 16 if flagged, chunk count 4, chunks
 * chunk   end 8, event count 4, then its value's length 4 and value, or the complement of its number among the large 4
 * </pre>
 */
final class SealLog {
    static final int NONE = -1;

    /** A seal is known by its slab's number, above this many bits of offset. ZGC would put a larger slab in a page of another size. */
    private static final int OFFSET_BITS = 17;

    private static final int FIRST_SLAB_BYTES = 1 << 10;
    private static final int FLAGS = Integer.BYTES;
    private static final int STATE_LENGTH = FLAGS + 1;
    private static final int STATE = STATE_LENGTH + Integer.BYTES;
    private static final int CUT_BYTES = 2 * Long.BYTES;
    private static final int CHUNK_HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int TOUCHED_LINES = 7;
    private static final int UNSETTLED = 1;
    private static final int HAS_CUT = 2;

    private final List<byte[]> slabs = new CopyOnWriteArrayList<>();
    private final List<Chunk> large = new ArrayList<>();
    private ByteBuffer open = ByteBuffer.allocate(0);
    private long sizeBytes;

    long sizeBytes() {
        return sizeBytes;
    }

    /** Returns how the seal is known from now on. */
    int add(Seal seal, int before) {
        int bytes = STATE + seal.state().length + CUT_BYTES + Integer.BYTES;
        boolean hasBlocks = false;
        for (Chunk chunk : seal.chunks()) {
            hasBlocks |= chunk.begins() != null;
        }
        for (Chunk chunk : seal.chunks()) {
            check(chunk.events().count() > 0, "a chunk holds events");
            bytes += CHUNK_HEADER_BYTES + (hasBlocks || isLarge(chunk) ? 0 : ChunkFormat.length(chunk));
        }
        makeRoom(bytes);
        int start = open.position();
        RangeTombstone cut = new RangeTombstone(seal.truncateBelow(), seal.discardAbove());
        boolean cuts = !cut.equals(RangeTombstone.NONE);
        open.putInt(before).put((byte) ((seal.unsettled() ? UNSETTLED : 0) | (cuts ? HAS_CUT : 0)));
        open.putInt(seal.state().length).put(seal.state());
        if (cuts) {
            open.putLong(cut.upTo()).putLong(cut.above());
        }
        open.putInt(seal.chunks().size());
        for (Chunk chunk : seal.chunks()) {
            add(chunk, hasBlocks || isLarge(chunk));
        }
        sizeBytes += open.position() - start;
        return (slabs.size() - 1) << OFFSET_BITS | start;
    }

    /** As {@link NameIndex#touch}, for the start of a seal. */
    int touch(int seal) {
        byte[] slab = slabOf(seal);
        int sum = 0;
        for (int line = 0; line < TOUCHED_LINES; line++) {
            sum += slab[Math.min(offsetOf(seal) + line * CACHE_LINE_BYTES, slab.length - 1)];
        }
        return sum;
    }

    boolean isUnsettled(int seal) {
        return (slabOf(seal)[offsetOf(seal) + FLAGS] & UNSETTLED) != 0;
    }

    Memtable.Latest latest(int seal) {
        int at = offsetOf(seal);
        byte[] slab = slabOf(seal);
        return new Memtable.Latest(slab, at + STATE, Bytes.getInt(slab, at + STATE_LENGTH), isUnsettled(seal));
    }

    /** Adds the chunks that remain of a stream's seals up to this one, and returns what they delete from older layers. */
    RangeTombstone collectChunks(int newest, List<? super Place.Buffered> chunks) {
        RangeTombstone newer = RangeTombstone.NONE;
        for (int seal = newest; seal != NONE; seal = Bytes.getInt(slabOf(seal), offsetOf(seal))) {
            byte[] slab = slabOf(seal);
            int at = offsetOf(seal) + STATE + Bytes.getInt(slab, offsetOf(seal) + STATE_LENGTH);
            RangeTombstone own = RangeTombstone.NONE;
            if ((slab[offsetOf(seal) + FLAGS] & HAS_CUT) != 0) {
                own = new RangeTombstone(Bytes.getLong(slab, at), Bytes.getLong(slab, at + Long.BYTES));
                at += CUT_BYTES;
            }
            int left = Bytes.getInt(slab, at);
            for (at += Integer.BYTES; left > 0; left--) {
                long end = Bytes.getLong(slab, at);
                long first = end - Bytes.getInt(slab, at + Long.BYTES);
                int length = Bytes.getInt(slab, at + Long.BYTES + Integer.BYTES);
                at += CHUNK_HEADER_BYTES;
                if (end > own.upTo() && !newer.deletes(end)) {
                    Place.Buffered chunk = length < 0
                            ? new Place.Whole(large.get(~length))
                            : new Place.Copied(first, end, slab, at, length);
                    long floor = Math.max(own.upTo(), newer.upTo());
                    chunks.add(first < floor ? new Place.Truncated(floor, chunk) : chunk);
                }
                at += Math.max(0, length);
            }
            newer = newer.and(own);
        }
        return newer;
    }

    private void add(Chunk chunk, boolean whole) {
        open.putLong(chunk.endPosition()).putInt(chunk.events().count());
        if (whole) {
            open.putInt(~large.size());
            large.add(chunk);
            CompressedBlock block = chunk.begins();
            sizeBytes += chunk.events().sizeBytes() + (block == null ? 0 : block.bytes().length);
        } else {
            ChunkFormat.put(chunk, open.putInt(ChunkFormat.length(chunk)));
        }
    }

    /** Slabs start small, for a node that is nearly idle. A seal that is larger than any has one to itself. */
    private void makeRoom(int bytes) {
        if (open.remaining() < bytes || open.position() >= 1 << OFFSET_BITS) {
            check(
                    slabs.size() < 1 << (Integer.SIZE - 1 - OFFSET_BITS),
                    "a buffer is spilled long before its slabs run out");
            sizeBytes += open.remaining();
            open = ByteBuffer.allocate(Math.max(bytes, Math.clamp(sizeBytes / 4, FIRST_SLAB_BYTES, 1 << OFFSET_BITS)));
            slabs.add(open.array());
        }
    }

    private static boolean isLarge(Chunk chunk) {
        return chunk.events().sizeBytes() >= ChunkIds.WORTH_STORING_BYTES;
    }

    private byte[] slabOf(int seal) {
        return slabs.get(seal >>> OFFSET_BITS);
    }

    private static int offsetOf(int seal) {
        return seal & ((1 << OFFSET_BITS) - 1);
    }
}
