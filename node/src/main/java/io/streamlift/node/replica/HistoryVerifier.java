package io.streamlift.node.replica;

import io.streamlift.node.log.StreamLog;
import io.streamlift.node.pacing.Pacer;
import io.streamlift.storage.ShardStorage;
import java.util.function.LongConsumer;

/** Has storage read a replica's sealed history back. A long one is read in steps, as the pacer allows. */
final class HistoryVerifier {
    private static final long STEP_BYTES = 1 << 20;

    private final ShardStorage storage;
    private final Pacer pacer;

    HistoryVerifier(ShardStorage storage, Pacer pacer) {
        this.storage = storage;
        this.pacer = pacer;
    }

    /** Tells the position up to which the range is intact. That means nothing if the replica has been given another log meanwhile. */
    void verify(Replica replica, StreamLog log, long from, long end, LongConsumer done) {
        if (replica.state().copyBytes() <= STEP_BYTES) {
            read(replica, log, from, end, done);
            return;
        }
        // A move that waits for the answer has an election's patience, and may be a repair.
        pacer.admitRead(STEP_BYTES, replica.record().isMoving(), () -> {
            double share =
                    (double) STEP_BYTES / (double) Math.max(1, replica.state().copyBytes());
            long events = Math.max(1, (long) (share * (double) (log.last().position() - log.floor())));
            long to = Math.min(end, Math.max(from, log.floor()) + events);
            read(replica, log, from, to, intactEnd -> {
                if (intactEnd < to || to == end || log != replica.log()) {
                    done.accept(intactEnd);
                } else {
                    verify(replica, log, to, end, done);
                }
            });
        });
    }

    private void read(Replica replica, StreamLog log, long from, long to, LongConsumer done) {
        storage.verifyHistory(replica.stream(), Math.min(Math.max(from, log.floor()), to), to, done);
    }
}
