/** Clients' requests while a shard works on them. Each gets exactly one final answer. */
package io.streamlift.node.call;
