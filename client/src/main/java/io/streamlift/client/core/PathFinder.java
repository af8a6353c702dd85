package io.streamlift.client.core;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.wire.Hello;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a better connection for a {@link Link}. While the link's node is down and calls need it, it tries to reach the node
 * through one peer after another. While the link is relayed, it tries the direct path again now and then. While it is slow, it
 * looks for a relay that greets and answers within one of its round trips.
 *
 * <p>A connection is offered to the link only once the node has answered a ping on it. A node that is merely slow answers the
 * earlier ping on the link's own connection first, and so keeps that connection.
 */
final class PathFinder {
    /** Longer than any call pauses between its attempts. */
    private static final int TICKS_WANTED = Dispatcher.ticks(3_000);

    private static final int FIRST_GAP_TICKS = Dispatcher.ticks(200);
    private static final int MAX_GAP_TICKS = Dispatcher.ticks(2_000);
    /** For a node that the registry does not hear either, and that is therefore most likely dead; and for a slow link. */
    private static final int MAX_GAP_TICKS_IF_DOWN = Dispatcher.ticks(10_000);

    private static final int TICKS_TO_ANSWER = Dispatcher.ticks(5_000);
    /** After a partition has healed, TCP may take seconds more to notice than a new connection does. */
    private static final int TICKS_TO_REDIAL = Dispatcher.ticks(1_300);

    /** The time spent on a relay doubles from this, since a path that drops only large packets passes every probe. */
    private static final int FIRST_STAY_TICKS = Dispatcher.ticks(2_500);

    private static final int MAX_STAY_TICKS = Dispatcher.ticks(60_000);

    /** The multiplier of Fibonacci hashing. */
    private static final int GOLDEN_RATIO = 0x9E3779B9;

    private final Link link;
    private final Links links;
    private final int firstTurn;

    /** The relays that have been tried since the node was lost, or since all had been. */
    private final BitSet tried = new BitSet();

    private final List<Probe> probes = new ArrayList<>(0);
    private long tick;
    private long wantedUntilTick;
    private long nextRelayTick;
    private long nextDirectTick;
    private long lastRelayedTick;
    private int gapTicks = FIRST_GAP_TICKS;
    private int stayTicks = FIRST_STAY_TICKS;
    private int recommended = NodeList.NOBODY;
    private boolean wasLastRelayed;

    /** Whether a peer has just named the node as a leader. What was sent while its machine was off is repeated only after seconds, so it is dialled anew. */
    private boolean isNamedByPeer;

    private long nextRedialTick;
    private int redialGapTicks = FIRST_GAP_TICKS;

    /** {@code firstTurn} spreads different clients over different relays. */
    PathFinder(Link link, Links links, int firstTurn) {
        this.link = link;
        this.links = links;
        this.firstTurn = firstTurn;
    }

    /** A call would have gone to the node, had it been usable. */
    void want() {
        wantedUntilTick = tick + TICKS_WANTED;
    }

    /** That peer has named the node as a leader, so it probably reaches it. */
    void recommend(int peer) {
        recommended = peer;
        isNamedByPeer = true;
    }

    /** The node has gone down. One that closed its connection is most likely dead, and its peers are busy replacing it. */
    void lost(boolean silently) {
        tried.clear();
        gapTicks = FIRST_GAP_TICKS;
        nextRelayTick = silently ? tick : tick + FIRST_GAP_TICKS;
        nextDirectTick = tick + TICKS_TO_REDIAL;
        // Its peers may take as long to miss it.
        nextRedialTick = tick + TICKS_TO_REDIAL;
        redialGapTicks = FIRST_GAP_TICKS;
        isNamedByPeer = false;
        recommended = NodeList.NOBODY;
    }

    /** The node answers on that connection, which is now the link's. */
    void found(Connection connection) {
        stop();
        wasLastRelayed = connection.isRelayed();
        if (wasLastRelayed) {
            stayTicks = Math.min(
                    MAX_STAY_TICKS, 2 * (tick - lastRelayedTick > MAX_STAY_TICKS ? FIRST_STAY_TICKS : stayTicks));
            nextDirectTick = tick + stayTicks;
        }
    }

    void stop() {
        probes.forEach(probe -> probe.connection.close());
        probes.clear();
    }

    /** {@code open} is the link's connection, if that has been greeted. */
    void tick(@Nullable Connection open) {
        tick++;
        boolean relayed = open != null && open.isRelayed();
        if (!link.isDown() && !relayed && !isSlow() && probes.isEmpty()) {
            return;
        }
        lastRelayedTick = relayed ? tick : lastRelayedTick;
        List.copyOf(probes).forEach(Probe::expire);
        if (!links.mayConnect(link.node) || (link.isDown() && tick > wantedUntilTick)) {
            return;
        }
        if (open != null && (link.isDown() || relayed) && tick >= nextDirectTick) {
            nextDirectTick = tick + TICKS_TO_ANSWER;
            probes.add(new Probe(NodeList.NOBODY));
        } else if (isNamedByPeer && link.isDown() && tick >= nextRedialTick) {
            nextRedialTick = tick + redialGapTicks;
            redialGapTicks = Math.min(2 * redialGapTicks, TICKS_TO_ANSWER);
            probes.add(new Probe(NodeList.NOBODY));
        }
        isNamedByPeer = false;
        if ((link.isDown() || (isSlow() && link.wasJustHeard())) && tick >= nextRelayTick) {
            probeNextRelay(open == null ? NodeList.NOBODY : open.relay);
        }
    }

    /**
     * Whether {@link #takeProven} has a connection to give. A relay waits for a direct greeting that is on its way, unless the direct
     * path has failed before. Leaving the relay again would make every tail subscribe anew, all at once.
     */
    boolean hasProven() {
        return !probes.isEmpty() && probes.get(0).proven && (wasLastRelayed || !link.expectsGreeting());
    }

    Probe takeProven() {
        return probes.remove(0);
    }

    private boolean isSlow() {
        return !link.isDown() && link.roundTripMillis() >= FailureDetector.SUSPECT_MILLIS;
    }

    private void probeNextRelay(int failedRelay) {
        nextRelayTick = tick + gapTicks;
        gapTicks = Math.min(
                gapTicks + gapTicks / 2,
                link.isDown() && links.isListedUp(link.node) ? MAX_GAP_TICKS : MAX_GAP_TICKS_IF_DOWN);
        IntPredicate eligible = peer -> peer != failedRelay
                && links.mayRelay(peer)
                && probes.stream().noneMatch(probe -> probe.connection.relay == peer);
        int relay = eligible.test(recommended) ? recommended : nextRelay(eligible);
        recommended = NodeList.NOBODY;
        if (relay != NodeList.NOBODY) {
            tried.set(relay);
            // If the node has only just come back, the direct path must win the race.
            link.connectIfClosed();
            probes.add(new Probe(relay));
        }
    }

    /** Peers that have just been heard come first. The order is scattered, since nodes with adjacent ids are often cut off together. */
    private int nextRelay(IntPredicate eligible) {
        List<Integer> peers = IntStream.rangeClosed(1, links.nodeCount())
                .filter(eligible)
                .boxed()
                .toList();
        if (peers.stream().allMatch(tried::get)) {
            tried.clear();
        }
        return peers.stream()
                .filter(peer -> !tried.get(peer))
                .min(Comparator.comparingInt(links::doubtOfReaching)
                        .thenComparingInt(peer -> (peer + firstTurn) * GOLDEN_RATIO))
                .orElse(NodeList.NOBODY);
    }

    /** A connection on trial. */
    final class Probe implements Transport.Inbound {
        final Connection connection;
        /** What the node has said so far, which includes the window that it grants. */
        final List<Response> heard = new ArrayList<>();

        private final long startedTick = tick;
        private final long patienceTicks;
        private boolean proven;

        private Probe(int relay) {
            connection = links.open(link.node, relay, this);
            patienceTicks = connection.isRelayed() && isSlow()
                    ? link.roundTripMillis() / Dispatcher.TICK_MILLIS
                    : TICKS_TO_ANSWER;
        }

        long ageMillis() {
            return (tick - startedTick) * Dispatcher.TICK_MILLIS;
        }

        @Override
        public void greeted(Hello.Reply reply) {
            if (reply.accepted()) {
                connection.channel.send(List.of(new Request.Ping(link.nextId())));
            } else {
                broke(reply.refusal());
            }
        }

        @Override
        public void received(List<Response> responses) {
            heard.addAll(responses);
            if (responses.stream().anyMatch(Response.Pong.class::isInstance)) {
                proven = true;
                probes.remove(this);
                stop();
                probes.add(this);
                link.pathProven();
            }
        }

        @Override
        public void progressed() {}

        @Override
        public void broke(String reason) {
            connection.close();
            probes.remove(this);
        }

        private void expire() {
            if (tick - startedTick >= patienceTicks) {
                broke("no answer");
            }
        }
    }
}
