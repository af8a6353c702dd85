package io.streamlift.node.log;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Seal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Brings the sealed states up to the end of the journal, in bounded memory. Safe to interrupt and repeat. */
public final class JournalReplay {
    private static final int STATE_OVERHEAD_BYTES = 600;
    private static final int SEALS_PER_WRITE = 1024;

    /** However large the heap, since all of it may be one stream's events, which lie in one array. */
    private static final long MAX_HELD_BYTES = 512 << 20;

    private final NodeStorage storage;
    private final long memoryBytes;
    private final Map<StreamName, ReplicaState> states = new LinkedHashMap<>();
    private final Set<ReplicaState> changed = new LinkedHashSet<>();
    private long heldBytes;

    private JournalReplay(NodeStorage storage, long memoryBytes) {
        this.storage = storage;
        this.memoryBytes = Math.min(memoryBytes, MAX_HELD_BYTES);
    }

    /** Returns the position at which the journal ends, or throws {@link DamagedException} or {@link UnsupportedFormatException}. */
    public static long run(NodeStorage storage, long memoryBytes) {
        JournalReplay recovery = new JournalReplay(storage, memoryBytes);
        try {
            long end = storage.replay(recovery::replay);
            recovery.sealAll();
            storage.finishReplay();
            return end;
        } catch (UnsupportedFormatException e) {
            throw e;
        } catch (MalformedException e) {
            throw new DamagedException("the journal or a replica's state does not decode", e);
        }
    }

    private void replay(byte[] batch) {
        WireReader in = new WireReader(batch);
        while (in.hasMore()) {
            ReplicaState state = states.computeIfAbsent(StreamName.read(in), this::load);
            long version = in.varlong();
            Change change = Change.read(in);
            if (version == state.version() + 1) {
                state.apply(change);
                changed.add(state);
            } else if (version > state.version()) {
                throw new DamagedException("changes to " + state.stream() + " are missing between versions "
                        + state.version() + " and " + version);
            }
            // A short batch may load many large states.
            if (heldBytes > memoryBytes) {
                sealAll();
            }
        }
        heldBytes += 2L * batch.length;
        if (heldBytes > memoryBytes) {
            sealAll();
        }
    }

    private ReplicaState load(StreamName stream) {
        ReplicaState state = ReplicaState.of(stream, storage.loadNow(stream));
        heldBytes += STATE_OVERHEAD_BYTES + state.log().sizeBytes();
        return state;
    }

    private void sealAll() {
        WireWriter scratch = new WireWriter();
        List<Seal> seals = new ArrayList<>();
        for (ReplicaState state : changed) {
            seals.add(state.seal(scratch, List.of()));
            if (seals.size() == SEALS_PER_WRITE) {
                storage.sealNow(seals);
                seals = new ArrayList<>();
            }
        }
        storage.sealNow(seals);
        changed.clear();
        states.clear();
        heldBytes = 0;
    }
}
