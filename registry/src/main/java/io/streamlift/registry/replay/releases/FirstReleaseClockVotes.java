package io.streamlift.registry.replay.releases;

import io.streamlift.protocol.registry.NodeRequest.CompareClocks;
import io.streamlift.registry.table.Globals;
import io.streamlift.registry.table.Tables;

/** The first release's nodes voted on the time of day. Age clocks start from the last time that they agreed on. */
public final class FirstReleaseClockVotes {
    /** A vote that took longer to arrive was ignored. */
    private static final long MAX_DELAY_MILLIS = 3_000;

    private FirstReleaseClockVotes() {}

    public static void apply(Tables tables, CompareClocks vote, long leader) {
        Globals globals = tables.globals;
        if (!tables.nodes.exists(vote.node())
                || (vote.leader() != leader && vote.leader() != 0)
                || Math.abs(vote.registryMillis() - globals.timerMillis) > MAX_DELAY_MILLIS) {
            return;
        }
        if (vote.earliestMillis() != 0 || vote.latestMillis() != 0) {
            globals.heardAheadMillis = 0;
            globals.agreedAheadMillis = vote.latestMillis() - globals.nowMillis;
        } else {
            globals.heardAheadMillis = Math.max(globals.heardAheadMillis, vote.wallMillis() - globals.nowMillis);
        }
        if (vote.confirmed()) {
            globals.reachedMillis = vote.earliestMillis();
        }
    }
}
