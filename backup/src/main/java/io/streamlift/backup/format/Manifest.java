package io.streamlift.backup.format;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that finishes a generation, and so is written last. The second release wrote, and reads, only the first three fields,
 * and the third release those before the settings, and the fourth those before the clocks.
 *
 * @param begunMillis the generation holds every event that was acknowledged before this time of day
 * @param indexChecksums that of each segment's index
 * @param source a second copy of the part's file of that name
 * @param salvaged whether it is of a cluster that had stopped for good, so that no event came after it
 * @param gaps what may be missing besides the streams whose entries say so
 */
public record Manifest(
        long begunMillis,
        long streams,
        List<Integer> indexChecksums,
        @Nullable Source source,
        boolean salvaged,
        List<String> gaps,
        SavedSettings settings,
        BackupClocks clocks) {
    static Manifest read(WireReader in) {
        long begunMillis = in.varlong();
        long streams = in.varlong();
        List<Integer> checksums = in.list(WireReader::fixed32);
        return in.hasMore()
                ? new Manifest(
                        begunMillis,
                        streams,
                        checksums,
                        Source.read(in),
                        in.bool(),
                        in.list(WireReader::string),
                        in.hasMore() ? SavedSettings.read(in) : SavedSettings.NONE,
                        in.hasMore() ? BackupClocks.read(in) : BackupClocks.UNKNOWN)
                : new Manifest(
                        begunMillis,
                        streams,
                        checksums,
                        null,
                        false,
                        List.of(),
                        SavedSettings.NONE,
                        BackupClocks.UNKNOWN);
    }

    void write(WireWriter out) {
        out.varint(begunMillis);
        out.varint(streams);
        out.list(indexChecksums, (checksum, to) -> to.fixed32(checksum));
        requireNonNull(source).write(out);
        out.bool(salvaged);
        out.list(gaps, (gap, to) -> to.string(gap));
        settings.write(out);
        clocks.write(out);
    }
}
