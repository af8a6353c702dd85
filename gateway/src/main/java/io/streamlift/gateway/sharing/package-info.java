/**
 * Subscriptions for a server that follows streams on behalf of many callers. Tails that have reached the same position of a
 * stream share one subscription and one encoding of its events. All state is guarded by the lock of {@link
 * io.streamlift.gateway.sharing.SharedTails}.
 */
package io.streamlift.gateway.sharing;
