package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** As {@link Recovery}, for a disk that is not trusted: it writes nothing, and keeps what it can instead of failing. */
public final class Salvage {
    /** Gives consecutive chunks from a position on, or none if that is damaged. */
    public interface History {
        List<Chunk> read(StreamName stream, long from, long toExclusive, int maxBytes);
    }

    /** Is given consecutive parts of a stream, from the first event that the copy kept. */
    public interface Reader {
        void take(long firstPosition, EventBlock events);
    }

    private final Function<StreamName, byte @Nullable []> sealed;
    private final History history;
    private final Map<StreamName, ReplicaState> replayed = new HashMap<>();

    /** {@code sealed} gives a stream's sealed state, and may throw {@link DamagedException}. */
    public Salvage(Function<StreamName, byte @Nullable []> sealed, History history) {
        this.sealed = sealed;
        this.history = history;
    }

    /** Takes the journal's next batch. A replica that misses a change stays as it was before that. */
    public void replay(byte[] batch) {
        WireReader in = new WireReader(batch);
        while (in.hasMore()) {
            ReplicaState state = replayed.computeIfAbsent(StreamName.read(in), this::load);
            long version = in.varlong();
            Change change = Change.read(in);
            if (version == state.version() + 1) {
                state.apply(change);
            }
        }
    }

    /** Empty if nothing of the stream can be read. Once replay is over, any thread may ask. */
    public StreamLog logOf(StreamName stream) {
        ReplicaState state = replayed.get(stream);
        return (state == null ? load(stream) : state).log();
    }

    /**
     * Reads a stream up to its first hole, in parts that end where appends do, and returns where the last ends, or 0 if
     * there is none. What follows a hole could not keep its positions.
     */
    public long read(StreamName stream, int partBytes, Reader reader) {
        StreamLog log = logOf(stream);
        long position = log.floor();
        while (position < log.last().position()) {
            EventBlock part = position >= log.memoryStart()
                    ? log.wholeAppends(position, partBytes)
                    : join(history.read(stream, position, log.memoryStart(), partBytes), position, partBytes);
            if (part.count() == 0) {
                break;
            }
            reader.take(position, part);
            position += part.count();
        }
        return position == log.floor() ? 0 : position;
    }

    private static EventBlock join(List<Chunk> chunks, long from, int maxBytes) {
        List<EventBlock> blocks = new ArrayList<>();
        int bytes = 0;
        for (Chunk chunk : chunks) {
            EventBlock block = Run.of(chunk).from(from).events();
            if (bytes > 0 && bytes + block.sizeBytes() > maxBytes) {
                break;
            }
            blocks.add(block);
            bytes += block.sizeBytes();
        }
        return EventBlock.concat(blocks);
    }

    private ReplicaState load(StreamName stream) {
        try {
            return ReplicaState.of(stream, sealed.apply(stream));
        } catch (DamagedException | MalformedException e) {
            // The journal may still hold the replica from its first change on.
            return ReplicaState.of(stream, null);
        }
    }
}
