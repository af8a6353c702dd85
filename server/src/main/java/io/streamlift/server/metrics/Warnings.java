package io.streamlift.server.metrics;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a node's figures into a few lines of log: one when a trouble begins, which says what to do, and one when it has
 * been gone for a minute. Requests themselves are never logged, so no load can flood the log.
 */
public final class Warnings {
    public static final long CHECK_MILLIS = 5_000;

    private static final int CALM_CHECKS = 12;

    private record Trouble(BiPredicate<Map<String, Long>, Map<String, Long>> test, String warning, String relief) {}

    private static final List<Trouble> TROUBLES = List.of(
            // Twice in a row, since an election takes a moment and is no trouble.
            new Trouble(
                    (before, now) -> of(before, "registry_connected") + of(now, "registry_connected") == 0,
                    "No registry leader is in reach. Appends and reads go on, but new streams and moves wait."
                            + " Check that the registry's members run, and the network to them",
                    "The registry is in reach again"),
            new Trouble(
                    (before, now) -> of(before, "registry_relayed") + of(now, "registry_relayed") == 2,
                    "The registry's leader is in reach only through a peer. Check the network between this node and the registry",
                    "The registry is no longer reached through a peer"),
            new Trouble(
                    (_, now) -> of(now, "peer_cut") > 0,
                    "This node is cut off from several peers that are up. Check the network; after the grace period, the streams that it shares with them get new copies elsewhere",
                    "This node is no longer cut off from its peers"),
            new Trouble(
                    rose("requests_overloaded_total"),
                    "Refusing requests for lack of room; clients retry them. If it lasts, check this node's disk and"
                            + " processor, or add nodes and run 'streamlift rebalance'",
                    "No request has been refused for a minute"),
            new Trouble(
                    rose("requests_timed_out_total"),
                    "Requests are timing out, as when a stream has no majority or a disk stalls."
                            + " See 'streamlift node list' and 'streamlift stream list --waiting'",
                    "No request has timed out for a minute"),
            new Trouble(
                    rose("history_damaged_total"),
                    "Stored events failed their checksum. They are fetched again where a peer has them."
                            + " Move the streams off this disk with 'streamlift node drain'",
                    "No more damage has been met for a minute"),
            new Trouble(
                    (_, now) -> 10 * of(now, "disk_free_bytes") < of(now, "disk_size_bytes"),
                    "The disk is over 90% full, and this node will soon refuse appends."
                            + " Make room, or add nodes and run 'streamlift rebalance'",
                    "The disk has room again"));

    private final Consumer<String> warn;
    private final Consumer<String> inform;

    /** For each trouble, the calm checks that are still to pass before it is over; 0 if it is. */
    private final int[] untilOver = new int[TROUBLES.size()];

    private @Nullable Map<String, Long> last;

    public Warnings(Consumer<String> warn, Consumer<String> inform) {
        this.warn = warn;
        this.inform = inform;
    }

    /** To be called every {@link #CHECK_MILLIS}, by one thread. */
    public void check(Map<String, Long> figures) {
        Map<String, Long> before = last;
        last = figures;
        for (int i = 0; before != null && i < untilOver.length; i++) {
            Trouble trouble = TROUBLES.get(i);
            if (trouble.test.test(before, figures)) {
                if (untilOver[i] == 0) {
                    warn.accept(trouble.warning);
                }
                untilOver[i] = CALM_CHECKS;
            } else if (untilOver[i] > 0 && --untilOver[i] == 0) {
                inform.accept(trouble.relief);
            }
        }
    }

    private static BiPredicate<Map<String, Long>, Map<String, Long>> rose(String counter) {
        return (before, now) -> of(now, counter) > of(before, counter);
    }

    private static long of(Map<String, Long> figures, String name) {
        return requireNonNull(figures.get(name), name);
    }
}
