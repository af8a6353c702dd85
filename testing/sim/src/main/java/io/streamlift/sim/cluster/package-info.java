/**
 * The real node, storage engine, registry state machine and client core, wired into a simulated world. Only threads,
 * clocks, sockets, files and the registry's own replication are replaced. {@link
 * io.streamlift.sim.cluster.SimulatedCluster} is the way in, for random runs and for scenarios alike, and the promises
 * are checked in both.
 */
package io.streamlift.sim.cluster;
