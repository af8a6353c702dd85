/**
 * An ordered key-value store with no log of its own, on RocksDB and in memory. Whatever a crash takes is repeated from
 * the Raft log.
 */
package io.streamlift.registry.kv;
