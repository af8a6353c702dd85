/**
 * Time, chance, processes and wires, with no knowledge of streams. One thread runs a whole world, and everything in it
 * follows from its seed.
 */
package io.streamlift.sim.world;
