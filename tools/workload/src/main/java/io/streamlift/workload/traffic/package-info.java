/**
 * Everything that clients do: preloading, the timed load, and reading back. One thread starts the arrivals and never
 * waits for an answer; answers are checked and timed on the clients' own I/O threads.
 */
package io.streamlift.workload.traffic;
