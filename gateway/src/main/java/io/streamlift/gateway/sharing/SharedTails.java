package io.streamlift.gateway.sharing;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * The tails of one port. Each opens with a subscription of its own, so the stream's leader judges its position, its end and any
 * deletion just as if nothing were shared. It then joins any other that is at the same position, and leaves again if its reader falls behind.
 *
 * <pre>
 *   waiting -> alone in a subscription <-> sharing a subscription -> (reader is behind) -> waiting
 * </pre>
 */
public final class SharedTails {
    /** The open subscriptions, by what they will deliver next. */
    final Map<SharedSubscription.Place, SharedSubscription> subscriptions = new HashMap<>();

    final TailMemory memory;
    final LongAdder heldBytes = new LongAdder();

    public SharedTails(TailMemory memory) {
        this.memory = memory;
    }

    /**
     * Begins the tails of one reader, such as a connection.
     *
     * @param deadline for which a tail may be without a node
     * @param caller a token, or the address of a caller that has none. Tails of different tokens are not shared, since each token has its own share of a node's subscriptions
     * @param maxBacklogBytes of events that the reader has been given and has not yet {@linkplain TailReader#taken taken}, beyond which its tails pause
     * @param evict ends a reader that has stalled while others wait for memory. It is run on any thread, and must not block
     */
    public TailReader newReader(
            StreamliftClient client, Duration deadline, Object caller, int maxBacklogBytes, Runnable evict) {
        var terms = new SharedSubscription.Terms(deadline, caller instanceof InetAddress ? InetAddress.class : caller);
        return new TailReader(
                this,
                ClientHooks.onBehalfOf(client.withDeadline(deadline), caller),
                terms,
                maxBacklogBytes,
                caller,
                (caller instanceof Caller holder ? holder : Caller.UNLIMITED).quota(),
                evict);
    }

    /** This port's part of the {@link TailMemory} that is in use. */
    public long heldBytes() {
        return heldBytes.sum();
    }

    /** How many open subscriptions serve the tails. */
    public synchronized int subscriptions() {
        return subscriptions.size();
    }
}
