package io.streamlift.storage.sealed;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.kv.Batch;
import io.streamlift.storage.kv.KeyValueStore;

/**
 * Ties the store to its journal. It is rewritten with every batch of seals.
 *
 * @param salt marks the frames of this store's journal
 * @param replayFrom everything journalled before this position is sealed
 * @param journalEnd the seals may rest on anything up to here, so a journal that ends sooner has lost something
 * @param droppedBytes history that was deleted but may still take space
 * @param rewrittenStates seals whose predecessors may still take space
 */
public record Progress(long salt, long replayFrom, long journalEnd, long droppedBytes, long rewrittenStates) {
    private static final byte[] KEY = {'p'};

    public static Progress load(KeyValueStore store) {
        byte[] value = store.get(Families.PROGRESS, KEY);
        if (value == null) {
            throw new DamagedException("the store does not say how much of the journal it covers");
        }
        try {
            WireReader in = new WireReader(value);
            return new Progress(in.fixed64(), in.varlong(), in.varlong(), in.varlong(), in.varlong());
        } catch (MalformedException e) {
            throw new DamagedException("the store's record of progress is malformed", e);
        }
    }

    void putInto(Batch batch) {
        WireWriter out = new WireWriter(48);
        out.fixed64(salt);
        out.varint(replayFrom);
        out.varint(journalEnd);
        out.varint(droppedBytes);
        out.varint(rewrittenStates);
        batch.put(Families.PROGRESS, KEY, out.toByteArray());
    }
}
