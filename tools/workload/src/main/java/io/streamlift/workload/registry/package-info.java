/**
 * Measures a registry at full size: real member processes, and pretend nodes that make only the requests of real ones. Each
 * pretend node has connections of its own, and runs on virtual threads. Every answer is checked.
 */
package io.streamlift.workload.registry;
