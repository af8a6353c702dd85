package io.streamlift.protocol.cluster;

/**
 * Who may add to a stream, and whether it is whole. {@link ForcedRecovery#modeAt} derives it from the record and the stream's end.
 * Whatever copies, recovers or opens a stream switches over this without a default, so that it cannot forget a mode.
 */
public sealed interface StreamMode {
    /** It takes appends, and subscriptions from any position. */
    record Open() implements StreamMode {}

    /** It takes appends, but no subscription from a bare position beyond the cut, until the operator confirms the reset. */
    record AwaitingReset(long cut) implements StreamMode {}

    /** It is half restored: it lacks events below that end, and takes only imports. A copy of it is no whole stream either. */
    record Restoring(long end) implements StreamMode {
        /** For a tool that names the stream, which ends there so far. */
        public String describeAt(long streamEnd) {
            return "its restore has not finished, and has stored " + streamEnd + " of " + end + " positions";
        }
    }

    /** It takes events only from a mirror, until a promotion. */
    record Standby() implements StreamMode {}
}
