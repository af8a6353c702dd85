package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * The time of day as the cluster's clocks tell it: an interval that holds the true time.
 *
 * @param leader differs between the registry's leaders
 * @param registryMillis that leader's timer, against which nodes measure their clocks
 * @param leaderClockMillis that leader's own time of day
 * @param agreed whether more than half of all clocks stand behind each bound, and the bounds are close. If not, the
 *     interval spans every clock that has been heard from
 * @param corroborated whether the interval rests on more than what may be one machine's clock. An agreed one does
 * @param workedMillis the registry's own clock, which counts how long it has been at work, and ignores steps
 * @param backedMillis a time that more than half of all clocks have reached, agreed or not; or 0 if too few were heard
 * @param carriedMillis the late end of the last agreed time that a node reported, carried forward by the registry's own
 *     clock; or 0. That clock stands still during an outage
 * @param carriedExactly whether there has been no outage or step forward since, so that the true time is no later
 * @param reachedMillis the last time that a node reported which two machines had reached, or 0. No timer has carried it
 * @param keptByOthers the time that the other nodes go by or, if the cluster has no others, that the leader has kept
 * @param judgedByOthersMillis the earliest time by which another node judges ages, or 0
 */
public record ClusterTime(
        long leader,
        long registryMillis,
        long leaderClockMillis,
        long earliestMillis,
        long latestMillis,
        boolean agreed,
        boolean corroborated,
        long workedMillis,
        long backedMillis,
        long carriedMillis,
        boolean carriedExactly,
        long reachedMillis,
        KeptTime keptByOthers,
        long judgedByOthersMillis) {
    /** How long a node's vote counts, by the leader's timer. */
    public static final long VOTE_MILLIS = 5_000;

    public ClusterTime withoutAgreement() {
        return new ClusterTime(
                leader,
                registryMillis,
                leaderClockMillis,
                earliestMillis,
                latestMillis,
                false,
                corroborated,
                workedMillis,
                backedMillis,
                carriedMillis,
                carriedExactly,
                reachedMillis,
                keptByOthers,
                judgedByOthersMillis);
    }

    static ClusterTime read(WireReader in) {
        return new ClusterTime(
                in.fixed64(),
                in.fixed64(),
                in.fixed64(),
                in.fixed64(),
                in.fixed64(),
                in.bool(),
                in.bool(),
                in.varlong(),
                in.fixed64(),
                in.fixed64(),
                in.bool(),
                in.fixed64(),
                KeptTime.read(in),
                in.fixed64());
    }

    void write(WireWriter out) {
        out.fixed64(leader);
        out.fixed64(registryMillis);
        out.fixed64(leaderClockMillis);
        out.fixed64(earliestMillis);
        out.fixed64(latestMillis);
        out.bool(agreed);
        out.bool(corroborated);
        out.varint(workedMillis);
        out.fixed64(backedMillis);
        out.fixed64(carriedMillis);
        out.bool(carriedExactly);
        out.fixed64(reachedMillis);
        keptByOthers.write(out);
        out.fixed64(judgedByOthersMillis);
    }
}
