package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.MetadataReceipt;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of the streams that have any, and receipts for their recent sets. Nothing of it is kept in memory.
 *
 * <p>Reads see the last command, and not the one being applied. That is enough, because no command changes a stream twice:
 * a node learns the epoch that its next change must name only once the last has been applied.
 */
public final class MetadataTable {
    /** Sets of one stream need a command each, and commands are 15 ms apart. So this many cover four minutes of retries. */
    public static final int RECEIPTS_KEPT = 1 << 14;

    /** Replaced revisions are kept for subscribers, who look once a second. This many take almost four seconds to set. */
    public static final int REVISIONS_KEPT = 256;

    /** No name holds this byte, so no stream's keys begin with another's. */
    private static final int END_OF_NAME = 0;

    private static final int RECEIPT_BY_ID = 1;
    private static final int ID_BY_REVISION = 2;
    private static final int REPLACED = 3;

    private final Meta meta;

    MetadataTable(Meta meta) {
        this.meta = meta;
    }

    public @Nullable StreamMetadata latest(StreamName stream) {
        return meta.get(latestKey(stream), StreamMetadata::read);
    }

    /** The first revision that is kept from that one on, or else the latest. */
    public @Nullable StreamMetadata firstFrom(StreamName stream, long revision) {
        StreamMetadata latest = latest(stream);
        long end = latest == null ? 0 : latest.revision();
        for (long each = Math.max(revision, Math.max(0, end - REVISIONS_KEPT)); each < end; each++) {
            StreamMetadata replaced = meta.get(replacedKey(stream, each), StreamMetadata::read);
            if (replaced != null && replaced.revision() == each) {
                return replaced;
            }
        }
        return latest;
    }

    /** Keeps the latest revision, which is about to be replaced. */
    public void keepLatest(StreamName stream) {
        StreamMetadata latest = latest(stream);
        if (latest != null) {
            meta.put(replacedKey(stream, latest.revision()), latest::write);
        }
    }

    /** Raises the revision, if the stream has one here or in {@code name$$}, since that record has other limits. */
    public void noteNewLimits(StreamName stream, StreamRecord record, boolean hasOldStream) {
        StreamMetadata latest = latest(stream);
        if (latest != null || hasOldStream) {
            var limits = new StreamMetadata.NewLimits(
                    record.retention().maxAgeMillis(), record.retention().maxCount());
            keepLatest(stream);
            put(
                    stream,
                    (latest == null ? StreamMetadata.IN_OLD_STREAM : latest).afterNewLimits(limits),
                    record.epoch());
        }
    }

    public @Nullable MetadataReceipt receipt(StreamName stream, UUID id) {
        return meta.get(receiptKey(stream, id), MetadataReceipt::read);
    }

    /** {@code epoch} is that of the record which is stored with it. */
    public void put(StreamName stream, StreamMetadata metadata, int epoch) {
        byte[] ringKey = key(stream, out -> {
            out.u8(ID_BY_REVISION);
            out.varint(metadata.revision() % RECEIPTS_KEPT);
        });
        UUID oldest = meta.get(ringKey, WireReader::uuid);
        if (oldest != null) {
            meta.delete(receiptKey(stream, oldest));
        }
        UUID id = metadata.event().id();
        var receipt = new MetadataReceipt(metadata.revision(), epoch, StreamMetadata.checksumOf(metadata.event()));
        meta.put(ringKey, out -> out.uuid(id));
        meta.put(receiptKey(stream, id), receipt::write);
        meta.put(latestKey(stream), metadata::write);
    }

    public void remove(StreamName stream) {
        // Most streams have none, and every deleted range slows the store's reads until it is compacted away.
        if (latest(stream) != null) {
            meta.deleteUnder(latestKey(stream));
        }
    }

    /** The stream's other keys begin with this one. */
    private static byte[] latestKey(StreamName stream) {
        return key(stream, _ -> {});
    }

    private static byte[] replacedKey(StreamName stream, long revision) {
        return key(stream, out -> {
            out.u8(REPLACED);
            out.varint(revision % REVISIONS_KEPT);
        });
    }

    private static byte[] receiptKey(StreamName stream, UUID id) {
        return key(stream, out -> {
            out.u8(RECEIPT_BY_ID);
            out.uuid(id);
        });
    }

    private static byte[] key(StreamName stream, Consumer<WireWriter> rest) {
        WireWriter out = new WireWriter();
        out.u8(Meta.Kind.STREAM_METADATA.ordinal());
        out.raw(stream.utf8(), 0, stream.utf8().length);
        out.u8(END_OF_NAME);
        rest.accept(out);
        return out.toByteArray();
    }
}
