package io.streamlift.registry.state;

import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.InternalStreams;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.InternalFactorTable;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.work.Waves;
import org.jspecify.annotations.Nullable;

/**
 * Has repair grow the {@link InternalStreams} that were created while the cluster had too few nodes. They are owed a factor only once
 * the cluster has the nodes for it, or a cluster of one node would be degraded for as long as it had a feed.
 */
record InternalStreamGrowth(Tables tables, Waves waves) {
    /** The factor of the internal streams, whatever the default. */
    static int factorIn(Tables tables) {
        return Math.clamp(tables.nodes.countLasting(), 1, InternalStreams.FACTOR);
    }

    void tick() {
        if (!tables.globals.hasFifthVersion()) {
            return;
        }
        InternalFactorTable progress = tables.internalFactor;
        int factor = progress.given() == InternalStreams.FACTOR ? progress.given() : factorIn(tables);
        if (factor > progress.given()) {
            Standby.STREAMS.forEach(stream -> give(stream, factor));
            progress.set(factor, sweepFeed(factor, null));
        } else if (progress.sweptTo() != null) {
            progress.set(progress.given(), sweepFeed(progress.given(), progress.sweptTo()));
        }
    }

    /** Returns the last stream of one page, or null at the end. */
    private @Nullable StreamName sweepFeed(int factor, @Nullable StreamName after) {
        FeedSetting feed = tables.feed.setting();
        return !feed.isOn()
                ? null
                : tables.records.scan(NameRange.ofPrefix(feed.ownPrefix()).after(after), (stream, _) -> {
                    give(stream, factor);
                    return true;
                });
    }

    private void give(StreamName stream, int factor) {
        Row row = tables.records.current(stream);
        if (row.record().exists() && InternalStreams.contains(stream) && factor > row.owedFactor()) {
            waves.amend(stream, row, row.withOwedFactor(factor));
        }
    }
}
