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
import java.util.List;
import java.util.SequencedMap;

/** Brings the sealed states up to the end of the journal, in bounded memory. Safe to interrupt and repeat. Loading and sealing a state cost far more than a change to it, so as many are kept as fit. */
public final class JournalReplay {
    private static final int STATE_OVERHEAD_BYTES = 600;
    private static final int CHANGE_OVERHEAD_BYTES = 32;
    private static final int SEALS_PER_WRITE = 1024;

    /** A busy stream is sealed by itself once it has grown by this much, so that the memory is left for the many others. */
    private static final long LARGE_BYTES = 1 << 20;

    private static final class Held {
        final ReplicaState state;

        /** Uncommitted events stay in a state, so one that is large already must grow as much again. */
        final long mostBytes;

        int changes;

        Held(ReplicaState state) {
            this.state = state;
            mostBytes = LARGE_BYTES + 2 * sizeBytes();
        }

        long sizeBytes() {
            return STATE_OVERHEAD_BYTES + state.log().sizeBytes() + (long) CHANGE_OVERHEAD_BYTES * changes;
        }
    }

    private final NodeStorage storage;
    private final long memoryBytes;
    private final SequencedMap<StreamName, Held> states = new LinkedHashMap<>();
    private final WireWriter scratch = new WireWriter();
    private long heldBytes;

    private JournalReplay(NodeStorage storage, long memoryBytes) {
        this.storage = storage;
        this.memoryBytes = memoryBytes;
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
            Held held = states.computeIfAbsent(StreamName.read(in), this::load);
            long version = in.varlong();
            Change change = Change.read(in);
            if (version == held.state.version() + 1) {
                apply(held, change);
            } else if (version > held.state.version()) {
                throw new DamagedException("changes to " + held.state.stream() + " are missing between versions "
                        + held.state.version() + " and " + version);
            }
            if (heldBytes > memoryBytes) {
                sealAll();
            }
        }
    }

    private Held load(StreamName stream) {
        Held held = new Held(ReplicaState.of(stream, storage.loadNow(stream)));
        heldBytes += held.sizeBytes();
        return held;
    }

    private void apply(Held held, Change change) {
        heldBytes -= held.sizeBytes();
        held.state.apply(change);
        held.changes++;
        if (held.sizeBytes() < held.mostBytes) {
            heldBytes += held.sizeBytes();
        } else {
            storage.sealNow(List.of(held.state.seal(scratch, List.of())));
            states.remove(held.state.stream());
        }
    }

    private void sealAll() {
        List<Seal> seals = new ArrayList<>();
        // Each is let go of as it is sealed, since its seal is a copy.
        while (!states.isEmpty()) {
            Held held = states.pollFirstEntry().getValue();
            if (held.changes > 0) {
                seals.add(held.state.seal(scratch, List.of()));
            }
            if (seals.size() == SEALS_PER_WRITE) {
                storage.sealNow(seals);
                seals = new ArrayList<>();
            }
        }
        storage.sealNow(seals);
        heldBytes = 0;
    }
}
