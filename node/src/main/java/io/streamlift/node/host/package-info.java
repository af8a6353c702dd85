/** Everything the deterministic core needs from outside. The server implements it for real, the simulator from a seed. */
package io.streamlift.node.host;
