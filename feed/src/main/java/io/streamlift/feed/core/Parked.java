package io.streamlift.feed.core;

import io.streamlift.protocol.cluster.NodeList;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one partition that could not be read. Those whose nodes are down wait for those nodes, each quorum by itself, and cost
 * one probe a second. The others are tried again in turn. Each is unfinished in its partition, which bounds them.
 */
final class Parked {
    private static final long RETRY_MILLIS = 1_000;

    private record Retry(Backlog backlog, long dueMillis) {}

    private final Driver driver;
    private final ArrayDeque<Retry> retries = new ArrayDeque<>();
    private final Map<NodeList, Set<Backlog>> byQuorum = new LinkedHashMap<>();
    private final Map<Backlog, NodeList> quorums = new HashMap<>();

    /** Those that are likely to be served now. They go before the retries, of which each may take its whole timeout. */
    private final ArrayDeque<Backlog> woken = new ArrayDeque<>();

    /** The quorum for which each probe stands. */
    private final Map<Backlog, NodeList> probes = new HashMap<>();

    private long checkMillis = Long.MIN_VALUE;

    Parked(Driver driver) {
        this.driver = driver;
    }

    /** The quorum is given if the client reaches no majority of it. */
    void add(Backlog backlog, @Nullable NodeList quorum) {
        probes.remove(backlog);
        if (quorum == null) {
            retries.add(new Retry(backlog, driver.nowMillis() + RETRY_MILLIS));
        } else {
            byQuorum.computeIfAbsent(quorum, ignored -> new LinkedHashSet<>()).add(backlog);
            quorums.put(backlog, quorum);
        }
    }

    /** A new notice may mean that the stream has been recovered on other nodes. */
    void heardOf(Backlog backlog) {
        NodeList quorum = quorums.get(backlog);
        if (quorum != null) {
            wake(backlog, quorum);
        }
    }

    /** If it was a probe, the others of its quorum may have been moved too. */
    void served(Backlog backlog) {
        NodeList quorum = probes.remove(backlog);
        if (quorum != null) {
            wakeAll(quorum);
        }
    }

    void tick() {
        if (driver.nowMillis() < checkMillis) {
            return;
        }
        checkMillis = driver.nowMillis() + RETRY_MILLIS;
        boolean mayProbe = woken.isEmpty();
        for (Map.Entry<NodeList, Set<Backlog>> waiting : List.copyOf(byQuorum.entrySet())) {
            NodeList quorum = waiting.getKey();
            if (driver.client().reachesMajorityOf(quorum)) {
                wakeAll(quorum);
            } else if (mayProbe) {
                Backlog probe = waiting.getValue().iterator().next();
                probes.put(probe, quorum);
                wake(probe, quorum);
            }
        }
    }

    boolean hasDue() {
        return !woken.isEmpty() || (!retries.isEmpty() && retries.element().dueMillis() <= driver.nowMillis());
    }

    Backlog removeDue() {
        return woken.isEmpty() ? retries.remove().backlog() : woken.remove();
    }

    private void wakeAll(NodeList quorum) {
        List.copyOf(byQuorum.getOrDefault(quorum, Set.of())).forEach(backlog -> wake(backlog, quorum));
    }

    private void wake(Backlog backlog, NodeList quorum) {
        quorums.remove(backlog);
        byQuorum.computeIfPresent(
                quorum, (same, waiting) -> waiting.remove(backlog) && waiting.isEmpty() ? null : waiting);
        woken.add(backlog);
    }
}
