package io.streamlift.protocol.registry;

import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.stream.StreamName;

/**
 * The streams in which the feed and the mirror keep their own state, like Kafka's internal topics. What selects streams by a prefix is meant
 * for those of applications, so backups, exports, mirrors and rollouts of limits pass over these.
 */
public final class InternalStreams {
    /** Their factor, in a cluster that has so many nodes. */
    public static final int FACTOR = 3;

    private InternalStreams() {}

    public static boolean contains(StreamName stream) {
        return FeedSetting.isMadeByAFeed(stream) || Standby.owns(stream);
    }
}
