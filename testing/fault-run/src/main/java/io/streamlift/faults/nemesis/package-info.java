/** What is done to a local cluster, one episode after another on one thread, within the limits of docs/reference/guarantees.md. */
package io.streamlift.faults.nemesis;
