package io.streamlift.node.stats;

import java.util.Locale;

/** A figure that nodes report. The rare ones also tell the simulator which branches it has reached. */
public enum Stat {
    APPENDS,
    APPENDS_ON_ROWS,
    APPENDS_DELIVERED_BY_ROWS,
    ENTRIES_FOLLOWED,
    ENTRIES_ON_ROWS,
    ROWS_TAKEN_UP,
    APPENDS_REPEATED,
    APPENDS_CONFLICTED,
    READS,

    DELIVERIES,
    REDIRECTS,
    REQUESTS_OVERLOADED,
    REQUESTS_TIMED_OUT,
    STREAM_CREATIONS,
    WAITING_TAIL_LOOKUPS,
    TAILS_DEFERRED,
    RETENTION_CHANGES,
    STREAMS_CLOSED,
    RECORDS_IN_DOUBT_FENCED,
    ELECTIONS_WON,
    FIRST_TERMS,
    ELECTIONS_FAILED,
    ELECTIONS_YIELDED,
    ELECTION_WAITS,
    CANVASSES_DENIED,
    BALLOTS_RESUMED,
    LOGS_ADOPTED,
    LATE_ARRIVALS_DATED,
    LOGS_CUT,
    HANDOVERS,
    HANDOVERS_WHEN_SLOW,
    HANDOVERS_FOR_JITTER,
    HANDOVERS_FOR_IDS,
    HEIRS_ASKED,
    DEMOTIONS,
    TAKEOVERS,
    LEADERS_DEPOSED,
    LEADERS_ISOLATED,
    FOLLOWER_MISMATCHES,
    PIECES_SHED,
    PIECES_FROM_HISTORY,
    COPIED_BYTES,
    IMPORTED_BYTES,
    MOVES_PLANNED,
    MOVES_JOINT,
    MOVES_UNSYNCED,
    MOVES_PROMOTED,
    MOVES_ABORTED,
    MOVE_WITNESSING_MILLIS,
    MOVE_SYNCING_MILLIS,
    MOVE_JOINT_MILLIS,
    MOVE_DECIDING_MILLIS,
    COPIES_DROPPED,
    COPIES_SAVED,
    EXCLUSIONS_PROPOSED,
    REPLICAS_LOADED,
    REPLICAS_LOADED_AT_ONCE,
    REPLICAS_FOLDED,
    REPLICAS_EVICTED,
    REPLICAS_SEALED,
    ROWS_SPLICED,
    REPLICAS_SCANNED,
    REPLICAS_TRIMMED,
    FEED_NOTICES,
    FEED_DEBTS_SWEPT,
    WIPES,
    DELETED_PIECES_COPIED,
    PASS_STEPS_REPEATED,
    ADVICE_FAILURES,
    REPLICAS_DOUBTED,
    REPLICAS_PROVEN,
    IDS_LOADED,
    IDS_LOADED_EARLY,
    ID_SEARCHES_IN_VAIN,
    HISTORY_DAMAGED,
    HISTORY_MENDED,
    PEERS_LOST,
    PEERS_COMPARED,
    PEERS_SHUNNED,
    PEERS_READMITTED,
    DISKS_SET_ASIDE,
    REGISTRY_WITNESSINGS,
    WITNESS_QUESTIONS,
    APPENDS_CARRIED,
    EVENTS_TAKEN_BACK,
    JOURNAL_BATCHES,
    JOURNAL_BYTES,
    PACER_CUTS,
    HELD_BY_OWN_PACE_MILLIS,
    HELD_BY_REGISTRY_MILLIS,
    HELD_BY_TARGETS_MILLIS,
    CACHED_REPLICAS(true),
    ROWS(true),
    CACHED_BYTES(true),
    ID_BYTES(true),
    REQUEST_BYTES(true),
    CORE_MEMORY_BYTES(true),
    SUBSCRIPTIONS(true),
    MOVES_OPEN(true),
    COPY_BUDGET_BYTES_PER_SECOND(true),
    CLIENT_WINDOW(true),
    FITNESS(true),
    DEMOTED(true),
    LATE_TICKS_PER_MILLE(true),
    PEER_CUT(true),
    AGE_CLOCK_LAG_SECONDS(true),
    PEERS_TO_COMPARE(true),
    UNPROVEN_REPLICAS(true),

    /** Attempts at a step of recurring work that another has overtaken, and that have yet to end. One that never does is a bug. */
    PASS_STEPS_UNANSWERED(true),

    // For how long the pass of each kind of recurring work has been under way.
    SWEEP_PASS_SECONDS(true),
    RETENTION_PASS_SECONDS(true),
    ROLLOUT_PASS_SECONDS(true),
    RECOVERY_PASS_SECONDS(true),
    WIPE_PASS_SECONDS(true),

    /** How far the last complete wipe is beyond the time that it must be within. */
    WIPE_OVERDUE_SECONDS(true);

    private final boolean gauge;

    Stat() {
        this(false);
    }

    Stat(boolean gauge) {
        this.gauge = gauge;
    }

    /** The name in reports. Those of counters end in {@code _total}. */
    String label() {
        return name().toLowerCase(Locale.ROOT) + (gauge ? "" : "_total");
    }
}
