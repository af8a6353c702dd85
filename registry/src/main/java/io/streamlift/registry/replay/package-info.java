/**
 * The rules that only replay the logs of releases whose cluster versions, 1 and 2, this build does not serve. A member's directory holds
 * commands beyond its snapshot, and members replay them from different snapshots, so each must have the effects that it first had.
 *
 * <p>No command of this build runs under these rules: its first one raises the cluster's version. So a reader of the live rules can skip
 * every branch that {@code replays} an {@link io.streamlift.registry.replay.OldRule}. What these rules store never changes, which
 * ReleasedLogTest and ReleasedSeedsTest check. What they answer goes to nobody, unless a ticket keeps it.
 */
package io.streamlift.registry.replay;
