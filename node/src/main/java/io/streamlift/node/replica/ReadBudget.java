package io.streamlift.node.replica;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.memory.Claim;
import io.streamlift.node.memory.ShardMemory;
import java.util.ArrayDeque;

/**
 * Bounds the events that have been read for clients or peers, or are being read, and have not yet been handed to their
 * connections. A request of a few bytes can ask for a megabyte, so counting requests is not enough. Reads that find no
 * room wait in order; each stands for a call, a subscription or a copy, and those are bounded.
 */
final class ReadBudget {
    private static final int MAX_USEFUL_WAITING = 1024;

    private final Host host;
    private final Turn turn;
    private final ShardMemory.Meter meter;
    private final long limitBytes;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private long reservedBytes;
    private long unsentBytes;

    ReadBudget(Host host, Turn turn, ShardMemory memory, long limitBytes) {
        this.meter = memory.meterTransient(this::heldBytes);
        this.host = host;
        this.turn = turn;
        this.limitBytes = limitBytes;
    }

    boolean hasRoom() {
        return waiting.isEmpty() && isBelowLimit();
    }

    /** Whether a read that joined the queue now would wait too long to be of use. */
    boolean isSwamped() {
        return waiting.size() > MAX_USEFUL_WAITING;
    }

    void await(Runnable read) {
        waiting.add(read);
    }

    void reserve(int bytes) {
        reservedBytes += bytes;
    }

    /** Swaps a reservation for what was really read, which counts until the turn ends. */
    void settle(int reserved, int readBytes) {
        reservedBytes -= reserved;
        unsentBytes += readBytes;
        turn.open();
    }

    /** Follows the sending of a turn's answers. */
    void flush() {
        unsentBytes = 0;
        if (!waiting.isEmpty() && isBelowLimit()) {
            host.execute(this::admit);
        }
    }

    private void admit() {
        while (!waiting.isEmpty() && isBelowLimit()) {
            waiting.remove().run();
        }
    }

    private boolean isBelowLimit() {
        return heldBytes() == 0 || (heldBytes() <= limitBytes && meter.hasRoomFor(Claim.READS));
    }

    private long heldBytes() {
        return reservedBytes + unsentBytes;
    }
}
