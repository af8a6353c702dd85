/** What a node counts. Each shard writes its own figures, and any thread may read their sum. */
package io.streamlift.node.stats;
