package io.streamlift.registry.replay.releases;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.FirstReleaseEnd;
import io.streamlift.registry.table.Globals;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;

/** Works out the {@link FirstReleaseEnd} of an upgraded cluster. */
public final class FirstReleaseBounds {
    /** Stands for the time of day of the first boot under this release, since every node has been stopped by then. */
    private static final long UNTIL_FIRST_BOOT = Long.MAX_VALUE;

    private final NodeTable nodes;
    private final Globals globals;

    public FirstReleaseBounds(Tables tables) {
        nodes = tables.nodes;
        globals = tables.globals;
    }

    /** Runs before the first command of a later release, while the state is as the first release left it. It does nothing in any other. */
    public void upgrade() {
        if (globals.clusterVersion != ClusterVersion.FIRST) {
            return;
        }
        globals.firstReleaseServedUntilMillis = globals.reachedMillis;
        for (NodeEntry node : nodes.all()) {
            if (node.isRetired()) {
                // A hold after a recovery ran from the last retirement among the stream's old nodes.
                globals.firstReleaseHoldUntilMillis = Math.max(
                        globals.firstReleaseHoldUntilMillis, timeOfDayAt(node.downMillis) + Limits.ID_MEMORY_MILLIS);
            } else {
                long stoppedMillis = node.farewell ? timeOfDayAt(node.downMillis) : UNTIL_FIRST_BOOT;
                globals.firstReleaseServedUntilMillis = Math.max(globals.firstReleaseServedUntilMillis, stoppedMillis);
            }
        }
        globals.firstReleaseHoldUntilWorkedMillis = globals.nowMillis + Limits.ID_MEMORY_MILLIS;
    }

    public FirstReleaseEnd atBoot() {
        if (globals.firstReleaseServedUntilMillis == UNTIL_FIRST_BOOT) {
            globals.firstReleaseServedUntilMillis = globals.wallMillis;
        }
        long holdMillis = Math.min(
                globals.firstReleaseHoldUntilMillis - globals.wallMillis,
                globals.firstReleaseHoldUntilWorkedMillis - globals.nowMillis);
        long servedUntilMillis = globals.firstReleaseServedUntilMillis;
        if (servedUntilMillis > 0 && servedUntilMillis == globals.reachedMillis) {
            // No farewell seems later than the last vote, so the leader's time of day was slow. The nodes' own stands
            // in.
            servedUntilMillis = Math.max(servedUntilMillis, upgradedMillis(globals) + globals.agreedAheadMillis);
        }
        return new FirstReleaseEnd(servedUntilMillis, Math.max(0, holdMillis));
    }

    /** When the first release logged its last command, by the registry's own clock. */
    public static long upgradedMillis(Globals globals) {
        return globals.clusterVersion == ClusterVersion.FIRST
                ? globals.nowMillis
                : globals.firstReleaseHoldUntilWorkedMillis - Limits.ID_MEMORY_MILLIS;
    }

    /** No earlier than the truth, since the registry's own clock stands still during an outage. */
    private long timeOfDayAt(long workedMillis) {
        return Math.max(globals.wallMillis, globals.reachedMillis) - (globals.nowMillis - workedMillis);
    }
}
