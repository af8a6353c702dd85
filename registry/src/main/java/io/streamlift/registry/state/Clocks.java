package io.streamlift.registry.state;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.ClusterTime;
import io.streamlift.protocol.registry.NodeRequest.CompareClocks;
import io.streamlift.registry.table.Globals;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Finds the time of day that a majority of the cluster's clocks agree on. Each node that is not retired has a vote, and
 * so has the registry's leader. A member often shares a machine with a node, so two votes that agree are not enough.
 *
 * <p>Votes are not stored, and decide nothing that is. A member that restarts has them all again within seconds.
 * The time that nodes have been going by is stored, for one that boots when the clocks no longer agree.
 */
final class Clocks {
    /** A vote that took longer to arrive, or was measured against another leader's clock, says nothing. */
    private static final long MAX_DELAY_MILLIS = 3_000;

    private static final long VOTE_MILLIS = 5_000;

    /** Two of three votes may come from one machine. */
    private static final int LEAST_MAJORITY = 3;

    /** How far a node's clock was ahead of the leader's, and when by the leader's. */
    private record Vote(long aheadMillis, long atMillis) {}

    private final NodeTable nodes;
    private final Globals globals;
    private final Map<Integer, Vote> votes = new HashMap<>();
    private final Map<Integer, Long> retriesSince = new HashMap<>();
    private long leaderMillis;
    private long author;

    /** Whether the leader's clock has been seen to tell the agreed time, and has run on without a jump or a gap since. */
    private boolean leaderIsRight;

    /** Whether the registry has been at work, under one leader and with no gap in its time, since a node reported the agreed time. */
    private boolean carriedExactly;

    private long reportedAuthor;

    /** How far the leader's clock was then ahead of the registry's own. */
    private long reportedAheadMillis;

    Clocks(Tables tables) {
        nodes = tables.nodes;
        globals = tables.globals;
    }

    /** Takes the stamp of the next command. */
    void tick(Command command) {
        long wallMillis = command.wallMillis();
        // Votes are measured against one clock, and would all go back with it.
        if (author != command.author() || wallMillis < leaderMillis) {
            votes.clear();
        }
        author = command.author();
        // A step back loses no time, but a step forward looks like an outage.
        reportedAheadMillis = Math.min(reportedAheadMillis, wallMillis - globals.nowMillis);
        carriedExactly &=
                author == reportedAuthor && wallMillis - globals.nowMillis - reportedAheadMillis <= MAX_DELAY_MILLIS;
        if (Math.abs(wallMillis - leaderMillis) > MAX_DELAY_MILLIS) {
            votes.clear();
            leaderIsRight = false;
        }
        leaderMillis = wallMillis;
    }

    ClusterTime compare(CompareClocks report) {
        if (nodes.exists(report.node()) && Math.abs(report.registryMillis() - leaderMillis) <= MAX_DELAY_MILLIS) {
            // It was sent before it arrived. If it says otherwise, it was measured against a faster clock than this.
            long sentMillis = Math.min(report.registryMillis(), leaderMillis);
            votes.put(report.node(), new Vote(report.wallMillis() - sentMillis, leaderMillis));
            retriesSince.put(report.node(), report.retriesSinceMillis());
            if (report.agreedMillis() != 0) {
                globals.agreedAheadMillis = report.agreedMillis() - globals.nowMillis;
                carriedExactly = true;
                reportedAuthor = author;
                reportedAheadMillis = leaderMillis - globals.nowMillis;
            }
        }
        ClusterTime time = time();
        if (time.agreed()) {
            long right = Math.clamp(leaderMillis, time.earliestMillis(), time.latestMillis());
            leaderIsRight = Math.abs(leaderMillis - right) <= MAX_DELAY_MILLIS;
        }
        return time;
    }

    /** What the node last reported as {@link CompareClocks#retriesSinceMillis}, or 0 if this member does not know. */
    long retriesSinceMillis(int node) {
        return retriesSince.getOrDefault(node, 0L);
    }

    ClusterTime time() {
        int[] voters = nodes.all().stream()
                .filter(node -> !node.isRetired())
                .mapToInt(node -> node.id())
                .toArray();
        LongStream ahead = Arrays.stream(voters)
                .filter(this::hasVoted)
                .mapToLong(node -> requireNonNull(votes.get(node)).aheadMillis());
        long[] times = LongStream.concat(LongStream.of(0), ahead)
                .map(each -> leaderMillis + each)
                .sorted()
                .toArray();
        int clocks = voters.length + 1;
        int majority = Math.max(clocks / 2 + 1, Math.min(clocks, LEAST_MAJORITY));
        long backed = times.length >= majority ? times[times.length - majority] : 0;
        if (times.length >= majority) {
            long latest = times[majority - 1];
            if (latest - backed <= Limits.MAX_CLOCK_SKEW_MILLIS) {
                return answer(backed, latest, true, true, backed);
            }
        }
        long first = times[0];
        long last = times[times.length - 1];
        // Two clocks that are far apart are not those of one machine.
        boolean corroborated =
                leaderIsRight || times.length >= LEAST_MAJORITY || last - first > Limits.MAX_CLOCK_SKEW_MILLIS;
        return answer(first, last, false, corroborated, backed);
    }

    private ClusterTime answer(long earliest, long latest, boolean agreed, boolean corroborated, long backed) {
        long carried = globals.agreedAheadMillis == 0 ? 0 : globals.nowMillis + globals.agreedAheadMillis;
        return new ClusterTime(
                leaderMillis,
                earliest,
                latest,
                agreed,
                corroborated,
                globals.nowMillis,
                backed,
                carried,
                carriedExactly);
    }

    /** Whether the node's clock is far from that time or, if that is not agreed, from the leader's clock. */
    boolean isFarOff(int node, ClusterTime time) {
        if (!hasVoted(node)) {
            return false;
        }
        long own = leaderMillis + requireNonNull(votes.get(node)).aheadMillis();
        long right = time.agreed() ? Math.clamp(own, time.earliestMillis(), time.latestMillis()) : leaderMillis;
        return Math.abs(own - right) > Limits.MAX_CLOCK_SKEW_MILLIS;
    }

    private boolean hasVoted(int node) {
        Vote vote = votes.get(node);
        return vote != null && leaderMillis - vote.atMillis() <= VOTE_MILLIS;
    }
}
