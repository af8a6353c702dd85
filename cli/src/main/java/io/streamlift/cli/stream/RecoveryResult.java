package io.streamlift.cli.stream;

import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.server.inspect.ReplicaReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of one lost stream. It is recovered only once it serves.
 *
 * @param node null if the stream stays lost, and then the note says why
 */
record RecoveryResult(
        String stream,
        boolean recovered,
        @Nullable String node,
        long end,
        long events,
        String note,
        List<ReplicaReport> replicas) {
    private static final String BROKE_OFF = "this run broke off: ";

    static RecoveryResult staysLost(StreamEntry stream, String reason, List<ReplicaReport> replicas) {
        return new RecoveryResult(stream.stream().toString(), false, null, 0, 0, reason, replicas);
    }

    /** The registry may have taken this recovery after all, or that of another run. */
    static RecoveryResult brokeOff(StreamEntry stream, Throwable failure) {
        return staysLost(stream, BROKE_OFF + failure.getCause(), List.of());
    }

    String line(boolean accepted) {
        if (node == null) {
            return stream + (note.startsWith(BROKE_OFF) ? " may still be lost: " : " stays lost: ") + note;
        }
        String unserved =
                accepted ? " is no longer lost, but has yet to serve" : " would, with --accept-data-loss, be recovered";
        return stream + (recovered ? " is recovered" : unserved) + " on " + node + " with " + events + " events"
                + (note.isEmpty() ? "" : " (" + note + ")");
    }
}
