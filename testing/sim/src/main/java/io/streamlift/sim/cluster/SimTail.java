package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.core.Tail;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.sim.check.Keeping;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A subscriber. It is sometimes slow to consume, and when its tail ends with an error it opens another where it was. */
public final class SimTail {
    private static final Pattern NAMED_END = Pattern.compile("it ends at (\\d+)");
    private static final Duration REOPEN_DELAY = Duration.ofMillis(300);

    private final SimClient client;
    private final World world;
    private final SimStream stream;
    private final boolean create;
    private final Dice dice;
    private final int windowBytes;
    private @Nullable Tail tail;
    private long next;
    private int openings;
    private boolean closed;
    private boolean toldLost;
    private long openedFrom;
    private long endAtOpening;
    private long firstKept;

    SimTail(SimClient client, SimStream stream, long from, boolean create, Dice dice) {
        this.client = client;
        this.world = client.world();
        this.stream = stream;
        this.create = create;
        this.dice = dice;
        this.windowBytes = dice.pick(List.of(100, 10_000, 1 << 20));
        this.next = from;
        open();
    }

    /** The position of the next event that it should get, or {@link Request#END} while that is not yet known. */
    public long nextPosition() {
        return next;
    }

    /** The last truncation that its present subscription has told it of, or 0. */
    public long firstKept() {
        return firstKept;
    }

    /** Whether a client has been answered a truncation that this subscriber has yet to hear of. */
    boolean isOwedATruncation() {
        return !toldLost && firstKept < stream.history().keeping().truncatedBelow();
    }

    /** How often the application was told that its tail had ended. The client core hides failovers and moves. */
    public int errors() {
        return openings - 1;
    }

    public void close() {
        closed = true;
        client.tails().remove(this);
        client.execute(() -> {
            if (tail != null) {
                tail.cancel();
            }
        });
    }

    SimStream stream() {
        return stream;
    }

    /** Opens it again if it ended with "lost". Once the damage has been deleted, it is owed the rest like any other. */
    void reopenIfToldLost() {
        if (toldLost) {
            toldLost = false;
            open();
        }
    }

    private void open() {
        Keeping.Outset outset = stream.history().keeping().outset();
        openings++;
        openedFrom = next;
        endAtOpening = stream.history().knownEnd();
        client.execute(() -> {
            if (!closed) {
                world.note(client, stream, "subscribes from " + next);
                tail = client.openTail(stream, next, create, windowBytes, response -> take(response, outset));
                firstKept = 0;
                tail.tellTruncations(this::truncated);
            }
        });
    }

    private void take(Response response, Keeping.Outset outset) {
        if (closed) {
            return;
        }
        if (world.isTracing()) {
            world.note(client, stream, "tail gets " + Narrator.describe(response));
        }
        switch (response) {
            case Response.Subscribed subscribed -> {
                stream.history().keeping().subscribed(outset, next, subscribed.from());
                next = subscribed.from();
            }
            case Response.Delivery delivery -> {
                stream.history()
                        .keeping()
                        .delivered(outset, next, delivery.events().toEvents(delivery.firstPosition()));
                next += delivery.events().count();
                consume(requireNonNull(tail), delivery.events().sizeBytes());
            }
            // An old disk has lost events that it had passed, as was permitted.
            case Response.Failure failure
            when failure.code() == ErrorCode.LOST && !stream.history().isChecked(next - 1) -> close();
            // Nothing tells this start from a position that was stored before the recovery. It is owed what comes
            // later.
            case Response.Failure failure when startsBeyondARecoveredEnd(failure) -> toldLost = true;
            default -> {
                ErrorCode code = client.requireExcusable(stream, response);
                if (code == ErrorCode.DELETED) {
                    close();
                } else if (code == ErrorCode.LOST) {
                    toldLost = true;
                } else {
                    world.after(REOPEN_DELAY, this::open);
                }
            }
        }
    }

    private void truncated(long position) {
        if (!closed) {
            world.note(client, stream, "tail hears of a truncation before " + position);
            stream.history().keeping().tailHeardOfTruncation(firstKept, position, next);
            firstKept = position;
        }
    }

    /** The answer must name an end that the stream can have had since the tail was opened, and that lies before its start. */
    private boolean startsBeyondARecoveredEnd(Response.Failure failure) {
        Matcher named = NAMED_END.matcher(failure.message());
        if (failure.code() != ErrorCode.LOST || !named.find()) {
            return false;
        }
        long end = Long.parseLong(named.group(1));
        return end >= endAtOpening
                && end < next
                && next == openedFrom
                && !stream.record().recovery().equals(ForcedRecovery.NONE);
    }

    private void consume(Tail from, int bytes) {
        Duration delay = dice.chance(0.05) ? dice.spread(Duration.ofMillis(1), Duration.ofMillis(500)) : Duration.ZERO;
        world.after(delay, () -> client.execute(() -> from.consumed(bytes)));
    }
}
