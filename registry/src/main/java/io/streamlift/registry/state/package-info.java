/**
 * The registry's deterministic state machine: what every request means. It has no threads, clock or network, so the
 * Raft server and the simulator run the same code, through {@link io.streamlift.registry.state.Registry}.
 */
package io.streamlift.registry.state;
