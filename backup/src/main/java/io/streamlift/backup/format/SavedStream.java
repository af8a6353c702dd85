package io.streamlift.backup.format;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stream in a generation's index.
 *
 * @param retention its first position is that of the first event that was kept, by every rule. The first extent may begin below it
 * @param recovery its last forced recovery, which may have given positions to other events
 * @param extents in order and with no gap, in this generation or earlier ones
 * @param problem why the stream could not be brought up to date in this generation, or empty
 */
public record SavedStream(
        StreamName name,
        int factor,
        Retention retention,
        ForcedRecovery recovery,
        List<Extent> extents,
        List<Birth> births,
        @Nullable StreamMetadata metadata,
        String problem,
        GoneIds goneIds) {
    /** A stream of which only the record is known. */
    public static SavedStream of(StreamName name, int factor, StreamRecord record) {
        Retention retention = record.retention();
        return new SavedStream(
                name, factor, retention, record.recovery(), List.of(), List.of(), null, "", GoneIds.NONE);
    }

    /** The same, with nothing kept below that position, and with those of the extents that hold the rest. */
    public SavedStream withEvents(long first, List<Extent> from, List<Birth> theirBirths) {
        Retention kept = retention.hidingBelow(first);
        List<Extent> needed = from.stream()
                .filter(extent -> !kept.deleted() && extent.endPosition() > kept.firstPosition())
                .toList();
        return new SavedStream(name, factor, kept, recovery, needed, theirBirths, metadata, problem, goneIds);
    }

    /** The same, with what another entry has of the stream's history. This one's deletions and limits still count. */
    public SavedStream withHistoryOf(SavedStream other) {
        return new SavedStream(name, factor, retention, other.recovery, extents, births, metadata, problem, goneIds)
                .withEvents(other.firstPosition(), other.extents, other.births)
                .withMetadata(metadata != null ? metadata : other.metadata);
    }

    public SavedStream withMetadata(@Nullable StreamMetadata set) {
        return new SavedStream(
                name, factor, retention, recovery, extents, births, retention.deleted() ? null : set, problem, goneIds);
    }

    public SavedStream withProblem(String reason) {
        return new SavedStream(name, factor, retention, recovery, extents, births, metadata, reason, goneIds);
    }

    public SavedStream withGoneIds(GoneIds ids) {
        return new SavedStream(name, factor, retention, recovery, extents, births, metadata, problem, ids);
    }

    /** The same, without the error of the clock that its run went by. A stream that could not be read has an earlier run's births. */
    public SavedStream withBirthsEarlierBy(long millis) {
        return millis == 0 || !problem.isEmpty()
                ? this
                : withEvents(
                        0,
                        extents,
                        births.stream().map(birth -> birth.earlierBy(millis)).toList());
    }

    /** What is restored from a backup of a standby is no standby. */
    public SavedStream asIfPromoted() {
        ForcedRecovery opened = switch (mode()) {
            case StreamMode.Standby _ -> recovery.givenUpAt(nextPosition());
            // Before the fifth cluster version, a recovery left a standby's stream with only its unconfirmed cut.
            case StreamMode.Restoring(long end)
            when end == ForcedRecovery.STANDBY_CUT -> recovery.withCuts(recovery.cut(), nextPosition());
            case StreamMode.Open _, StreamMode.AwaitingReset _, StreamMode.Restoring _ -> recovery;
        };
        return new SavedStream(name, factor, retention, opened, extents, births, metadata, problem, goneIds);
    }

    public long firstPosition() {
        return retention.firstPosition();
    }

    public long nextPosition() {
        return extents.isEmpty() ? firstPosition() : extents.getLast().endPosition();
    }

    boolean needsGenerationBefore(int number) {
        return extents.stream().anyMatch(extent -> extent.generation() < number);
    }

    /** Whether it has no events only because they have expired. Such a stream still exists, to a writer that asks. */
    public boolean hasOnlyExpired() {
        return extents.isEmpty()
                && retention.hasTwoPositions()
                && retention.maxAgeMillis() != Retention.UNLIMITED
                && !retention.deleted();
    }

    /** Where a stream that was saved half restored was to end. For any other, it is where the entry ends. */
    public long owedEnd() {
        return switch (asIfPromoted().mode()) {
            // Of a stream that could not be read, the end is not known.
            case StreamMode.Restoring(long end) -> problem.isEmpty() && !retention.deleted() ? end : nextPosition();
            case StreamMode.Open _, StreamMode.AwaitingReset _, StreamMode.Standby _ -> nextPosition();
        };
    }

    /** Why a restore of this entry would not give the whole stream, or empty. */
    public String shortfall() {
        return owedEnd() > nextPosition() ? new StreamMode.Restoring(owedEnd()).describeAt(nextPosition()) : problem;
    }

    /** Throws {@link BackupException} if the stream was half restored, or may have had later events when the generation was begun. */
    public void requireWhole() {
        if (!shortfall().isEmpty()) {
            throw new BackupException("the backup lacks any events from position " + nextPosition() + " on, since "
                    + (problem.isEmpty() ? "" : "it could not read the stream: ") + shortfall());
        }
    }

    private StreamMode mode() {
        return recovery.modeAt(nextPosition());
    }

    /** What the second release did not save follows all the entries, where that release does not look. */
    static List<SavedStream> readAll(WireReader in) {
        List<SavedStream> entries = new ArrayList<>(in.list(SavedStream::read));
        if (in.hasMore()) {
            entries.replaceAll(entry -> new SavedStream(
                    entry.name,
                    entry.factor,
                    entry.retention,
                    entry.recovery.epoch() == 0 ? ForcedRecovery.NONE : ForcedRecovery.read(in),
                    entry.extents,
                    in.list(Birth::read),
                    entry.metadata,
                    entry.problem,
                    GoneIds.read(in)));
        }
        return entries;
    }

    static void writeAll(List<SavedStream> entries, WireWriter out) {
        out.list(entries, SavedStream::write);
        for (SavedStream entry : entries) {
            if (entry.recovery.epoch() != 0) {
                entry.recovery.write(out);
            }
            out.list(entry.births, Birth::write);
            entry.goneIds.write(out);
        }
    }

    private static SavedStream read(WireReader in) {
        return new SavedStream(
                StreamName.read(in),
                in.varint(),
                readRetention(in),
                new ForcedRecovery(in.varint(), 0),
                in.list(Extent::read),
                List.of(),
                in.bool() ? StreamMetadata.read(in) : null,
                in.string(),
                GoneIds.UNKNOWN);
    }

    /** An entry had the second position before a record did, and keeps it in its own place. */
    private static Retention readRetention(WireReader in) {
        Retention kept = Retention.read(in);
        return new Retention(kept.firstPosition(), kept.maxAgeMillis(), kept.maxCount(), kept.deleted(), in.varlong());
    }

    private void write(WireWriter out) {
        name.write(out);
        out.varint(factor);
        retention.withOnePosition().write(out);
        out.varint(retention.truncatedBelow());
        out.varint(recovery.epoch());
        out.list(extents, Extent::write);
        out.bool(metadata != null);
        if (metadata != null) {
            metadata.write(out);
        }
        out.string(problem);
    }
}
