/**
 * The promises as code. These classes are told what clients and wires saw, as it happens, and throw a violation at the
 * first thing that no correct cluster could have done. They know nothing of how the cluster works.
 */
package io.streamlift.sim.check;
