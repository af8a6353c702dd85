/**
 * Idempotent appends: recognising a retry by its event ids. It belongs to one shard's loop.
 */
package io.streamlift.node.dedup;
