/**
 * An ordered key-value store with no log of its own, and its implementation on RocksDB. Its users already have a log
 * (the journal, or the registry's Raft log), from which they repeat whatever a crash took.
 */
package io.streamlift.storage.kv;
