package io.streamlift.node.outbox;

import io.streamlift.node.peer.Connectivity;
import io.streamlift.protocol.Patience;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Fitness;
import org.jspecify.annotations.Nullable;

/** What one shard knows of another node. Times are on the clock of {@link PeerTable#awakeMillis}, unless a ping carried them. */
final class Peer implements PacketLossDetector.Link {
    /** For how long a peer is pinged after the last dealing with it. */
    static final long WATCH_MILLIS = 20_000;

    final int id;
    final PeerOutbox.Pending pending;
    int boot;
    boolean down;
    boolean silent;
    boolean wasSilent;
    boolean everAnswered;
    boolean shunned;
    boolean full;
    boolean demoted;
    boolean dropsEvents;
    boolean missedEvents;
    boolean reachesRegistry;
    long answeredTimeQuestion;
    int jitterPerMille;
    Fitness fitness = Fitness.FIT;
    Connectivity connectivity = Connectivity.UNKNOWN;
    final SlowSpell slowSpell = new SlowSpell();
    final Stalls stalls = new Stalls();
    final Patience patience = new Patience(FailureDetector.SILENT_AFTER_MILLIS);
    long watchedUntil;

    /** Whether anyone has needed to know, since its last ping, that it is alive. */
    boolean askedAbout;

    /** Whether its connection has broken since its last pong. */
    boolean linkBroke;

    /** When its last frame came, and its last pong. */
    long frameAt;

    long heardAt;

    /** Whether it has spoken of a stream since it was last pinged. */
    boolean wasBusy;

    long pingedAt = -FailureDetector.PING_MILLIS;
    long paddedAt;
    long redialledAt;
    long doubtedAt;
    long unansweredSince = -1;
    long echoedMillis = Long.MIN_VALUE;

    /** It has answered all that was sent before this time, unless that or the answer was lost. */
    long answeredBeforeMillis = Long.MIN_VALUE;

    /** How long its slower answers have lately taken: the round trip of a ping, and the wait for its disk. */
    long answerMillis;

    long changedAt = -WATCH_MILLIS;
    long missedUsAt = -WATCH_MILLIS;

    /** The value of {@link Peers#returns} when it last came back. */
    long lastReturn;

    long returnedAt = -WATCH_MILLIS;

    /** The node through which it was last heard from, and when. See {@link PeerRelays}. */
    int relay = NodeList.NOBODY;

    long relayHeardAt = -WATCH_MILLIS;
    boolean needsRelay;
    PeerOutbox.@Nullable Pending relayed;

    Peer(int id) {
        this.id = id;
        pending = new PeerOutbox.Pending(id, NodeList.NOBODY);
    }

    @Override
    public Stalls stalls() {
        return stalls;
    }

    @Override
    public boolean isDown() {
        return down;
    }

    @Override
    public boolean wasHeardLately(long nowMillis) {
        return nowMillis - heardAt < WATCH_MILLIS;
    }

    @Override
    public Connectivity connectivity() {
        return connectivity;
    }
}
