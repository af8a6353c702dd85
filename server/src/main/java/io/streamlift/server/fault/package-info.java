/**
 * Faults that tests can do to a node without root rights. None of this is on any path unless the process was started
 * with {@code --fault-file}.
 */
package io.streamlift.server.fault;
