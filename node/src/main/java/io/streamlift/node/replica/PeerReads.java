package io.streamlift.node.replica;

import io.streamlift.protocol.Limits;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Bounds the sealed history that is being read for peers: for copies, catch-ups, elections and mends. A piece holds whole
 * appends, so each read is charged as the largest that its stream could give until its size is known.
 */
final class PeerReads {
    private static final int MIN_READ_BYTES = 32 << 10;
    private static final int MAX_READ_BYTES = LogReader.PIECE_BYTES + Limits.MAX_APPEND_BYTES;

    // Two, so that an election never waits behind reads that the disk may put off.
    private final ReadBudget foreground;
    private final ReadBudget background;

    PeerReads(ReadBudget foreground, ReadBudget background) {
        this.foreground = foreground;
        this.background = background;
    }

    /** Starts a read now, or once there is room. It must report once how many bytes it has read, even if it read none. */
    void admit(Replica replica, boolean inBackground, Consumer<IntConsumer> read) {
        ReadBudget budget = inBackground ? background : foreground;
        Runnable start = () -> {
            int mostBytes = Math.clamp(replica.state().copyBytes(), MIN_READ_BYTES, MAX_READ_BYTES);
            budget.reserve(mostBytes);
            read.accept(bytes -> budget.settle(mostBytes, bytes));
        };
        if (budget.hasRoom()) {
            start.run();
            return;
        }
        replica.pins++;
        budget.await(() -> {
            replica.pins--;
            start.run();
        });
    }

    /** Whether so many reads wait that a peer's request should be dropped. The peer asks again. */
    boolean isSwamped(boolean inBackground) {
        return (inBackground ? background : foreground).isSwamped();
    }

    void flush() {
        foreground.flush();
        background.flush();
    }
}
