package io.streamlift.feed.core;

import io.streamlift.protocol.feed.Notice;
import java.util.ArrayDeque;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * The notices of positions that a worker had handled already. Only a false vouch gives such positions to other events. So each is dropped
 * once the registry, asked after the notice came, has counted no vouch. After any other outcome its events are delivered.
 */
final class Repeats {
    private record Held(Notice notice, long storedMillis, long question) {}

    private final VouchWatch vouches;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final Tally tally;

    Repeats(VouchWatch vouches, Tally tally) {
        this.tally = tally;
        this.vouches = vouches;
    }

    /** Whether another has room, and is likely to be dropped in the end. */
    boolean takesMore() {
        return tally.hasRoomForRepeat() && vouches.wasLastRuledOut();
    }

    void hold(Notice notice, long storedMillis) {
        held.add(new Held(notice, storedMillis, vouches.nextQuestion()));
        tally.addUnfinished(notice.stream(), 1);
    }

    /** Drops those that have proved to be repeats, and gives back those that may be news. */
    void settle(ObjLongConsumer<Notice> giveBack) {
        while (!held.isEmpty() && vouches.hasEnded(held.element().question())) {
            Held first = held.remove();
            tally.addUnfinished(first.notice().stream(), -1);
            if (!vouches.isRuledOutAt(first.question())) {
                giveBack.accept(first.notice(), first.storedMillis());
            }
        }
    }

    /** A checkpoint keeps them. */
    Stream<Notice> notices() {
        return held.stream().map(Held::notice);
    }
}
