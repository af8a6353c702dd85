/** The one bound on all that a node's shards hold. Each shard reports from its own loop, and they share two counters. */
package io.streamlift.node.memory;
