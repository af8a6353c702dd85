package io.streamlift.protocol.registry;

/** Whether a node that is up could stand in for a peer that fails. If several reasons apply, the first is given. */
public enum Readiness {
    /** It has restarted, and some of its replicas cannot vote until their peers have vouched for them. */
    UNPROVEN,
    /** It sends heartbeats, but a peer cannot reach it, or the registry's answers do not. */
    UNREACHABLE,
    /** Its disk has no room for appends. */
    FULL,
    /** Some of its replicas lack entries that their leaders have. Kafka would call them out of sync. */
    CATCHING_UP,
    /** It is not {@linkplain Fitness fit} to lead. */
    BACKLOGGED,
    /** Its clock is far from that of most machines or, if most do not agree, from the registry's. */
    WRONG_CLOCK,
    READY
}
