package io.streamlift.client.core;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts of the things that do not happen to a request that goes well. */
final class Counters {
    enum Of {
        REDIRECTS,
        STALE_REDIRECTS,
        REFUSALS,
        UNKNOWN_ANSWERS,
        UNANSWERED_ATTEMPTS,
        MISSED_DEADLINES,
        BROKEN_CONNECTIONS,
        SILENT_NODES,
        /** Silences of about 200 ms, after which calls ask other members first. */
        LATE_NODES,
        /** Connections that were made through a peer, because the node did not answer directly. */
        RELAYED_CONNECTIONS,
        /** Calls that were taken to another node because theirs was slow, and had no room for them. */
        DIVERTED_CALLS,
        /** Calls that were refused because they had waited too long for room in a node's window. */
        SHED_CALLS,
        /** Deliveries that did not start where the last one ended. Any is a bug in a node. */
        MISPLACED_DELIVERIES
    }

    private final long[] counts = new long[Of.values().length];

    void count(Of what) {
        counts[what.ordinal()]++;
    }

    Map<String, Long> snapshot() {
        Map<String, Long> byName = new TreeMap<>();
        for (Of what : Of.values()) {
            byName.put(what.name().toLowerCase(Locale.ROOT) + "_total", counts[what.ordinal()]);
        }
        return byName;
    }
}
