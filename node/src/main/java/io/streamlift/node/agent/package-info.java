/**
 * What a node does as a whole rather than for any one stream: starting, heartbeats, proving its disk, and pulling work
 * from the registry. It all runs on the first shard's loop, and reaches the other shards by tasks.
 */
package io.streamlift.node.agent;
