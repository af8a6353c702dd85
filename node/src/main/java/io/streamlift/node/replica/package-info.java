/**
 * The replicas that one shard has in memory: loading them on demand, changing them through the journal, sealing and
 * evicting them. A stream that is not here costs only disk. Everything belongs to the shard's loop.
 */
package io.streamlift.node.replica;
