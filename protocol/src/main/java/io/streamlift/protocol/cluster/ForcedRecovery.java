package io.streamlift.protocol.cluster;

import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The last forced recovery of a stream, as its record remembers it. A recovery forks the stream: every older copy but
 * the one that it chose may hold events whose positions have since gone to others. A restore from a backup counts as one too.
 *
 * @param epoch that of the record which the recovery made
 * @param source a fingerprint of the chosen copy's rank
 * @param end that rank itself and its commit point, by which a copy can be seen to be a prefix of the chosen one. Earlier versions did not keep it
 * @param earlier the recovery before this one, if there was one and {@code end} is known
 * @param cut below this position, the recovery is known to have changed no event; or {@link #NO_CUT} if it did not record that. Of a
 *     restore, it is where the stream is to end, which is beyond its {@code source} while a later generation is being added. A recovery
 *     of a standby's or a half-restored stream keeps both cuts, since the events that it loses will be copied again
 * @param unconfirmedCut the lowest cut of the recoveries since the operator last confirmed that subscribers were reset, or
 *     {@link #NO_CUT} if there has been none
 */
public record ForcedRecovery(
        int epoch, long source, Rank end, @Nullable ForcedRecovery earlier, long cut, long unconfirmedCut) {
    /** Beyond every position. */
    public static final long NO_CUT = Long.MAX_VALUE;

    /** The cut of a restore that no stream can finish, which is what a mirror makes of its standby's streams. */
    public static final long STANDBY_CUT = NO_CUT - 3;

    public static final ForcedRecovery NONE = new ForcedRecovery(0, 0);

    /** How many recoveries are remembered with their ends. */
    private static final int MAX_ENDS = 3;

    /** Stands where the epoch would, which is never 0, if an end follows. */
    private static final int HAS_END = 0;

    /** Stands twice where the epoch would, before numbers that only the last recovery has. */
    private static final int HAS_NUMBERS = 0;

    /** Stands where the only such number would, if there are two. */
    private static final long HAS_TWO_NUMBERS = 0;

    /**
     * A restore chose no copy. Its {@link #source} is its cut, which so outlasts later recoveries. Its {@link #end}, which earlier
     * clients carry without reading it, is this or else its {@link GoneIds}.
     */
    private static final Rank RESTORED = Rank.of(new byte[1]);

    /** Of a stream that may have had events in the cluster of a restored backup, which lacks it. */
    public static final ForcedRecovery UNSAVED = NONE.thenRestored(1, 0, GoneIds.NONE);

    /** A recovery whose cut is not known. */
    public ForcedRecovery(int epoch, long source, Rank end, @Nullable ForcedRecovery earlier) {
        this(epoch, source, end, earlier, NO_CUT, NO_CUT);
    }

    /** A recovery whose end is not known. */
    public ForcedRecovery(int epoch, long source) {
        this(epoch, source, Rank.UNKNOWN, null);
    }

    /** A rank names a whole log, so its fingerprint does too. */
    public static long fingerprint(byte[] rank) {
        return UUID.nameUUIDFromBytes(rank).getLeastSignificantBits();
    }

    /** What the record remembers after a recovery that makes that epoch. A repeat of the last one changes nothing. */
    public ForcedRecovery then(int newEpoch, long newSource, Rank newEnd) {
        ForcedRecovery before = newEpoch == epoch ? earlier : this;
        return new ForcedRecovery(newEpoch, newSource, newEnd, NONE.equals(before) ? null : before).limitedTo(MAX_ENDS);
    }

    /** What the record of a stream remembers that a restore creates in that epoch, from a backup that ends at that position. */
    public ForcedRecovery thenRestored(int newEpoch, long endPosition, GoneIds gone) {
        return then(newEpoch, endPosition, gone.isEmpty() ? RESTORED : Rank.of(gone.toBytes()))
                .withCuts(endPosition, Math.min(endPosition, unconfirmedCut));
    }

    /**
     * What a stream that exists already can remember in place of this. It is a restore of the first epoch, which every copy {@link
     * #continues}, so it forks nothing. A tail that names a later epoch is told "lost".
     */
    public ForcedRecovery restoredInPlace() {
        return NONE.thenRestored(1, unconfirmedCut, goneIds());
    }

    /**
     * Whether that is a restore of the same epoch, which the stream's copies continue as they do this. If this is no restore, the sender
     * must have seen it in a survey of the stream, since the chosen copy continues the restore only once it has stored this.
     */
    public boolean mayGiveWayTo(ForcedRecovery restore) {
        return restore.isRestore() && restore.epoch == epoch;
    }

    /**
     * What a record remembers once it has taken a restore {@linkplain #restoredInPlace in place}, or one that it {@link #mayGiveWayTo}.
     * A later recovery stays, since copies go by it, but awaits a reset again. A later restore takes the new ids too.
     */
    public ForcedRecovery taking(ForcedRecovery restore) {
        if (epoch <= 1 || mayGiveWayTo(restore)) {
            return restore;
        }
        Rank newEnd = isRestore() && !restore.goneIds().isEmpty() ? restore.end : end;
        long lowestCut = Math.min(unconfirmedCut, restore.unconfirmedCut);
        return new ForcedRecovery(epoch, source, newEnd, earlier, cut, lowestCut);
    }

    /** The restore that this {@link #mayGiveWayTo}, so that the stream takes only imports until it reaches that end. Tails go by the old cut. */
    public ForcedRecovery restoringTo(long newEnd) {
        if (epoch == 0) {
            return thenRestored(1, newEnd, GoneIds.NONE);
        }
        ForcedRecovery restore =
                isRestore() ? this : new ForcedRecovery(epoch, cut == NO_CUT ? 0 : cut, RESTORED, earlier);
        return restore.withCuts(newEnd, Math.min(unconfirmedCut, newEnd));
    }

    public boolean isRestore() {
        return end.equals(RESTORED) || end.sizeBytes() == GoneIds.BYTES;
    }

    public GoneIds goneIds() {
        return end.sizeBytes() == GoneIds.BYTES ? GoneIds.ofBytes(end.bytes()) : GoneIds.NONE;
    }

    /** That of the recovery before this one, or 0. */
    public int earlierEpoch() {
        return earlier == null ? 0 : earlier.epoch;
    }

    public ForcedRecovery withCuts(long newCut, long newUnconfirmedCut) {
        return new ForcedRecovery(epoch, source, end, earlier, newCut, newUnconfirmedCut);
    }

    /** The mode of a stream that has this record and ends there. */
    public StreamMode modeAt(long streamEnd) {
        if (isStandby()) {
            return new StreamMode.Standby();
        }
        if (isUnfinishedAt(streamEnd)) {
            return new StreamMode.Restoring(cut == NO_CUT ? unconfirmedCut : Math.max(cut, unconfirmedCut));
        }
        return awaitsReset() ? new StreamMode.AwaitingReset(unconfirmedCut) : new StreamMode.Open();
    }

    /** Whether this is a restore, or a recovery that has kept the cuts of one. */
    public boolean hasCutsOfRestore() {
        for (ForcedRecovery each = earlier; each != null; each = each.earlier) {
            if (each.isRestore() && each.source == cut) {
                return true;
            }
        }
        return isRestore();
    }

    /** Whether a restore or a mirror is known to have made the stream. */
    public boolean isOfRestoredStream() {
        return isRestore() || isStandby() || (earlier != null && earlier.isOfRestoredStream());
    }

    /** Whether the operator has yet to confirm that no subscriber keeps a position from before a recovery. */
    public boolean awaitsReset() {
        return unconfirmedCut != NO_CUT;
    }

    /**
     * Whether a stream that ends there lacks events which a restore is to bring. Its cuts speak for those positions, so no others may
     * take them.
     */
    public boolean isUnfinishedAt(long streamEnd) {
        return awaitsReset() && (streamEnd < unconfirmedCut || (cut != NO_CUT && streamEnd < cut));
    }

    /** Whether the stream takes events only from a mirror. Promoting it is {@linkplain #givenUpAt giving up} that restore. */
    public boolean isStandby() {
        return cut == STANDBY_CUT;
    }

    /** The restore that a record must {@linkplain #taking take} for none of its cuts to lie beyond the end of its stream. */
    public ForcedRecovery givenUpAt(long streamEnd) {
        long unconfirmed = awaitsReset() ? Math.min(unconfirmedCut, streamEnd) : NO_CUT;
        if (isRestore()) {
            return new ForcedRecovery(
                    epoch, Math.min(source, streamEnd), end, earlier, Math.min(cut, streamEnd), unconfirmed);
        }
        return cut != NO_CUT && cut > streamEnd && isOfRestoredStream()
                ? new ForcedRecovery(epoch, streamEnd, RESTORED, earlier, streamEnd, unconfirmed)
                : withCuts(cut, unconfirmed).restoredInPlace();
    }

    private ForcedRecovery limitedTo(int ends) {
        return ends == 0 || !end.isKnown()
                ? new ForcedRecovery(epoch, source)
                : new ForcedRecovery(epoch, source, end, earlier == null ? null : earlier.limitedTo(ends - 1));
    }

    public static ForcedRecovery read(WireReader in) {
        return read(in, MAX_ENDS, true);
    }

    private static ForcedRecovery read(WireReader in, int ends, boolean isLast) {
        int head = in.varint();
        if (head != HAS_END) {
            return new ForcedRecovery(head, in.fixed64());
        }
        int epoch = in.varint();
        if (epoch == HAS_NUMBERS && isLast) {
            return readWithNumbers(in, ends);
        }
        long source = in.fixed64();
        Rank end = Rank.read(in);
        if (ends == 0 || epoch == 0 || !end.isKnown()) {
            throw new MalformedException("a forced recovery that no registry would record");
        }
        return new ForcedRecovery(epoch, source, end, in.bool() ? read(in, ends - 1, false) : null);
    }

    /**
     * The first release kept one or two positive times here, which are dropped. The cuts are written in the same shape, so that its
     * clients can read them: the first number is negative, and the second is never 0.
     */
    private static ForcedRecovery readWithNumbers(WireReader in, int ends) {
        if (in.varlong() != HAS_TWO_NUMBERS) {
            return read(in, ends, false);
        }
        long first = in.fixed64();
        long second = in.varlong();
        ForcedRecovery recovery = read(in, ends, false);
        return first >= 0 ? recovery : recovery.withCuts(~first, second < 2 ? NO_CUT : second - 2);
    }

    public void write(WireWriter out) {
        if (cut != NO_CUT || awaitsReset()) {
            out.varint(HAS_NUMBERS);
            out.varint(HAS_NUMBERS);
            out.varint(HAS_TWO_NUMBERS);
            out.fixed64(~cut);
            out.varint(awaitsReset() ? unconfirmedCut + 2 : 1);
        }
        if (end.isKnown()) {
            out.varint(HAS_END);
        }
        out.varint(epoch);
        out.fixed64(source);
        if (end.isKnown()) {
            end.write(out);
            out.bool(earlier != null);
            if (earlier != null) {
                earlier.write(out);
            }
        }
    }

    /**
     * Whether a copy holds the history that this recovery went on with. A replica that has learnt of the recovery does,
     * since it dropped what it had unless that was chosen.
     *
     * @param copyEpoch that of the record which the copy is stored with
     */
    public boolean continues(int copyEpoch, byte[] rank) {
        return copyEpoch >= epoch || fingerprint(rank) == source;
    }
}
