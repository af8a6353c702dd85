package io.streamlift.faults.nemesis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The kinds of trouble. Each begins on a healthy cluster, and is healed before the next. */
public enum Episode {
    CALM,
    KILL_NODE,
    STOP_NODE,
    PAUSE_NODE,
    PARTITION_NODE,
    ONE_WAY_LINKS,
    SPLIT,
    CUT_FROM_REGISTRY,
    SLOW_DISK,
    KILL_REGISTRY_LEADER,
    PAUSE_REGISTRY_LEADER,
    KILL_REGISTRY,
    KILL_QUORUM,
    KILL_EVERYTHING,
    /** A node stays dead past the grace period, and another crashes meanwhile. */
    LONG_OUTAGE,
    /** Many faults that overlap. */
    STORM,
    EMPTY_DISK,
    OLD_DISK,
    /** A disk loses its last moment, while a second member of its quorum lags and the third is paused. */
    SLIGHTLY_OLD_DISK,
    FULL_DISK,
    FLIPPED_BITS,
    EMPTY_REGISTRY_DISK,
    OLD_REGISTRY_DISK,
    FLIPPED_REGISTRY_BITS,
    /** A node's clock steps both ways, by seconds or by a day, and then the node crashes. */
    CLOCK_STEPS,
    /** A node starts with its clock wrong by a day. That is corrected, and later the node stops. */
    WRONG_CLOCK_AT_BOOT,
    /** In this and the following, an operator acts at the first instant that a tool says yes. */
    ROLLING_RESTART,
    /** A node is restarted as soon as it is called safe, just after one of its peers was killed. */
    RESTART_AFTER_CRASH,
    /** The same, after a peer was paused or cut off. */
    RESTART_AFTER_OUTAGE,
    /** A disk is replaced as soon as it is called safe, while one peer lags and another has a slightly old disk. */
    REPLACE_DISK,
    FAULT_WHEN_PROVEN,
    FAULT_WHEN_HEALTHY,
    /** Two members of a quorum fail, and the operator asks which streams wait. */
    WAITING_STREAMS,
    /** Streams that are being tailed go from factor 1 to 3, and a disk fails as soon as the wave is done. */
    UPGRADE,
    /** The same, after a first wave that is paused, resumed, cancelled and undone. */
    CANCELLED_UPGRADE,
    /** A node is added and rebalanced onto, and then drained, stopped and retired. */
    ADD_AND_DRAIN,
    RETIRE_DEAD_NODE,
    /** One or two nodes start once before their volumes are mounted. */
    UNMOUNTED_VOLUME,
    /** Each member in turn, some on an empty disk. */
    ROLLING_REGISTRY_RESTART,
    /** One or two members of new names join, and as many old ones are removed. */
    SWAP_REGISTRY_MEMBERS,
    /** A node fails during a backup. A second generation follows, and is restored into another cluster. */
    BACKUP;

    /** Whether a node may be retired with streams on it. */
    public boolean mayLoseStreams() {
        return switch (this) {
            case EMPTY_DISK, OLD_DISK, SLIGHTLY_OLD_DISK, FLIPPED_BITS -> true;
            case REPLACE_DISK, UPGRADE, CANCELLED_UPGRADE, RETIRE_DEAD_NODE, UNMOUNTED_VOLUME -> true;
            default -> false;
        };
    }

    /** Every episode, and those that lose a node's disk without warning four times. */
    public static List<Episode> fullDeck() {
        List<Episode> deck = new ArrayList<>(List.of(values()));
        for (Episode disk : List.of(EMPTY_DISK, OLD_DISK, SLIGHTLY_OLD_DISK, FLIPPED_BITS)) {
            deck.addAll(Collections.nCopies(3, disk));
        }
        return deck;
    }
}
