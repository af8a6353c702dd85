package io.streamlift.node.replica;

import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings a batch's replicas into the processor's cache before any is worked on.
 *
 * <p>A replica is about ten objects, each found through another, and a miss takes 200 to 500 ns: several times what an
 * append costs otherwise. But a processor can wait for some twenty misses at once if nothing depends on them. So these
 * short loops read a little of each object and throw it away. See journal/cost-of-an-append.md.
 */
public final class Prefetcher {
    /** A smaller batch has too few misses to overlap. */
    private static final int MIN_BATCH = 4;

    private final ReplicaTable table;
    private final List<StreamName> wanted = new ArrayList<>();
    private final List<Replica> found = new ArrayList<>();

    /** Kept only so that the compiler cannot leave the reading out. */
    private long sum;

    Prefetcher(ReplicaTable table) {
        this.table = table;
    }

    public void want(StreamName stream) {
        wanted.add(stream);
    }

    /** Fetches those that were wanted since the last call. */
    public void fetchWanted() {
        if (wanted.size() >= MIN_BATCH) {
            for (StreamName stream : wanted) {
                sum += table.touch(stream);
            }
            for (StreamName stream : wanted) {
                Replica likely = table.guess(stream);
                if (likely != null) {
                    found.add(likely);
                }
            }
            fetch(found);
            found.clear();
        }
        wanted.clear();
    }

    void fetch(List<Replica> replicas) {
        long read = sum;
        for (Replica replica : replicas) {
            read += replica.usedAtMillis + (replica.role() == null ? 0 : 1);
        }
        for (Replica replica : replicas) {
            read += replica.stream().hashCode() + replica.log().sealedTimeMillis();
        }
        for (Replica replica : replicas) {
            read += replica.stream().utf8().length + replica.log().touch();
        }
        for (Replica replica : replicas) {
            Role role = replica.role();
            read += role == null ? 0 : role.sizeBytes();
        }
        sum = read;
    }
}
