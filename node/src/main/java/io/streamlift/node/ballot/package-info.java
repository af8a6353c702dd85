/**
 * Replication of one stream: winning a ballot ({@link io.streamlift.node.ballot.Election}), leading under it
 * ({@link io.streamlift.node.ballot.Term}) and following it ({@link io.streamlift.node.ballot.Acceptor}). It knows
 * nothing of clients. Everything belongs to one shard's loop.
 */
package io.streamlift.node.ballot;
