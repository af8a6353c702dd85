package io.streamlift.backup.format;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stream in a generation's index.
 *
 * @param retention its first position is that of the first event that was kept, by every rule. The first extent may begin below it
 * @param deletedBelow the first position that no deletion or truncation had taken. Events above it may have expired
 * @param recoveryEpoch that of its last forced recovery, or 0. A recovery may give positions to other events
 * @param extents in order and with no gap, in this generation or earlier ones
 * @param problem why the stream could not be brought up to date in this generation, or empty
 */
public record SavedStream(
        StreamName name,
        int factor,
        Retention retention,
        long deletedBelow,
        int recoveryEpoch,
        List<Extent> extents,
        @Nullable StreamMetadata metadata,
        String problem) {
    public long firstPosition() {
        return retention.firstPosition();
    }

    public long nextPosition() {
        return extents.isEmpty() ? firstPosition() : extents.getLast().endPosition();
    }

    /** Whether it has no events only because they have expired. Such a stream still exists, to a writer that asks. */
    public boolean hasOnlyExpired() {
        return extents.isEmpty()
                && deletedBelow < firstPosition()
                && retention.maxAgeMillis() != Retention.UNLIMITED
                && !retention.deleted();
    }

    /** Throws {@link BackupException} if the stream may have had later events when the generation was begun. */
    public void requireUpToDate() {
        if (!problem.isEmpty()) {
            throw new BackupException("the backup lacks any events from position " + nextPosition()
                    + " on, since it could not read the stream: " + problem);
        }
    }

    static SavedStream read(WireReader in) {
        return new SavedStream(
                StreamName.read(in),
                in.varint(),
                Retention.read(in),
                in.varlong(),
                in.varint(),
                in.list(Extent::read),
                in.bool() ? StreamMetadata.read(in) : null,
                in.string());
    }

    void write(WireWriter out) {
        name.write(out);
        out.varint(factor);
        retention.write(out);
        out.varint(deletedBelow);
        out.varint(recoveryEpoch);
        out.list(extents, Extent::write);
        out.bool(metadata != null);
        if (metadata != null) {
            metadata.write(out);
        }
        out.string(problem);
    }
}
