package io.streamlift.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Counts how often a cut-off node has turned each host away from gossip. KurrentDB's Java client closes for good after three failures in
 * a row. The clients on one host cannot be told apart, so a host is turned away twice, and then let in for as long as it keeps asking.
 */
final class Discoveries {
    static final int MAX_HOSTS = 10_000;

    /** Far longer than a client's round of its seeds, which takes five seconds for each that is silent. */
    static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final int MAX_REFUSALS = 2;

    private record Host(int refusals, long askedNanos) {}

    /** In the order in which they last asked. */
    private final SequencedMap<Object, Host> hosts = new LinkedHashMap<>();

    synchronized boolean turnsAway(Object host, long nowNanos) {
        while (!hosts.isEmpty() && nowNanos - hosts.firstEntry().getValue().askedNanos() > MEMORY_NANOS) {
            hosts.pollFirstEntry();
        }
        Host known = hosts.get(host);
        if (known == null && hosts.size() == MAX_HOSTS) {
            // A refusal that is not remembered could be repeated without end.
            return false;
        }
        int refusals = known == null ? 0 : known.refusals();
        hosts.putLast(host, new Host(Math.min(refusals + 1, MAX_REFUSALS), nowNanos));
        return refusals < MAX_REFUSALS;
    }
}
