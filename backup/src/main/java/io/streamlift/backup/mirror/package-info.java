/**
 * Keeps each stream of a standby cluster a prefix of its source, and promotes the standby. It is a client of both clusters. Everything but
 * {@link io.streamlift.backup.mirror.Mirrors} runs on one thread, and has no I/O or clock of its own, so the simulator runs it too.
 *
 * <p>Every change to the standby names the epoch of the record that it was worked out from, and every import names its position too. So
 * a repeat does nothing, and a promotion, which gives each stream a new epoch, shuts out every mirror however late it wakes.
 */
package io.streamlift.backup.mirror;
