package io.streamlift.workload.traffic;

/**
 * How the runner's clients behave, in ways that a workload file cannot say.
 *
 * @param connectionsPerNode of each client that writes or subscribes
 * @param tailsFromStart whether subscriptions begin at position 0, and not at their stream's end
 */
public record Clients(int connectionsPerNode, boolean tailsFromStart) {
    public static final Clients USUAL = new Clients(1, false);

    /** Four clients write and four subscribe, unless races or reconnections need more. */
    public static Clients withConnectionsInAll(int connections) {
        return new Clients(Math.ceilDiv(connections, 2 * Connections.LEAST_CLIENTS), false);
    }
}
