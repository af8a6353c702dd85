/** One event loop's share of a node: it takes requests and peers' messages, and finds the replica and role for each. */
package io.streamlift.node.shard;
