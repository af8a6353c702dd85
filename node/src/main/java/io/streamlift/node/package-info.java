/**
 * A node, as a deterministic core with no I/O, clock or thread of its own. The server and the simulator both run it,
 * through {@link io.streamlift.node.Node} and the ports in {@code host}.
 */
package io.streamlift.node;
