package io.streamlift.node.outbox;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.host.Host;
import io.streamlift.node.log.Group;
import io.streamlift.node.log.Logs;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.memory.AmpleMemory;
import io.streamlift.node.peer.Entry;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P1: what a bit counts for. */
class FlightsTest {
    private static final int BOOT = 7;
    private static final int PEER = 2;
    private static final Group GROUP =
            requireNonNull(Group.of(new StreamRecord(1, NodeList.of(1, 2, 3), NodeList.EMPTY), Logs.term(1)));

    private long nowNanos;
    private final Host host = (Host)
            Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, (_, _, _) -> nowNanos);
    private final Flights flights = new Flights(BOOT, new Turn(host), 0, AmpleMemory.ofShard(), 0);

    @Test
    void eachEntryLandsOnceHoweverItsAnswersAreSplitAndRepeated() {
        PeerMessage.Flight flight = send(100);

        assertThat(land(PEER, BOOT, flight, 70, 0, 2)).containsExactly(70L, 72L);
        assertThat(land(PEER, BOOT, flight, 0, 1, 70, 71)).containsExactly(1L, 71L);
        assertThat(land(PEER, BOOT, flight, 70, 0, 2)).isEmpty();
    }

    @Test
    void aBitCountsOnlyForItsOwnFlightBootAndPeer() {
        PeerMessage.Flight flight = send(1);

        assertThat(land(PEER, BOOT - 1, flight, 0, 0)).isEmpty();
        assertThat(land(PEER + 1, BOOT, flight, 0, 0)).isEmpty();
        assertThat(land(PEER, BOOT, new PeerMessage.Flight(0, flight.number() + 1), 0, 0))
                .isEmpty();
        assertThat(land(PEER, BOOT, flight, Integer.MAX_VALUE, 1)).isEmpty();
        assertThat(land(PEER, BOOT, flight, 0, 0, 1)).containsExactly(0L);
    }

    @Test
    void flightsThatAreNeverAnsweredAreForgottenByNumberAndByAge() {
        PeerMessage.Flight oldest = send(10_000);
        PeerMessage.Flight newest = send(10_000);
        flights.forgetOld();
        assertThat(land(PEER, BOOT, oldest, 0, 0)).isEmpty();
        assertThat(land(PEER, BOOT, newest, 0, 0)).containsExactly(0L);

        nowNanos += 60_000_000_000L;
        flights.forgetOld();
        assertThat(land(PEER, BOOT, newest, 0, 1)).isEmpty();
    }

    /** Each entry ends at its index. */
    private PeerMessage.Flight send(int entries) {
        Flights.Sent sent = flights.begin(PEER);
        for (int i = 0; i < entries; i++) {
            flights.add(sent, new Receipt(new Entry(Logs.STREAM, GROUP, 1, i, EventBlock.EMPTY, 0, 0)));
        }
        return sent.flight;
    }

    private List<Long> land(int peer, int boot, PeerMessage.Flight flight, int first, int... bits) {
        BitSet entries = new BitSet();
        Arrays.stream(bits).forEach(entries::set);
        List<Long> ends = new ArrayList<>();
        flights.landed(peer, new PeerMessage.Landed(boot, flight, first, entries), receipt -> ends.add(receipt.end));
        return ends;
    }
}
