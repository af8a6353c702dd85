package io.streamlift.registry.table;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The small rows that are loaded whole at start. A key is a kind, a number, and for tallies a shape. */
public final class Meta {
    static final Family FAMILY = new Family("meta", Family.Tuning.SCANS);

    /** Stored by ordinal: add only at the end. */
    public enum Kind {
        GLOBALS,
        SLOTS,
        NODE,
        CENSUS,
        WAVE,
        WAVE_TALLY,
        TOKEN,
        PLANS,
        TICKETS,
        ADMIN_CHANGE,
        WAVE_OVERRULED,
        WAVE_REACHED,
        AUTHOR,
        DROP_TALLY,
        /** Only the first release wrote these, and nothing reads them. */
        HOLD,
        CERTIFICATE,
        /** Not loaded at start: see {@link MetadataTable}. */
        STREAM_METADATA,
        RETENTION_DEFAULTS,
        RETENTION_ROLLOUT,
        DIGEST,
        TOKENS_CHANGE,
        RESTORED_PREFIXES,
        FEED,
        RESTORING_PREFIXES,
        REBUILD,
        FACTOR_DEFAULT,
        AUDIT,
        /** Not loaded at start: see {@link AuditTable}. */
        AUDIT_ENTRY,
        AUDIT_SENDER,
        GOOD_BACKUP,
        INTERNAL_FACTOR
    }

    private final KeyValueStore store;
    private final Writes writes;

    Meta(KeyValueStore store, Writes writes) {
        this.store = store;
        this.writes = writes;
    }

    public static byte[] key(Kind kind, long number) {
        byte[] key = new byte[1 + Long.BYTES];
        key[0] = (byte) kind.ordinal();
        Bytes.putLong(key, 1, number);
        return key;
    }

    static byte[] key(Kind kind, String name) {
        return Keys.concat(new byte[] {(byte) kind.ordinal()}, name.getBytes(StandardCharsets.UTF_8));
    }

    /** Reads every row of a kind, by rising number. */
    public void load(Kind kind, Consumer<WireReader> reader) {
        load(new byte[] {(byte) kind.ordinal()}, (_, value) -> reader.accept(value));
    }

    /** Reads the rest of the key, and the value, of every row under a prefix. */
    void load(byte[] prefix, BiConsumer<WireReader, WireReader> reader) {
        try (Cursor cursor = store.forward(FAMILY, prefix, Keys.concat(prefix, Keys.HIGHEST))) {
            while (cursor.next()) {
                byte[] key = cursor.key();
                reader.accept(
                        new WireReader(key, prefix.length, key.length - prefix.length), new WireReader(cursor.value()));
            }
        }
    }

    /** One row, as of the last command, or null. */
    <T> @Nullable T get(byte[] key, Function<WireReader, T> reader) {
        byte[] value = store.get(FAMILY, key);
        return value == null ? null : reader.apply(new WireReader(value));
    }

    public void put(byte[] key, Consumer<WireWriter> writer) {
        writes.batch().put(FAMILY, key, encode(writer));
    }

    void putNumber(byte[] key, long number) {
        WireWriter out = new WireWriter(2 * Long.BYTES);
        out.varint(number);
        writes.batch().put(FAMILY, key, out.toByteArray());
    }

    /** As {@link #put}, for a large value that no longer changes. It is encoded by the thread that writes it. */
    void putLater(byte[] key, Consumer<WireWriter> writer) {
        writes.batch().defer(batch -> batch.put(FAMILY, key, encode(writer)));
    }

    private static byte[] encode(Consumer<WireWriter> writer) {
        WireWriter out = new WireWriter(256);
        writer.accept(out);
        return out.toByteArray();
    }

    public void delete(byte[] key) {
        writes.batch().delete(FAMILY, key);
    }

    void deleteUnder(byte[] prefix) {
        writes.batch().deleteRange(FAMILY, prefix, Keys.concat(prefix, Keys.HIGHEST));
    }
}
