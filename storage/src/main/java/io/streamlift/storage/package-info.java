/**
 * What a node asks of its disk. Storage knows streams, positions and events; a replica's state and the journal's
 * batches are opaque bytes to it.
 */
package io.streamlift.storage;
