/**
 * Rejoining after an unclean stop: comparing replicas with peers, and fencing a peer that has long been dead. It runs
 * on the first shard's loop.
 */
package io.streamlift.node.rejoin;
