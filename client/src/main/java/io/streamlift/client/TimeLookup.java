package io.streamlift.client;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.stream.TimeRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds the event at which a read from a time begins: the first that the read's direction meets whose time is not short of the one
 * asked for. It takes the leader's {@link TimeRange}s in turn, halves each as far as its fall allows, and scans from there.
 */
final class TimeLookup {
    /** So many events are read whole instead of being halved. */
    private static final int FEW = 256;

    /** Reads one page in the search's direction. */
    interface Pages {
        CompletableFuture<Response.Page> read(long from, int limit);
    }

    private final Pages pages;
    private final UnfinishedSearches unfinished;
    private final UnfinishedSearches.Search search;
    private final Response.Times times;
    private final long timeMillis;
    private final boolean backward;
    private final CompletableFuture<Optional<StoredEvent>> found = new CompletableFuture<>();

    /** Those that may hold the event, in the read's direction. The first is being searched. */
    private final Deque<TimeRange> ranges = new ArrayDeque<>();

    /** So many of its events are ruled out, counting in the read's direction. */
    private long passed;

    /** Halving can rule out no more than so many. */
    private long mostToPass;

    /** Where the events begin that have come since the ranges were given. They are searched at most once. */
    private long unsearchedFrom;

    /** {@link #FEW}, or as many as fill a page if that is fewer. */
    private int few = FEW;

    TimeLookup(
            Pages pages,
            UnfinishedSearches unfinished,
            StreamName stream,
            long timeMillis,
            boolean backward,
            Response.Times times) {
        this.pages = pages;
        this.unfinished = unfinished;
        this.search = new UnfinishedSearches.Search(stream, times.recoveryEpoch(), timeMillis, backward);
        this.timeMillis = timeMillis;
        this.backward = backward;
        this.times = times;
    }

    /** A long scan ends when the deadline has passed, since a guess could leave events out. */
    static Pages pagesWithin(Steps steps, StreamName stream, boolean backward) {
        return (from, limit) -> steps.isOverdue()
                ? CompletableFuture.failedFuture(
                        new StreamliftException(ErrorCode.REFUSED, "the search for the time took too long"))
                : steps.client().transfer(stream).page(from, limit, backward);
    }

    CompletableFuture<Optional<StoredEvent>> search() {
        unsearchedFrom = times.nextPosition();
        unfinished
                .leftOf(search, times.ranges())
                .filter(range -> isFarEnough(backward ? range.earliestMillis() : range.latestMillis()))
                .forEachOrdered(backward ? ranges::addFirst : ranges::addLast);
        beginRange();
        return found;
    }

    private boolean isFarEnough(long eventMillis) {
        return backward ? eventMillis <= timeMillis : eventMillis >= timeMillis;
    }

    private void beginRange() {
        if (ranges.isEmpty()) {
            found.complete(Optional.empty());
        } else {
            passed = 0;
            mostToPass = ranges.element().count() - 1;
            step();
        }
    }

    private void step() {
        if (passed >= ranges.element().count()) {
            ranges.remove();
            beginRange();
        } else if (mostToPass - passed >= few) {
            long middle = (passed + mostToPass) >>> 1;
            read(positionOf(middle), 1, page -> halve(middle, page));
        } else {
            read(positionOf(passed), passed <= mostToPass ? few : Limits.MAX_READ_EVENTS, this::scan);
        }
    }

    /** An event that is short of the time by more than the fall rules out all that the read would meet before it. */
    private void halve(long middle, Response.Page page) {
        boolean gone = page.events().count() == 0 || page.firstPosition() != positionOf(middle);
        // The events that have gone are the oldest.
        if (gone ? !backward : isFarShort(page.events().timeMillis(0))) {
            passed = middle + 1;
        } else {
            mostToPass = middle;
        }
        step();
    }

    private boolean isFarShort(long eventMillis) {
        return !isFarEnough(eventMillis)
                && Math.abs(eventMillis - timeMillis) > ranges.element().fallMillis();
    }

    private void scan(Response.Page page) {
        EventBlock events = page.events();
        int hit = -1;
        for (int index = 0, offset = 0; index < events.count(); index++, offset = events.after(offset)) {
            hit = isFarEnough(events.timeMillis(offset)) && (backward || hit < 0) ? index : hit;
        }
        if (hit >= 0) {
            found.complete(events.slice(hit, hit + 1).toEvents(page.firstPosition() + hit).stream()
                    .findFirst());
        } else if (events.count() == 0) {
            overtaken();
        } else {
            TimeRange range = ranges.element();
            few = events.sizeBytes() > Limits.PAGE_BYTES / 2 ? Math.min(few, events.count()) : few;
            passed = backward
                    ? range.endExclusive() - page.firstPosition()
                    : page.firstPosition() + events.count() - range.from();
            step();
        }
    }

    /** All that was left to search has gone. Going backward, one of the events that have come meanwhile may be the answer. */
    private void overtaken() {
        long from = unsearchedFrom;
        unsearchedFrom = Long.MAX_VALUE;
        ranges.clear();
        if (!backward || from == Long.MAX_VALUE) {
            beginRange();
            return;
        }
        read(StreamliftClient.END, few, page -> {
            long end = page.firstPosition() + page.events().count();
            ranges.add(new TimeRange(from, end, 0, Long.MAX_VALUE, Long.MAX_VALUE));
            mostToPass = 0;
            scan(page);
        });
    }

    /** The position of the event that the read meets after so many others of the range. */
    private long positionOf(long others) {
        TimeRange range = ranges.element();
        return backward ? range.endExclusive() - 1 - others : range.from() + others;
    }

    private void read(long from, int limit, Consumer<Response.Page> then) {
        CompletableFuture<?> unused = pages.read(from, limit).thenAccept(then).exceptionally(failure -> {
            if (!ranges.isEmpty()) {
                long next = positionOf(passed);
                unfinished.ruleOut(search, backward ? next + 1 : 0, backward ? times.nextPosition() : next);
            }
            found.completeExceptionally(Steps.causeOf(failure));
            return null;
        });
    }
}
