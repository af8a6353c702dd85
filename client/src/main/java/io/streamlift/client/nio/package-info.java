/**
 * Runs a client core on one thread of its own, over plain non-blocking sockets. Only
 * {@link io.streamlift.client.nio.IoLoop}'s public methods may be called from other threads.
 */
package io.streamlift.client.nio;
