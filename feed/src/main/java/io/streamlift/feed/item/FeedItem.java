package io.streamlift.feed.item;

import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;

/** What a group is told. A worker hands over one item of a stream at a time, and items of different streams side by side. */
public sealed interface FeedItem {
    /** News of one stream. */
    sealed interface OfStream extends FeedItem {
        String stream();
    }

    /** Committed events with no gap between them, oldest first. An erasure comes as an event of its stream. */
    record Events(String stream, List<StoredEvent> events) implements OfStream {}

    /** These events had gone before the group could read them. */
    record Skipped(String stream, long from, long toExclusive) implements OfStream {}

    /** The events below this position have been deleted. Those that the group has yet to be given will not come. */
    record Truncated(String stream, long firstKept) implements OfStream {}

    /** The stream has been deleted for good. */
    record Deleted(String stream) implements OfStream {}

    /**
     * A forced recovery or a restore may have changed the events from the cut on. What was delivered for those positions is void, and they
     * come again.
     *
     * @param recoveryEpoch rises with each recovery of the stream, so a handler can tell a repeat
     */
    record Recovered(String stream, int recoveryEpoch, long cut) implements OfStream {}

    /**
     * The group was further behind than the feed keeps, and has missed news of any stream of this partition. After a promotion, it may
     * instead have been given news that the streams now lack.
     */
    record FellBehind(int partition) implements FeedItem {}

    /**
     * An operator has run {@code cluster vouch}. If its word was false, any stream may have gone on without events that the group was
     * given, and the group may have missed others. No server can tell.
     *
     * @param count how many vouches there have been since the feed began, so a handler can tell a repeat
     */
    record Vouched(int count) implements FeedItem {}
}
