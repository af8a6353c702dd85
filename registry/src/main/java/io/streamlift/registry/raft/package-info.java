/**
 * The state machine on Apache Ratis and RocksDB. Ratis applies commands on one thread; queries run on a small pool;
 * checkpoints are made in the background. Whether a member may take part at all is decided outside this package.
 *
 * <p>Start at {@code ReplicatedRegistry}. Commands go by {@code Proposer} and reads by {@code ReadBarrier}. A leader's {@code FollowerAppender}s
 * send its log, by {@code Transport}, to each follower's {@code Inbox}. With no leader, a {@code LogFetcher} fetches it from a {@code LogFetchHandler}.
 */
package io.streamlift.registry.raft;
