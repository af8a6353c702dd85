package io.streamlift.registry.table;

import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.StreamName;

/** The setting of the feed of all streams, and the counts of vouches. It has no row until one of those is first changed. */
public final class FeedTable {
    private static final int VOUCHES_PER_REGISTRY = 1_000_000;
    private static final int MAX_REBUILDS = 2_000;

    private final Meta meta;
    private FeedSetting setting = FeedSetting.NEVER;
    private int vouches;

    /** With the feed on or off, from the fifth version on. */
    private int allVouches;

    FeedTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.FEED, in -> {
            setting = FeedSetting.read(in);
            vouches = in.varint();
            allVouches = in.hasMore() ? in.varint() : 0;
        });
    }

    public FeedSetting setting() {
        return setting;
    }

    public void set(FeedSetting changed) {
        setting = changed;
        vouches = 0;
        save();
    }

    /** How often an operator has vouched for disks since the feed began. */
    public int vouches() {
        return vouches;
    }

    /** P10: a false vouch loses events with no trace in any record, so groups are told of every vouch. */
    public void noteVouch() {
        if (setting.isOn()) {
            vouches++;
            save();
        }
    }

    /** P12: a standby's mirror must learn of a vouch too, and the standby need have no feed. */
    public void noteVouchForMirrors() {
        allVouches++;
        save();
    }

    /** It differs after each vouch, and after each rebuild. */
    public long vouchesForMirrors(int rebuildsSoFar) {
        return (long) rebuildsSoFar * VOUCHES_PER_REGISTRY + allVouches;
    }

    /** A rebuild takes the operator's word for every disk too. The lost registry's count is not known, so this leaps beyond it. */
    public void noteRebuild(int rebuildsSoFar) {
        if (setting.isOn()) {
            vouches = Math.min(rebuildsSoFar, MAX_REBUILDS) * VOUCHES_PER_REGISTRY;
            save();
        }
    }

    /** Whether the stream is one of a feed's own. Until the first feed, applications may use such names. */
    public boolean owns(StreamName stream) {
        return setting.id() != 0 && FeedSetting.owns(stream);
    }

    private void save() {
        meta.put(Meta.key(Meta.Kind.FEED, 0), out -> {
            setting.write(out);
            out.varint(vouches);
            if (allVouches > 0) {
                out.varint(allVouches);
            }
        });
    }
}
