package io.streamlift.node.outbox;

import io.streamlift.node.loop.Turn;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;

/**
 * Detects failure for each node, never for each stream. A peer is pinged only while the shard has dealings with it, and is
 * down from a broken connection or unanswered pings until the next pong. A pong proves both directions of the link.
 *
 * <p>Long before that it is <em>silent</em>: it has sent no frame for about 200 ms, and has owed a pong for the last half of them.
 * That takes next to no more pings, and permits only takeovers. {@link PeerHealth} judges the peers that are not down.
 *
 * <p>False alarms put off the verdict "down", by {@link Slowness}. They do not put off takeovers, since a peer whose pong is overdue is silent
 * whatever else it sends.
 */
final class FailureDetector {
    static final long PING_MILLIS = PingPace.SHORTEST_MILLIS;

    /** Among healthy machines a peer is down once it has owed a pong for this long. */
    static final long OVERDUE_MILLIS = Slowness.LEAST_MILLIS;

    /** The least {@link io.streamlift.protocol.Patience}. */
    static final long SILENT_AFTER_MILLIS = 100;

    /** A silent peer has sent nothing for this much longer than it has owed a pong, so one late pong among other frames is none. */
    private static final long QUIET_BEFORE_PING_MILLIS = 100;

    /** A peer whose link has just come back is not trusted with streams, however fit it says that it is. */
    static final long STEADY_MILLIS = 2_000;

    /** A link that passes only small packets is of no use, so a ping is large this often, and a peer comes back only by a large one. */
    private static final long PADDED_PING_MILLIS = 900;

    /**
     * A connection that is open but no longer read would otherwise keep its peer down for many minutes, since pings take that long to
     * fill its buffers. See journal/bugs/link-that-never-opened.md.
     */
    private static final long REDIAL_MILLIS = 10_000;

    /** A pong that is older was held up by a pause or a cut, and says nothing of the next. */
    private static final long LONGEST_ROUND_TRIP_MILLIS = 1_000;

    /** What each pong keeps of the slowest answer before it. Half is forgotten in a second. */
    private static final double ANSWER_DECAY = 0.9;

    private final PeerTable table;
    private final PeerOutbox outbox;
    private final Membership membership;
    private final Turn turn;
    private final Stats stats;
    private final int shard;
    private final Slowness slowness = new Slowness();
    private final PingPace pace = new PingPace();
    private long timeQuestion;
    private long returns;

    FailureDetector(PeerTable table, PeerOutbox outbox, Membership membership, Turn turn, Stats stats, int shard) {
        this.table = table;
        this.outbox = outbox;
        this.membership = membership;
        this.turn = turn;
        this.stats = stats;
        this.shard = shard;
    }

    long returns() {
        return returns;
    }

    Slowness slowness() {
        return slowness;
    }

    void noteReturn(Peer peer) {
        peer.returnedAt = table.awakeMillis;
        peer.lastReturn = ++returns;
        peer.missedEvents = false;
    }

    long nextTimeQuestion() {
        return ++timeQuestion;
    }

    /** Sends a ping out of turn, whose loss does not count against the peer. */
    void pingNow(Peer peer) {
        outbox.add(table.watched(peer.id).pending, new PeerMessage.Ping(shard, turn.nowMillis(), false, timeQuestion));
    }

    void tick(long elapsedMillis) {
        table.awakeMillis += elapsedMillis;
        slowness.tick(elapsedMillis);
        int live = 0;
        int down = 0;
        for (Peer peer : table.all()) {
            if (membership.view().isRetired(peer.id)) {
                lose(peer);
            } else if (peer.down || table.awakeMillis < peer.watchedUntil) {
                ping(peer);
                listen(peer, elapsedMillis);
                live += peer.down ? 0 : 1;
                down += peer.down ? 1 : 0;
            } else {
                peer.unansweredSince = -1;
                peer.silent = false;
                peer.stalls.unwatched();
            }
        }
        pace.set(live, down, slowness.factor());
    }

    /** Any frame of the peer's has arrived. */
    void heard(Peer peer) {
        long waitedMillis = Math.min(owedMillis(peer), table.awakeMillis - peer.frameAt);
        if (waitedMillis > 0 && waitedMillis <= OVERDUE_MILLIS && peer.everAnswered && !peer.down) {
            peer.patience.heardAfter(waitedMillis);
            if (peer.silent) {
                peer.patience.falseAlarmAfter(waitedMillis);
            }
            if (waitedMillis >= SILENT_AFTER_MILLIS) {
                doubtSilencesLike(peer);
            }
        }
        peer.frameAt = table.awakeMillis;
        peer.silent = isOverdue(peer);
    }

    /**
     * One link has come back from a stall. If that was the network's, the others are about to, so their silence counts afresh.
     * One that fell quiet well before has a cause of its own, and the stall may come from taking over its streams.
     */
    private void doubtSilencesLike(Peer stalled) {
        for (Peer peer : table.all()) {
            if (peer.frameAt >= stalled.frameAt - PING_MILLIS) {
                peer.silent = isOverdue(peer);
                peer.doubtedAt = table.awakeMillis;
            }
        }
    }

    void pong(int node, PeerMessage.Pong pong) {
        Peer peer = table.get(node);
        peer.answeredTimeQuestion = pong.timeQuestion();
        peer.jitterPerMille = pong.jitterPerMille();
        peer.echoedMillis = pong.pingedMillis();
        // Twice, since what is about as old as that may or may not have been flushed.
        peer.answeredBeforeMillis = pong.pingedMillis() - 2L * pong.diskMillis();
        long roundTripMillis = Math.clamp(turn.nowMillis() - pong.pingedMillis(), 0, LONGEST_ROUND_TRIP_MILLIS);
        // A write waits for the flush under way, and then for its own.
        long diskMillis = Math.max(pong.diskMillis(), 2L * pong.flushMillis());
        peer.answerMillis = Math.max(roundTripMillis + diskMillis, (long) (ANSWER_DECAY * (double) peer.answerMillis));
        peer.heardAt = table.awakeMillis;
        peer.everAnswered = true;
        peer.stalls.answered(roundTripMillis, table.awakeMillis);
        if (peer.unansweredSince >= 0 && !peer.linkBroke) {
            slowness.answered(peer.unansweredSince, table.awakeMillis);
        }
        peer.unansweredSince = -1;
        peer.linkBroke = false;
        peer.silent = false;
        if (peer.down && !membership.view().isRetired(node)) {
            peer.down = false;
            peer.changedAt = table.awakeMillis;
            noteReturn(peer);
            // The pings that told it that it was missed may have been lost.
            peer.watchedUntil = Math.max(peer.watchedUntil, table.awakeMillis + STEADY_MILLIS);
        }
    }

    void setFenced(int node, boolean shunned) {
        Peer peer = table.get(node);
        peer.shunned = shunned;
        peer.changedAt = table.awakeMillis;
        if (!shunned) {
            noteReturn(peer);
        }
    }

    /** However soon the peer is back, that was no false alarm. */
    void linkBroke(Peer peer) {
        peer.linkBroke = true;
        lose(peer);
    }

    private void lose(Peer peer) {
        if (!peer.down) {
            peer.down = true;
            peer.silent = false;
            peer.changedAt = table.awakeMillis;
            stats.count(Stat.PEERS_LOST);
        }
    }

    private void listen(Peer peer, long elapsedMillis) {
        peer.patience.tick(elapsedMillis);
        long silentMillis = Math.min(
                owedMillis(peer),
                table.awakeMillis - Math.max(peer.frameAt + QUIET_BEFORE_PING_MILLIS, peer.doubtedAt));
        peer.silent = (silentMillis >= peer.patience.millis() && peer.everAnswered && !peer.down) || isOverdue(peer);
    }

    boolean isOverdue(Peer peer) {
        return !peer.down && owedMillis(peer) >= OVERDUE_MILLIS;
    }

    private long owedMillis(Peer peer) {
        return peer.unansweredSince < 0 ? 0 : table.awakeMillis - peer.unansweredSince;
    }

    /** The ping that shows a silence then leaves in time, whenever the last one did. An idle link gets no more pings by this. */
    private boolean hasFallenQuiet(Peer peer) {
        return peer.wasBusy && peer.unansweredSince < 0 && table.awakeMillis - peer.frameAt >= QUIET_BEFORE_PING_MILLIS;
    }

    private void ping(Peer peer) {
        if (peer.down || owedMillis(peer) >= Stalls.LEAST_MILLIS) {
            peer.stalls.stalled(table.awakeMillis);
        }
        if (owedMillis(peer) >= slowness.downAfterMillis()) {
            lose(peer);
        }
        if (peer.down && table.awakeMillis - Math.max(peer.changedAt, peer.redialledAt) >= REDIAL_MILLIS) {
            peer.redialledAt = table.awakeMillis;
            outbox.redial(peer.id);
        }
        if (table.awakeMillis - peer.pingedAt >= pace.gapMillis(peer) || hasFallenQuiet(peer)) {
            peer.pingedAt = table.awakeMillis;
            peer.wasBusy = false;
            peer.askedAbout = false;
            if (peer.unansweredSince < 0) {
                peer.unansweredSince = table.awakeMillis;
            }
            boolean missed = peer.down || peer.shunned || table.awakeMillis - peer.changedAt < STEADY_MILLIS;
            var ping = new PeerMessage.Ping(shard, turn.nowMillis(), missed, timeQuestion);
            if (peer.down || table.awakeMillis - peer.paddedAt >= PADDED_PING_MILLIS) {
                peer.paddedAt = table.awakeMillis;
                outbox.addPadded(peer.pending, ping);
            } else {
                outbox.add(peer.pending, ping);
            }
        }
    }
}
