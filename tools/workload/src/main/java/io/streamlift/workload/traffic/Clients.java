package io.streamlift.workload.traffic;

/**
 * How the runner's clients behave, in ways that a workload file cannot say.
 *
 * @param least how many clients write, and how many subscribe, unless races or reconnections need more
 * @param connectionsPerNode of each client that writes or subscribes
 * @param tailsFromStart whether subscriptions begin at position 0, and not at their stream's end
 * @param followsFeed whether a consumer group follows every stream too
 */
public record Clients(int least, int connectionsPerNode, boolean tailsFromStart, boolean followsFeed) {
    public static final Clients USUAL = new Clients(4, 1, false);

    public Clients(int least, int connectionsPerNode, boolean tailsFromStart) {
        this(least, connectionsPerNode, tailsFromStart, false);
    }

    public Clients followingFeed() {
        return new Clients(least, connectionsPerNode, tailsFromStart, true);
    }

    /** For a runner that is to open at least that many connections to each node. */
    public static Clients withConnectionsInAll(int connections) {
        int least = Math.min(USUAL.least, Math.ceilDiv(connections, 2));
        return new Clients(least, Math.ceilDiv(connections, 2 * least), false);
    }
}
