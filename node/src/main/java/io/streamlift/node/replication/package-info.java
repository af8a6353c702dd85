/**
 * Replication of one stream: winning a ballot ({@link io.streamlift.node.replication.Election}), leading under it
 * ({@link io.streamlift.node.replication.LeaderTerm}) and following it ({@link io.streamlift.node.replication.Acceptor}). It knows
 * nothing of clients. Everything belongs to one shard's loop.
 */
package io.streamlift.node.replication;
