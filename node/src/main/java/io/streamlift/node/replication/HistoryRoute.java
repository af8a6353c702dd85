package io.streamlift.node.replication;

import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;

/**
 * Decides which way one member's messages go. A sync node's sealed history takes the <i>history channel</i>: a connection of its own,
 * whose bytes no event loop copies or checks, and which the {@link Importer} at the far end keeps out of the journal.
 *
 * <pre>
 * UNDECIDED --a large piece of sealed history--> COPYING --the last such piece--> STORING --the member holds it--> DONE
 * </pre>
 *
 * <p>The two connections keep no order between them. So probes follow the pieces on the channel, and the rest of the log waits until the
 * member has stored them. That rest, and whatever is sealed meanwhile, goes the ordinary way, so a hot stream waits for one spill only.
 */
final class HistoryRoute {
    /** Less than this is not worth the wait for a spill. */
    private static final int MIN_BYTES = 16 << 10;

    /**
     * Two full buffers take a thousand flushes, so this allows each over half a second. A member whose disk hangs is found out sooner,
     * since it stops answering probes.
     */
    private static final long MAX_STORING_MILLIS = 600_000;

    private enum Phase {
        UNDECIDED,
        COPYING,
        STORING,
        DONE
    }

    private final ReplicationContext shard;
    private final Replica replica;
    private final LeaderTerm term;
    private final int member;
    private Phase phase = Phase.UNDECIDED;

    /** While storing, where the last piece ended, and when it was sent. */
    private Point end = Point.START;

    private long sentMillis;

    /** The term's count of appended bytes at which the stream has doubled since the first piece. */
    private long outgrownAtBytes;

    HistoryRoute(ReplicationContext shard, Replica replica, LeaderTerm term, int member) {
        this.shard = shard;
        this.replica = replica;
        this.term = term;
        this.member = member;
    }

    /** Whether the next piece must wait. */
    boolean isBlocked() {
        return switch (phase) {
            case UNDECIDED, COPYING -> isForSyncNode() && shard.peers.isHistoryCongested(member);
            case STORING -> true;
            case DONE -> false;
        };
    }

    /** Sends the message by the channel and returns true, unless it should go the ordinary way. */
    boolean carry(StreamMessage.Replicate message) {
        LogSlice slice = message.slice();
        if (phase == Phase.DONE || (phase == Phase.UNDECIDED && slice.runs().isEmpty())) {
            return false;
        }
        if (slice.runs().isEmpty()) {
            send(message, 0);
            return true;
        }
        long sealedEnd = replica.log().memoryStart();
        int bytes = slice.sizeBytes();
        if (!isForSyncNode()
                || slice.end().position() > sealedEnd
                || bytes < (phase == Phase.COPYING ? 1 : MIN_BYTES)) {
            phase = Phase.DONE;
            return false;
        }
        if (phase == Phase.UNDECIDED) {
            outgrownAtBytes = term.appendedBytes + replica.state().copyBytes();
        }
        end = slice.end();
        sentMillis = shard.nowMillis();
        phase = end.position() == sealedEnd ? Phase.STORING : Phase.COPYING;
        send(new StreamMessage.History(message, phase == Phase.STORING), bytes);
        return true;
    }

    /** Whether the member is storing a history that is longer than all that has been appended since its copy began. */
    boolean isWorthWaitingFor(boolean hasUnackedPieces) {
        return isStoring(hasUnackedPieces) && term.appendedBytes < outgrownAtBytes;
    }

    private boolean isStoring(boolean hasUnackedPieces) {
        return phase == Phase.STORING || (phase == Phase.COPYING && hasUnackedPieces);
    }

    /** For how long the member has been storing, beyond what a disk that works and has room may need. */
    long overdueMillis(boolean hasUnackedPieces) {
        return isStoring(hasUnackedPieces)
                ? shard.nowMillis() - sentMillis - (shard.peers.health.isFull(member) ? 0 : MAX_STORING_MILLIS)
                : 0;
    }

    void acked(Point held) {
        if (phase == Phase.STORING && !end.isAfter(held)) {
            phase = Phase.DONE;
        }
    }

    /** The log will be sent again from this point. */
    void rewound(Point sent) {
        if (phase == Phase.DONE) {
            phase = Phase.UNDECIDED;
        } else if (phase == Phase.STORING && end.isAfter(sent)) {
            phase = Phase.COPYING;
        }
    }

    /** Nobody waits for such a node, so it may take its time to store. The channel is never relayed. */
    private boolean isForSyncNode() {
        return !term.ballot().joint() && !term.members().votes(member) && !shard.peers.relays.carries(member);
    }

    private void send(StreamMessage.Body body, int bytes) {
        shard.peers.sendHistory(member, new StreamMessage(replica.stream(), replica.record(), body), bytes);
    }
}
