package io.streamlift.registry.table;

import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.StreamName;

/** The setting of the feed of all streams. It has no row until the feed is first enabled. */
public final class FeedTable {
    private final Meta meta;
    private FeedSetting setting = FeedSetting.NEVER;

    FeedTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.FEED, in -> setting = FeedSetting.read(in));
    }

    public FeedSetting setting() {
        return setting;
    }

    public void set(FeedSetting changed) {
        setting = changed;
        meta.put(Meta.key(Meta.Kind.FEED, 0), changed::write);
    }

    /** Whether the stream is one of a feed's own. Until the first feed, applications may use such names. */
    public boolean owns(StreamName stream) {
        return setting.id() != 0 && FeedSetting.owns(stream);
    }
}
