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
    /** Half of what one request may carry. */
    public static final int PART_BYTES = 512 << 10;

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

    /** What the disk holds of the stream, which may be nothing. Once replay is over, any thread may ask. */
    public <T> RecoveryPlan.Copy<T> copyOf(StreamName stream, T holder) {
        ReplicaState state = stateOf(stream);
        Point intact = read(stream, PART_BYTES, (_, _) -> {});
        return new RecoveryPlan.Copy<>(
                holder, state.copyEpoch(), state.log().floor(), state.log().last(), intact);
    }

    public long committedEnd(StreamName stream) {
        return stateOf(stream).log().committed().position();
    }

    /**
     * Reads a stream up to its first hole, in parts that end where appends do. What follows a hole could not keep its
     * positions.
     *
     * @return the end of the log if it has no hole; else the point before the hole, or the start if no event precedes it
     */
    public Point read(StreamName stream, int partBytes, Reader reader) {
        StreamLog log = stateOf(stream).log();
        Point reached = Point.START;
        long position = log.floor();
        while (position < log.memoryStart()) {
            List<Run> runs = runs(history.read(stream, position, log.memoryStart(), partBytes), position, partBytes);
            if (runs.isEmpty() || runs.getLast().endPosition() <= position) {
                return reached;
            }
            reader.take(
                    position, EventBlock.concat(runs.stream().map(Run::events).toList()));
            reached = runs.getLast().end();
            position = reached.position();
        }
        while (position < log.last().position()) {
            EventBlock part = log.wholeAppends(position, partBytes);
            reader.take(position, part);
            position += part.count();
        }
        return log.last();
    }

    private static List<Run> runs(List<Chunk> chunks, long from, int maxBytes) {
        List<Run> runs = new ArrayList<>();
        int bytes = 0;
        for (Chunk chunk : chunks) {
            Run run = Run.of(chunk).from(from);
            if (bytes > 0 && bytes + run.events().sizeBytes() > maxBytes) {
                break;
            }
            runs.add(run);
            bytes += run.events().sizeBytes();
        }
        return runs;
    }

    private ReplicaState stateOf(StreamName stream) {
        ReplicaState state = replayed.get(stream);
        return state == null ? load(stream) : state;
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
