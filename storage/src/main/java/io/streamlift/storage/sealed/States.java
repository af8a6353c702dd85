package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.kv.Cursor;
import io.streamlift.storage.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads sealed states. Damage here is thrown as {@link DamagedException}, since a state holds promises. */
public final class States {
    private final KeyValueStore store;

    public States(KeyValueStore store) {
        this.store = store;
    }

    public byte @Nullable [] load(StreamName stream) {
        return store.get(Families.STATES, stream.utf8());
    }

    public List<byte @Nullable []> load(List<StreamName> streams) {
        return store.multiGet(
                Families.STATES, streams.stream().map(StreamName::utf8).toList());
    }

    /** As {@link ShardStorage#scanStates}. */
    public List<SealedState> scan(@Nullable StreamName after, int limit) {
        List<SealedState> states = new ArrayList<>();
        try (Cursor cursor = store.forward(Families.STATES, firstKeyAfter(after), null)) {
            while (states.size() < limit && cursor.next()) {
                states.add(new SealedState(nameIn(cursor.key()), cursor.value()));
            }
        }
        return states;
    }

    /** As {@link ShardStorage#scanUnsettled}. */
    public List<SealedState> scanUnsettled(@Nullable StreamName after, int limit) {
        List<SealedState> states = new ArrayList<>();
        try (Cursor cursor = store.forward(Families.UNSETTLED, firstKeyAfter(after), null)) {
            while (states.size() < limit && cursor.next()) {
                StreamName stream = nameIn(cursor.key());
                byte[] state = load(stream);
                if (state == null) {
                    throw new DamagedException(stream + " is listed as unsettled but has no state");
                }
                states.add(new SealedState(stream, state));
            }
        }
        return states;
    }

    private static byte[] firstKeyAfter(@Nullable StreamName after) {
        return after == null ? new byte[0] : Arrays.copyOf(after.utf8(), after.utf8().length + 1);
    }

    private static StreamName nameIn(byte[] key) {
        try {
            return StreamName.decode(key);
        } catch (MalformedException e) {
            throw new DamagedException("a sealed state has a bad key: " + e.getMessage(), e);
        }
    }
}
