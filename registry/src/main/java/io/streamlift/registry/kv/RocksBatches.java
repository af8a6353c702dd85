package io.streamlift.registry.kv;

import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Encodes a batch as RocksDB does in its own log (db/write_batch.cc). It then crosses to native code in one call, where a call for each
 * change was a fifth of a write.
 */
final class RocksBatches {
    private static final int DELETE = 0x4;
    private static final int PUT = 0x5;
    private static final int DELETE_RANGE = 0xE;
    private static final int USUAL_CHANGE_BYTES = 80;

    private RocksBatches() {}

    static byte[] encode(Batch batch, ToIntFunction<Family> familyIds) {
        List<Batch.Change> changes = batch.changes();
        WireWriter out = new WireWriter(USUAL_CHANGE_BYTES * (changes.size() + 1));
        // The sequence number, which RocksDB fills in, and the count with its lowest byte first.
        out.fixed64(0);
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            out.u8(changes.size() >>> shift & 0xff);
        }
        for (Batch.Change change : changes) {
            switch (change) {
                case Batch.Put put -> {
                    out.u8(PUT);
                    out.varint(familyIds.applyAsInt(put.family()));
                    out.bytes(put.key());
                    out.bytes(put.value());
                }
                case Batch.Delete delete -> {
                    out.u8(DELETE);
                    out.varint(familyIds.applyAsInt(delete.family()));
                    out.bytes(delete.key());
                }
                case Batch.DeleteRange range -> {
                    out.u8(DELETE_RANGE);
                    out.varint(familyIds.applyAsInt(range.family()));
                    out.bytes(range.from());
                    out.bytes(range.toExclusive());
                }
            }
        }
        return out.toByteArray();
    }
}
