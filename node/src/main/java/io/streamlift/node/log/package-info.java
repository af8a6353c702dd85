/**
 * What a replica keeps durably: its record, its promise and its log, and the changes that the journal holds for them.
 * Plain data owned by one shard. Live operation and recovery apply the same changes through the same code.
 */
package io.streamlift.node.log;
