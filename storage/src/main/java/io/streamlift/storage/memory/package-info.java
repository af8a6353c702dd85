/**
 * Disks that live in memory and fail on demand, for the simulator and for tests. They are for one thread, and all their
 * chance comes from the generator they are given.
 */
package io.streamlift.storage.memory;
