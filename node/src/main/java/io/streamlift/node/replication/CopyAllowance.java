package io.streamlift.node.replication;

import io.streamlift.node.replica.LogReader;

/**
 * How much of a backlog may be sent to one member now. The pacer grants bytes, and the stream's appends earn as many as they add.
 * So the gap closes at the pacer's rate however hot the stream is, and the appends are sent as evenly as they came.
 */
final class CopyAllowance {
    private long grantedBytes;

    /** The term's count of appended bytes when the backlog began, plus those of them that have been made up for. */
    private long usedUpTo;

    private final long beganAt;

    CopyAllowance(long appendedBytes) {
        usedUpTo = appendedBytes;
        beganAt = appendedBytes;
    }

    boolean hasGrown(long appendedBytes) {
        return appendedBytes > beganAt;
    }

    boolean allowsPiece(long appendedBytes) {
        return grantedBytes > 0 || appendedBytes - usedUpTo >= LogReader.PIECE_BYTES;
    }

    /** Gives up what the appends have earned so far. Saved up, it would be sent in a burst. */
    void forfeit(long appendedBytes) {
        usedUpTo = appendedBytes;
    }

    void grant(int bytes) {
        grantedBytes += bytes;
    }

    /** Takes a piece from the grant if there is one, and says whether that is then so nearly used that it should be settled. */
    boolean use(int bytes, long appendedBytes) {
        if (grantedBytes == 0 && appendedBytes - usedUpTo >= LogReader.PIECE_BYTES) {
            usedUpTo += bytes;
            return false;
        }
        grantedBytes -= bytes;
        return grantedBytes < LogReader.PIECE_BYTES / 2;
    }

    /** Ends the grant. Returns what was sent beyond it, which is negative if some was not used. */
    long settle() {
        long over = -grantedBytes;
        grantedBytes = 0;
        return over;
    }
}
