/**
 * The turns of one shard's event loop, and the work that is queued between them.
 */
package io.streamlift.node.loop;
