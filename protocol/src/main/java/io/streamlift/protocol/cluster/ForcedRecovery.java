package io.streamlift.protocol.cluster;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The last forced recovery of a stream, as its record remembers it. A recovery forks the stream: every older copy but
 * the one that it chose may hold events whose positions have since gone to others.
 *
 * @param epoch that of the record which the recovery made
 * @param source a fingerprint of the chosen copy's rank
 * @param end that rank itself and its commit point, by which a copy can be seen to be a prefix of the chosen one. Earlier versions did not keep it
 * @param earlier the recovery before this one, if there was one and {@code end} is known
 * @param blindUntilMillis by the registry's own clock, until when an append may be the retry of a deleted one whose ids
 *     were lost; or 0
 * @param blindUntilWallMillis a time of day by which that is over, for a node that could not check the registry's clock; or 0
 */
public record ForcedRecovery(
        int epoch,
        long source,
        Rank end,
        @Nullable ForcedRecovery earlier,
        long blindUntilMillis,
        long blindUntilWallMillis) {
    public static final ForcedRecovery NONE = new ForcedRecovery(0, 0);

    /** How many recoveries are remembered with their ends. */
    private static final int MAX_ENDS = 3;

    /** Stands where the epoch would, which is never 0, if an end follows. */
    private static final int HAS_END = 0;

    /** Stands twice where the epoch would if {@link #blindUntilMillis} follows. */
    private static final int IS_BLIND = 0;

    /** Stands where {@link #blindUntilMillis} would, if {@link #blindUntilWallMillis} comes before it. */
    private static final long HAS_WALL_TIME = 0;

    /** A recovery that lost no id that could still be needed. */
    public ForcedRecovery(int epoch, long source, Rank end, @Nullable ForcedRecovery earlier) {
        this(epoch, source, end, earlier, 0, 0);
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

    public ForcedRecovery blindUntil(long registryClockMillis, long wallMillis) {
        return new ForcedRecovery(epoch, source, end, earlier, registryClockMillis, wallMillis);
    }

    private ForcedRecovery limitedTo(int ends) {
        return ends == 0 || !end.isKnown()
                ? new ForcedRecovery(epoch, source)
                : new ForcedRecovery(epoch, source, end, earlier == null ? null : earlier.limitedTo(ends - 1));
    }

    static ForcedRecovery read(WireReader in) {
        return read(in, MAX_ENDS, true);
    }

    private static ForcedRecovery read(WireReader in, int ends, boolean mayBeBlind) {
        int head = in.varint();
        if (head != HAS_END) {
            return new ForcedRecovery(head, in.fixed64());
        }
        int epoch = in.varint();
        if (epoch == IS_BLIND && mayBeBlind) {
            long untilMillis = in.varlong();
            long wallMillis = 0;
            if (untilMillis == HAS_WALL_TIME) {
                wallMillis = in.fixed64();
                untilMillis = in.varlong();
            }
            if (untilMillis == 0) {
                throw new MalformedException("a hold on retries that has no end");
            }
            return read(in, ends, false).blindUntil(untilMillis, wallMillis);
        }
        long source = in.fixed64();
        Rank end = Rank.read(in);
        if (ends == 0 || epoch == 0 || !end.isKnown()) {
            throw new MalformedException("a forced recovery that no registry would record");
        }
        return new ForcedRecovery(epoch, source, end, in.bool() ? read(in, ends - 1, false) : null);
    }

    void write(WireWriter out) {
        if (blindUntilMillis != 0) {
            out.varint(IS_BLIND);
            out.varint(IS_BLIND);
            if (blindUntilWallMillis != 0) {
                out.varint(HAS_WALL_TIME);
                out.fixed64(blindUntilWallMillis);
            }
            out.varint(blindUntilMillis);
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
