package io.streamlift.node.replica;

import io.streamlift.node.memory.Claim;
import io.streamlift.node.memory.ShardMemory;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;

/**
 * Bounds the messages of peers that wait for their replicas to be loaded. A node whose reads stall still answers pings, so
 * its peers go on sending. A message beyond the bound is as good as lost, and its sender repeats it.
 */
public final class PeerLoads {
    /** Two of the largest appends. */
    private static final long MIN_LIMIT_BYTES = 8 << 20;

    private static final int MAX_MESSAGES = 100_000;
    private static final int MESSAGE_BYTES = 256;

    private final ReplicaCache cache;
    private final Stats stats;
    private final ShardMemory.Meter meter;
    private final long limitBytes;
    private long waitingBytes;
    private int waitingMessages;

    PeerLoads(ReplicaCache cache, Stats stats, ShardMemory memory, long limitBytes) {
        this.meter = memory.meterTransient(() -> waitingBytes + (long) waitingMessages * MESSAGE_BYTES);
        this.cache = cache;
        this.stats = stats;
        this.limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes);
    }

    /** As {@link ReplicaCache#with}, for a message with that many bytes of events. The action may never be run. */
    public void with(StreamName stream, int eventBytes, Consumer<Replica> action) {
        Replica replica = cache.get(stream);
        if (replica != null) {
            action.accept(replica);
        } else if (waitingMessages >= MAX_MESSAGES
                || (eventBytes > 0 && waitingBytes >= limitBytes)
                || !meter.hasRoomFor(Claim.REPLICATION)) {
            stats.count(Stat.PIECES_SHED);
        } else {
            waitingMessages++;
            waitingBytes += eventBytes;
            cache.with(stream, loaded -> {
                waitingMessages--;
                waitingBytes -= eventBytes;
                action.accept(loaded);
            });
        }
    }
}
