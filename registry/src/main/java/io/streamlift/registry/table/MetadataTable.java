package io.streamlift.registry.table;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.MetadataReceipt;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.replay.OldRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    /** A stream keeps this many receipts, and any earlier ones whose sets may still be retried. */
    public static final int RECEIPTS_KEPT = 1 << 14;

    /** Replaced revisions are kept for subscribers, who look once a second. This many take almost four seconds to set. */
    public static final int REVISIONS_KEPT = 256;

    /** No name holds this byte, so no stream's keys begin with another's. */
    private static final int END_OF_NAME = 0;

    private static final int RECEIPT_BY_ID = 1;
    private static final int ID_BY_REVISION = 2;
    private static final int REPLACED = 3;

    private record Issued(UUID id, long keptUntilMillis) {}

    private final Meta meta;
    private final Globals globals;

    MetadataTable(Meta meta, Globals globals) {
        this.globals = globals;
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
        } else {
            noteLimitsAlone(stream, record);
        }
    }

    /** See {@link MetadataReceipt#OF_LIMITS_ALONE}. */
    public void noteLimitsAlone(StreamName stream, StreamRecord record) {
        meta.put(receiptKey(stream, MetadataReceipt.OF_LIMITS_ALONE), new MetadataReceipt(0, record.epoch(), 0)::write);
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
        List<Issued> kept = new ArrayList<>();
        for (Issued earlier :
                Objects.requireNonNullElse(meta.get(ringKey, MetadataTable::readIssued), List.<Issued>of())) {
            if (globals.nowMillis < earlier.keptUntilMillis()) {
                kept.add(earlier);
            } else {
                meta.delete(receiptKey(stream, earlier.id()));
            }
        }
        UUID id = metadata.event().id();
        kept.add(new Issued(id, globals.nowMillis + Limits.ID_MEMORY_MILLIS));
        var receipt = new MetadataReceipt(metadata.revision(), epoch, StreamMetadata.checksumOf(metadata.event()));
        meta.put(
                ringKey,
                out -> kept.forEach(each -> {
                    out.uuid(each.id());
                    if (!globals.replays(OldRule.METADATA_IGNORES_LIMITS)) {
                        out.varint(each.keptUntilMillis());
                    }
                }));
        meta.put(receiptKey(stream, id), receipt::write);
        meta.put(latestKey(stream), metadata::write);
    }

    /** Before the third version, a place in the ring has one id and no time. */
    private static List<Issued> readIssued(WireReader in) {
        List<Issued> all = new ArrayList<>();
        while (in.hasMore()) {
            all.add(new Issued(in.uuid(), in.hasMore() ? in.varlong() : 0));
        }
        return all;
    }

    public void remove(StreamName stream) {
        // Most streams have none, and every deleted range slows the store's reads until it is compacted away.
        if (latest(stream) != null) {
            meta.deleteUnder(latestKey(stream));
        } else if (receipt(stream, MetadataReceipt.OF_LIMITS_ALONE) != null) {
            meta.delete(receiptKey(stream, MetadataReceipt.OF_LIMITS_ALONE));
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
