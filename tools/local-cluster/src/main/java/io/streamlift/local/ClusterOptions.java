package io.streamlift.local;

/**
 * How to make a local cluster. Start from {@link #of}.
 *
 * @param basePort the first of a run of ports, two for each process, or 0 to pick free ones
 * @param loops event loops for each node, or 0 to share this machine's cores out
 * @param heapMib heap for each node, or 0 to share this machine's memory out
 * @param faults whether nodes accept the network and disk faults of {@link Faults}
 * @param detached whether the processes outlive this JVM
 * @param small whether each node is held to one core, and sized as on a machine with that and 4 GiB. Needs Linux
 */
public record ClusterOptions(
        int nodes,
        int registryMembers,
        int zones,
        int basePort,
        int loops,
        int heapMib,
        boolean faults,
        boolean detached,
        boolean small) {
    public ClusterOptions {
        require(nodes >= 1, "a cluster needs at least one node");
        require(registryMembers == 3 || registryMembers == 5, "a registry has 3 or 5 members");
        require(zones >= 1, "a cluster needs at least one zone");
        require(basePort >= 0 && basePort + 2L * (nodes + registryMembers) <= 65_536, "the base port is out of range");
        require(loops >= 0 && heapMib >= 0, "loops and heap cannot be negative");
    }

    /** That many nodes in three zones, and three registry members, on free ports, ending with this JVM. */
    public static ClusterOptions of(int nodes) {
        return new ClusterOptions(nodes, 3, 3, 0, 0, 0, false, false, false);
    }

    public ClusterOptions withLoops(int count) {
        return new ClusterOptions(nodes, registryMembers, zones, basePort, count, heapMib, faults, detached, small);
    }

    public ClusterOptions withHeapMib(int mib) {
        return new ClusterOptions(nodes, registryMembers, zones, basePort, loops, mib, faults, detached, small);
    }

    public ClusterOptions inOneZone() {
        return new ClusterOptions(nodes, registryMembers, 1, basePort, loops, heapMib, faults, detached, small);
    }

    public ClusterOptions withFaults() {
        return new ClusterOptions(nodes, registryMembers, zones, basePort, loops, heapMib, true, detached, small);
    }

    public ClusterOptions withSmallNodes() {
        return new ClusterOptions(nodes, registryMembers, zones, basePort, loops, heapMib, faults, detached, true);
    }

    private static void require(boolean holds, String message) {
        if (!holds) {
            throw new IllegalArgumentException(message);
        }
    }
}
