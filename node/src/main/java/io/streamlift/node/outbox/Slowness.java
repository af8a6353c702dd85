package io.streamlift.node.outbox;

import io.streamlift.protocol.Patience;

/**
 * How late one shard's peers have been answering, as the time after which it takes one for down. That begins at 600 ms, doubles with each
 * false alarm that follows another within a minute, and halves in about a minute once no answer is that late.
 *
 * <p>Losing a peer and finding it again aborts moves, ends leaders and begins sweeps, which makes starved nodes later still. The peers share
 * one figure, since a node with a hundred of them would otherwise need two hundred false alarms. See journal/lateness-makes-no-work.md.
 */
final class Slowness {
    static final long LEAST_MILLIS = 600;

    /** The registry lists a node as down soon after this. */
    static final long MOST_MILLIS = 4_000;

    private final Patience patience = new Patience(LEAST_MILLIS);
    private long downAfterMillis = LEAST_MILLIS;
    private long lateAnswerMillis;

    /** A peer that has owed a pong since then has sent it. A wait beyond the most was an outage, and waits that overlap have one cause. */
    void answered(long owedSinceMillis, long nowMillis) {
        long waitedMillis = nowMillis - owedSinceMillis;
        if (waitedMillis >= LEAST_MILLIS && waitedMillis <= MOST_MILLIS && owedSinceMillis >= lateAnswerMillis) {
            lateAnswerMillis = nowMillis;
            patience.falseAlarmAfter(Math.min(waitedMillis, downAfterMillis));
        }
    }

    void tick(long elapsedMillis) {
        patience.tick(elapsedMillis);
        downAfterMillis = Math.min(patience.millis(), MOST_MILLIS);
    }

    long downAfterMillis() {
        return downAfterMillis;
    }

    /** It is 1 among healthy machines, and under 7 at worst. */
    double factor() {
        return (double) downAfterMillis / LEAST_MILLIS;
    }
}
