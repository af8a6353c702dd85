package io.streamlift.node.log;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.storage.DamagedException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** As {@link Recovery}, for a disk that is not trusted: it writes nothing, and keeps what it can instead of failing. */
public final class Salvage {
    private final Function<StreamName, byte @Nullable []> sealed;
    private final Map<StreamName, ReplicaState> replayed = new HashMap<>();

    /** {@code sealed} gives a stream's sealed state, and may throw {@link DamagedException}. */
    public Salvage(Function<StreamName, byte @Nullable []> sealed) {
        this.sealed = sealed;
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

    private ReplicaState load(StreamName stream) {
        try {
            return ReplicaState.of(stream, sealed.apply(stream));
        } catch (DamagedException | MalformedException e) {
            // The journal may still hold the replica from its first change on.
            return ReplicaState.of(stream, null);
        }
    }
}
