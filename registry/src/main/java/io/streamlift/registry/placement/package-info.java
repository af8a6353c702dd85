/**
 * Where streams should go: pure functions of the nodes and the slot. Nodes stand in a ring with their zones
 * interleaved, and each shares streams with its near neighbours only, however many nodes there are.
 */
package io.streamlift.registry.placement;
