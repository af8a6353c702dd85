package io.streamlift.protocol.cluster;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * The registry's truth about where one stream lives, and what it keeps.
 *
 * @param epoch 1 at creation, and one higher with every change
 * @param quorum the voting replicas, with the preferred leader first
 * @param next the quorum that a promotion would install, or empty while the stream is settled
 * @param retention which of its events are kept
 * @param recovery its last forced recovery, if it has had one
 */
public record StreamRecord(int epoch, NodeList quorum, NodeList next, Retention retention, ForcedRecovery recovery) {
    /** What a party holds before it has heard of the stream. */
    public static final StreamRecord NONE = new StreamRecord(0, NodeList.EMPTY, NodeList.EMPTY);

    /** Shares a byte with the size of the quorum, so that a stream that keeps everything pays nothing. */
    private static final int HAS_RETENTION = 0x40;

    private static final int HAS_RECOVERY = 0x80;

    /** The record of a stream that keeps everything. To follow another record, use {@link #movedTo}. */
    public StreamRecord(int epoch, NodeList quorum, NodeList next) {
        this(epoch, quorum, next, Retention.EVERYTHING);
    }

    /** The record of a stream that was never recovered by force. */
    public StreamRecord(int epoch, NodeList quorum, NodeList next, Retention retention) {
        this(epoch, quorum, next, retention, ForcedRecovery.NONE);
    }

    public static StreamRecord read(WireReader in) {
        return readAfterEpoch(in.varint(), in);
    }

    /** For a caller that has read the first number itself. */
    public static StreamRecord readAfterEpoch(int epoch, WireReader in) {
        int head = in.u8();
        NodeList quorum = NodeList.read(in, head & (HAS_RETENTION - 1));
        NodeList next = NodeList.read(in);
        Retention retention = (head & HAS_RETENTION) == 0 ? Retention.EVERYTHING : Retention.read(in);
        ForcedRecovery recovery = (head & HAS_RECOVERY) == 0 ? ForcedRecovery.NONE : ForcedRecovery.read(in);
        return new StreamRecord(epoch, quorum, next, retention, recovery);
    }

    public void write(WireWriter out) {
        out.varint(epoch);
        boolean everything = retention.keepsEverything();
        boolean recovered = !recovery.equals(ForcedRecovery.NONE);
        out.u8(quorum.size() | (everything ? 0 : HAS_RETENTION) | (recovered ? HAS_RECOVERY : 0));
        quorum.writeIds(out);
        next.write(out);
        if (!everything) {
            retention.write(out);
        }
        if (recovered) {
            recovery.write(out);
        }
    }

    /** The record of the next epoch, with other nodes and the same retention. */
    public StreamRecord movedTo(NodeList newQuorum, NodeList newNext) {
        return new StreamRecord(epoch + 1, newQuorum, newNext, retention, recovery);
    }

    /** The record of the next epoch, with another retention. Like an abort, it ends any move and keeps the quorum. */
    public StreamRecord retaining(Retention changed) {
        return new StreamRecord(epoch + 1, quorum, NodeList.EMPTY, changed, recovery);
    }

    /** The first position that is kept of the stream with that committed end, by every rule but age. */
    public long firstKept(long end) {
        long first = retention.firstKept(end);
        return recovery.isStandby()
                        && StandbyNote.of(recovery) instanceof StandbyNote.Skip skip
                        && end > skip.firstPosition()
                ? Math.max(first, skip.firstPosition())
                : first;
    }

    public boolean exists() {
        return epoch > 0;
    }

    /** Whether the stream takes no appends if it ends too early. Only its nodes know where it does. */
    public boolean mayBeHalfRestored() {
        return !retention.deleted() && recovery.modeAt(retention.firstPosition()) instanceof StreamMode.Restoring;
    }

    public int factor() {
        return quorum.size();
    }

    public boolean isMoving() {
        return !next.isEmpty();
    }

    /** The quorum, then the sync nodes. */
    public NodeList nodes() {
        return quorum.union(next);
    }

    public boolean lists(int node) {
        return quorum.contains(node) || next.contains(node);
    }
}
