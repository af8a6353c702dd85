/**
 * Routing, retries and tails, with no I/O, clock or thread of their own: the same inputs give the same outputs. One
 * thread drives a {@link io.streamlift.client.core.ClientCore} through a {@link io.streamlift.client.core.Transport},
 * over sockets or in the simulator. Every call gets exactly one final answer, by its deadline.
 */
package io.streamlift.client.core;
