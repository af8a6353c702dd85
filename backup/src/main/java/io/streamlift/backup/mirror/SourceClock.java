package io.streamlift.backup.mirror;

import io.streamlift.feed.core.GroupRecord;
import io.streamlift.protocol.mirror.SourceTime;
import io.streamlift.protocol.mirror.StoredReport;
import io.streamlift.protocol.stream.StreamName;
import java.util.concurrent.CompletableFuture;

/** Finds the source's outages by the age of the record of the mirror's own group there, which the source measures like any event's. */
final class SourceClock {
    /** Two leaders may differ on an event's age by less than this. */
    private static final long TOLERANCE_MILLIS = 2_000;

    private final MirrorContext context;
    private final StreamName stream;
    private SourceTime known;
    private long knownMillis;

    /** It goes on from what a report had at that moment of the mirror's timer. */
    SourceClock(MirrorContext context, String group, SourceTime reported, long reportedMillis) {
        this.context = context;
        stream = GroupRecord.streamOf(context.feed(), group);
        known = reported;
        knownMillis = reportedMillis;
    }

    /** As seen from that moment of the mirror's timer. */
    SourceTime at(long millis) {
        return known.after(millis - knownMillis);
    }

    /** The first survey may wait for the end of an outage, so only the second is timed. */
    CompletableFuture<?> read() {
        return context.source().survey(stream, 0).thenCompose(_ -> {
            long askedMillis = context.nowMillis();
            return context.source().survey(stream, 0).thenAccept(state -> {
                long nowMillis = context.nowMillis();
                long readingMillis = StoredReport.clockOf(state.ages(), state.nextPosition() - 1);
                if (readingMillis != 0) {
                    long scale = context.feed().id() << Integer.SIZE ^ state.nextPosition();
                    known = at(nowMillis).with(scale, readingMillis, TOLERANCE_MILLIS + nowMillis - askedMillis);
                    knownMillis = nowMillis;
                }
            });
        });
    }
}
