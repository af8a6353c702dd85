/**
 * The Java client; start at {@link io.streamlift.client.StreamliftClient}. Everything here may be used from any thread.
 * Futures complete, and listeners are called, on the client's I/O threads, so what is attached to them must not block.
 */
package io.streamlift.client;
