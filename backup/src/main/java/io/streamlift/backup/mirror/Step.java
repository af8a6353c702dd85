package io.streamlift.backup.mirror;

import io.streamlift.backup.AppendEnds;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * What one page of the source adds to a stream of the standby.
 *
 * <p>The source may have deleted events before they were read, and a stream cannot skip positions. So the <i>gap</i> is filled with
 * stand-ins. They go into the same append as the first events after them, so that no commit has the one without the other.
 *
 * @param position that of the first event, or where the source's kept events begin if there is none
 * @param events whole appends. With the stand-ins they fit into one import, unless the step {@link #leavesGap}
 * @param gap how many positions lie between the standby's end and those
 * @param restarts whether the source has let go of all that the standby shows
 * @param leavesGap whether the gap must be filled before the events can be stored
 */
record Step(long position, EventBlock events, long gap, boolean restarts, boolean leavesGap) {
    private static final EventBlock STAND_IN = EventBlock.expiredStandIn();

    /** The survey is later than the page. Only a standby of the fifth cluster version {@code canSkip}. */
    static Step of(StandbyStream copy, Response.Page page, Response.Surveyed state, boolean canSkip) {
        EventBlock read = page.events();
        // An empty page shows only that the source had nothing from the standby's end on.
        long shownFrom = read.count() > 0
                ? page.firstPosition()
                : state.firstPosition() == state.nextPosition() ? state.firstPosition() : 0;
        long position = Math.max(copy.end(), shownFrom);
        long gap = position - copy.end();
        EventBlock lacking = read.slice(Math.clamp(position - page.firstPosition(), 0, read.count()), read.count());
        long room = Limits.MAX_APPEND_BYTES - Math.min(gap, Integer.MAX_VALUE) * STAND_IN.sizeBytes();
        // A page may end inside an append, but a stream must not.
        int fitting = gap > 0 && !canSkip ? 0 : AppendEnds.within(lacking, (int) Math.max(0, room));
        int whole = fitting > 0 ? fitting : AppendEnds.within(lacking, Limits.MAX_APPEND_BYTES);
        boolean isTruncatedAtEnd = copy.last() != null
                && shownFrom == copy.end()
                && state.record().retention().firstPosition() >= copy.end();
        return new Step(
                position,
                lacking.slice(0, whole),
                gap,
                canSkip && fitting > 0 && (gap > 0 || isTruncatedAtEnd),
                gap > 0 && fitting == 0 && (whole > 0 || read.count() == 0));
    }

    /** Whether the step restarts the stream, and its first append would leave an earlier event shown under those limits. */
    boolean needsSkip(Retention limits) {
        long maxCount = limits.maxCount();
        return restarts && (maxCount == Retention.UNLIMITED || maxCount > firstAppendCount());
    }

    /** The births of the stand-ins and the events. A stand-in is as old as the first event, or it would age those before it. */
    ImportedBirths withStandIns(ImportedBirths births) {
        List<Long> millis =
                new ArrayList<>(Collections.nCopies((int) gap, births.millis().getFirst()));
        millis.addAll(births.millis());
        return new ImportedBirths(births.beforeMillis(), millis);
    }

    private int firstAppendCount() {
        int count = 1;
        for (int offset = 0; EventBlock.isContinued(events.bytes(), offset); offset = events.after(offset)) {
            count++;
        }
        return count;
    }
}
