package io.streamlift.sim.cluster;

/** Where a forced recovery finds a copy of a stream: on a running node, or read from a disk that was set aside. */
public sealed interface CopyHolder permits SimNode, OldDisk.Copy {}
