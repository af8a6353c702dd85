/**
 * The part of the state machine that registers nodes, takes their heartbeats and retires them. It is deterministic.
 */
package io.streamlift.registry.nodes;
