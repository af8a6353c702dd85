package io.streamlift.sim.cluster;

import io.streamlift.node.log.JournalReplay;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.StreamLog;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Heard;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.memory.MemoryDisk;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What a node would find on its disk if the power failed now and nothing unflushed survived, by the real recovery. */
final class Autopsy {
    /** Makes every choice of a crash the worst one. */
    private static final RandomGenerator WORST = () -> 0;

    private static final long MEMORY_BYTES = 64 << 20;

    private final MemoryDisk disk;
    private final NodeStorage storage;
    private final boolean blank;

    /** Takes over the disk, which must be a copy. Throws {@link DamagedException} if a node could not start on it. */
    Autopsy(MemoryDisk disk, Hardware hardware) {
        this.disk = disk;
        disk.crash(WORST);
        Workers idle = Workers.sharing(_ -> {}, (_, _) -> {});
        this.storage = disk.open(hardware.engine(), idle, InstantSource.fixed(Instant.EPOCH), WORST, _ -> {});
        this.blank = storage.identity() == null;
        if (!blank) {
            JournalReplay.run(storage, MEMORY_BYTES);
        }
    }

    /** All that it has heard or witnessed of other nodes' journals. */
    Stream<DiskWatermark> seen() {
        return blank
                ? Stream.empty()
                : Stream.concat(Heard.watermarksOf(storage.heard()).stream(), storage.witnessed().stream());
    }

    /** Where the log ends, uncommitted events included. */
    long end(StreamName stream) {
        return log(stream).last().position();
    }

    Point last(StreamName stream) {
        return log(stream).last();
    }

    Point committed(StreamName stream) {
        return state(stream).certainlyCommitted();
    }

    long committedEnd(StreamName stream) {
        return log(stream).committed().position();
    }

    /** The replica does not claim to hold the events below this. */
    long floor(StreamName stream) {
        return log(stream).floor();
    }

    /** Where the log ends, or the first position before that which cannot be read. */
    long intactEnd(StreamName stream) {
        return floor(stream) + ids(stream, floor(stream), Long.MAX_VALUE).size();
    }

    int copyEpoch(StreamName stream) {
        return state(stream).copyEpoch();
    }

    boolean isAbandoned(StreamName stream) {
        return state(stream).isAbandoned();
    }

    /** Whether the replica knows the event to be committed and the stream's, and can read it. */
    boolean canMend(StreamName stream, long position) {
        return !state(stream).mayHaveForked()
                && floor(stream) <= position
                && position < committedEnd(stream)
                && !ids(stream, position, position + 1).isEmpty();
    }

    /** Whether any sealed chunk lies wholly below that position. */
    boolean hasChunkBelow(StreamName stream, long position) {
        for (long at = 0; at < position; at++) {
            List<Chunk> chunks = disk.readHistory(stream, at, position);
            if (!chunks.isEmpty()) {
                return Run.of(chunks.getFirst()).endPosition() <= position;
            }
        }
        return false;
    }

    /** The ids of the events from one position up to another. It stops early where the log ends or is damaged. */
    List<UUID> ids(StreamName stream, long from, long toExclusive) {
        StreamLog log = log(stream);
        long end = Math.min(toExclusive, log.last().position());
        long sealedEnd = Math.min(end, log.memoryStart());
        List<UUID> ids = new ArrayList<>();
        while (from + ids.size() < sealedEnd) {
            List<Chunk> chunks = disk.readHistory(stream, from + ids.size(), sealedEnd);
            if (chunks.isEmpty()) {
                return ids;
            }
            addIds(Run.of(chunks.getFirst()).between(from + ids.size(), sealedEnd), ids);
        }
        if (from + ids.size() < end) {
            addIds(log.events(from + ids.size(), end, false, Integer.MAX_VALUE), ids);
        }
        return ids;
    }

    static void addIds(EventBlock events, List<UUID> ids) {
        for (int i = 0, offset = 0; i < events.count(); i++, offset = events.after(offset)) {
            ids.add(new UUID(events.idHigh(offset), events.idLow(offset)));
        }
    }

    static UUID lastId(EventBlock events) {
        EventBlock last = events.slice(events.count() - 1, events.count());
        return new UUID(last.idHigh(0), last.idLow(0));
    }

    private StreamLog log(StreamName stream) {
        return state(stream).log();
    }

    private ReplicaState state(StreamName stream) {
        return ReplicaState.of(stream, blank ? null : storage.loadNow(stream));
    }
}
