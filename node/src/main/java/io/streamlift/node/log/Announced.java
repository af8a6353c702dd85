package io.streamlift.node.log;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * How much of a stream the feed's partition is known to have been told (P10). No number here passes anything that the partition lacks,
 * unless that is older than the feed. So a value that is lost or old only causes a repeat.
 *
 * @param feed the id of the feed that it speaks of, or 0
 * @param recoveryEpoch that of the last forced recovery that was announced
 * @param firstKept as in a {@link Notice}
 * @param position in the history that the replica's record goes on with
 * @param awaitsRecovery whether a forced recovery may choose this copy. Nobody tells its node of that, so this is a debt too
 */
public record Announced(long feed, int recoveryEpoch, long firstKept, long position, boolean awaitsRecovery) {
    public static final Announced NONE = new Announced(0, 0, 0, 0);

    private static final long LARGE_ODD_NUMBER = 0x9E3779B97F4A7C15L;

    public Announced(long feed, int recoveryEpoch, long firstKept, long position) {
        this(feed, recoveryEpoch, firstKept, position, false);
    }

    /**
     * What the replica has stored for that feed, or else what it would begin with. A log that has no value was written before the feed
     * began. An empty log shows nothing, so its replica owes everything until a peer says otherwise.
     */
    public static Announced of(ReplicaState state, long feed) {
        StreamRecord record = state.record();
        if (state.announced().feed == feed) {
            return state.announced();
        }
        return state.log().last().equals(Point.START)
                ? new Announced(feed, 0, 0, 0)
                : new Announced(
                        feed,
                        record.recovery().epoch(),
                        Notice.firstKeptOf(record),
                        state.certainlyCommitted().position());
    }

    /** What stands for the ballot in a {@link Notice.Confirmation}. */
    public static long fingerprint(Ballot ballot) {
        long hash = 2L * ballot.epoch() + (ballot.joint() ? 1 : 0);
        hash = hash * LARGE_ODD_NUMBER + ballot.term();
        hash = hash * LARGE_ODD_NUMBER + ballot.node();
        return hash * LARGE_ODD_NUMBER + ballot.boot();
    }

    /** How much of a log that ends so the partition has been told of. Of a log that ends in another ballot, the confirmation says nothing. */
    public static long confirmedEnd(Notice.Confirmation confirmation, Ballot lastBallot, long end) {
        return confirmation.ballot() == fingerprint(lastBallot)
                ? Math.min(confirmation.notice().toExclusive(), end)
                : 0;
    }

    public static Announced read(WireReader in) {
        boolean awaitsRecovery = in.bool();
        Announced read = new Announced(in.varlong(), in.varint(), in.varlong(), in.fixed64(), awaitsRecovery);
        if (read.position < 0) {
            throw new MalformedException("a negative position is announced");
        }
        return read;
    }

    /** The position comes last, at a fixed width, so that {@link StateSplicer} can replace it. */
    public void write(WireWriter out) {
        out.bool(awaitsRecovery);
        out.varint(feed);
        out.varint(recoveryEpoch);
        out.varint(firstKept);
        out.fixed64(position);
    }

    public boolean exists() {
        return feed != 0;
    }

    /** Whether the record's truncation, deletion and recovery have all been announced. */
    public boolean covers(StreamRecord record) {
        return !awaitsRecovery
                && firstKept >= Notice.firstKeptOf(record)
                && recoveryEpoch >= record.recovery().epoch();
    }

    public Announced at(long newPosition) {
        return new Announced(feed, recoveryEpoch, firstKept, newPosition, awaitsRecovery);
    }

    public Announced awaitingRecovery(boolean awaits) {
        return new Announced(feed, recoveryEpoch, firstKept, position, awaits);
    }

    /** The higher of each number. Both must be of one feed and one history. */
    public Announced max(Announced other) {
        return new Announced(
                feed,
                Math.max(recoveryEpoch, other.recoveryEpoch),
                Math.max(firstKept, other.firstKept),
                Math.max(position, other.position),
                awaitsRecovery);
    }

    /** A forced recovery gives the positions from its cut on to other events, which are yet to be announced. */
    Announced after(StreamRecord older, StreamRecord newer) {
        long cut = Lineage.unchangedSince(newer.recovery(), older.recovery().epoch());
        return cut < position ? at(cut) : this;
    }

    /** All that is news of a stream which is committed that far. */
    public Notice noticeOf(StreamName stream, StreamRecord record, long committed) {
        long cut = Lineage.unchangedSince(record.recovery(), recoveryEpoch);
        long first = Notice.firstKeptOf(record);
        long from = Math.min(position, cut);
        return new Notice(
                stream, record.recovery().epoch(), cut, first, first > firstKept, from, Math.max(from, committed));
    }
}
