/**
 * Work that no client waits for: starting moves, anti-entropy, trimming, and deleting replicas that have left their
 * quorums. It belongs to one shard's loop.
 */
package io.streamlift.node.background;
