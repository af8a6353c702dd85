/**
 * An entry of the registry's Raft log, and the rejection of one of its requests.
 */
package io.streamlift.registry.command;
