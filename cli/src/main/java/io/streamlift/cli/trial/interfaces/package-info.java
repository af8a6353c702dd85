/** {@code bench interfaces}: the same work through the Java client, HTTP and gRPC, with what it costs the servers. */
package io.streamlift.cli.trial.interfaces;
