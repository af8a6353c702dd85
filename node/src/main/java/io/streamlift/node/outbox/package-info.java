/**
 * A shard's ways out: the journal, peers, the registry and clients. Packets and flushes are the budget, so each
 * gathers what all streams produce during a {@link io.streamlift.node.loop.Turn} and sends it once, at its end.
 * Everything here belongs to one shard's loop.
 */
package io.streamlift.node.outbox;
