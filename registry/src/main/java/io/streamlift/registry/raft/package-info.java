/**
 * The state machine on Apache Ratis and RocksDB. Ratis applies commands on one thread; queries run on a small pool;
 * checkpoints are made in the background. Whether a member may take part at all is decided outside this package.
 */
package io.streamlift.registry.raft;
