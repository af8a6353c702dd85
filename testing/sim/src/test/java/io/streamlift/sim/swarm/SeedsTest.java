package io.streamlift.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.world.Trace;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SeedsTest {
    @Test
    void theFirstSeedsKeepEveryPromiseAndReachWhatMatters() {
        List<String> failures = new ArrayList<>();

        Swarm.Summary summary =
                Swarm.run(1, 335, Math.min(8, Runtime.getRuntime().availableProcessors()), result -> {
                    if (result.failure() != null) {
                        failures.add("seed " + result.seed() + ": " + result.failure());
                    }
                });

        assertThat(failures).isEmpty();
        // A simulator that had stopped injecting faults, or stopped moving streams, would pass too.
        assertThat(List.of(
                        "moves_promoted",
                        "moves_aborted",
                        "moves_unsynced",
                        "first_terms",
                        "logs_cut",
                        "appends_repeated",
                        "appends_on_rows",
                        "appends_delivered_by_rows",
                        "entries_on_rows",
                        "rows_taken_up",
                        "replicas_evicted",
                        "pieces_from_history",
                        "history_mended",
                        "sim_history_frames",
                        "events_taken_back",
                        "sim_freed_copy_checks",
                        "sim_late_answers",
                        "sim_relayed_requests",
                        "sim_relayed_registry_requests",
                        "sim_late_answer_drills",
                        "sim_rot_drills",
                        "sim_lasting_slowdowns",
                        "sim_forced_recoveries",
                        "records_in_doubt_fenced",
                        "sim_retention_answers",
                        "sim_deletions_for_good",
                        "sim_space_checks",
                        "sim_half_upgraded_drills",
                        "sim_proofs_checked",
                        "sim_failovers_when_safe",
                        "sim_failovers_when_healthy",
                        "sim_streams_shown_waiting",
                        "sim_waves_checked_when_done",
                        "sim_unverified_boots",
                        "sim_vouches",
                        "sim_power_cuts_vouched_for",
                        "sim_exclusions",
                        "sim_lost_events_found_saved",
                        "feed_debts_swept",
                        "sim_feed_checks",
                        "sim_feed_truncated",
                        "sim_feed_recovered",
                        "sim_feed_workers_ended",
                        "sim_feed_collectors_ended",
                        "disks_set_aside"))
                .allSatisfy(branch -> assertThat(summary.seedsReaching().get(branch + "_total"))
                        .as(branch)
                        .isPositive());
    }

    @Test
    void aSeedReplaysExactlyWhetherOrNotItIsTraced() {
        Set<Long> fingerprints = new HashSet<>();
        for (long seed = 1; seed <= 12; seed++) {
            Simulation.Result quiet = Simulation.run(seed, Trace.OFF);
            Simulation.Result traced = Simulation.run(seed, new Trace(_ -> {}, null));

            assertThat(traced.fingerprint()).as("seed %d", seed).isEqualTo(quiet.fingerprint());
            assertThat(traced.counters()).as("seed %d", seed).isEqualTo(quiet.counters());
            fingerprints.add(quiet.fingerprint());
        }
        assertThat(fingerprints).hasSize(12);
    }
}
