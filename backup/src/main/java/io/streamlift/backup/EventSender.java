package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Transfer;
import io.streamlift.protocol.stream.EventBlock;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Stores events at given positions and with their own times, for a restore or an import. It bounds the bytes in flight. */
final class EventSender {
    private static final int MAX_BYTES_IN_FLIGHT = 32 << 20;

    private final Semaphore room = new Semaphore(MAX_BYTES_IN_FLIGHT, true);
    private final Pacer pacer;
    private final Progress progress;

    EventSender(Pacer pacer, Progress progress) {
        this.pacer = pacer;
        this.progress = progress;
    }

    /**
     * Events that are there already are not stored again. Throws {@link BackupException} if the stream has others in their place.
     *
     * @param events asked for only once there is room for {@code maxBytes}
     */
    void send(Transfer stream, long position, int maxBytes, Supplier<EventBlock> events) {
        room.acquireUninterruptibly(maxBytes);
        try {
            EventBlock block = events.get();
            store(stream, position, block);
            progress.copied(block);
        } finally {
            room.release(maxBytes);
        }
    }

    private void store(Transfer stream, long position, EventBlock events) {
        pacer.awaitTurn(events.sizeBytes());
        try {
            await(stream.importEvents(position, events));
        } catch (StreamliftException.WrongPosition e) {
            long present = e.nextPosition() - position;
            if (present <= 0 || present >= events.count()) {
                throw new BackupException(
                        present > 0
                                ? "it has other events from position " + position + " on"
                                : "it ends at position " + e.nextPosition() + ", so events cannot be added at "
                                        + position);
            }
            // The leader takes the first slice for a retry if the stream has those very events.
            store(stream, position, events.slice(0, (int) present));
            store(stream, e.nextPosition(), events.slice((int) present, events.count()));
        }
    }
}
