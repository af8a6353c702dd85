package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;

/**
 * When a leader writes an erasure (P11). All its positions must be in the log, so that they are committed no later than it is. And it must not
 * bring a deleted stream back, as an append would.
 */
final class ErasureRule {
    private ErasureRule() {}

    static boolean allows(Request.Append erasure, Retention retention, long end) {
        return retention.truncatedBelow() < end && lastErasedBy(erasure) < end;
    }

    /** Answers one that was not allowed when the log ended there, which must be committed by now. */
    static void refuse(Call call, Request.Append erasure, long end) {
        long last = lastErasedBy(erasure);
        if (last < end || end == 0) {
            call.fail(ErrorCode.NO_SUCH_STREAM, "the stream " + erasure.stream() + " has no events");
        } else {
            call.fail(
                    ErrorCode.INVALID,
                    "position " + last + " is not committed, since the last event of " + erasure.stream() + " is at "
                            + (end - 1) + "; nothing was erased");
        }
    }

    private static long lastErasedBy(Request.Append erasure) {
        long[] positions = erasure.events().erasedBy(0, Long.MAX_VALUE);
        return positions[positions.length - 1];
    }
}
