/**
 * Random runs. Each seed draws its own cluster, load and handful of faults, since a run that has a little of everything
 * rarely gets deep into anything (swarm testing). Seeds share nothing, and run on as many threads as there are.
 */
package io.streamlift.sim.swarm;
