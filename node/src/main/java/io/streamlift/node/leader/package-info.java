/**
 * Serving one stream as its leader: appends, reads, tails and moves, across changes of ballot. Start at
 * {@link io.streamlift.node.leader.Leader}. Everything belongs to one shard's loop.
 */
package io.streamlift.node.leader;
