/** {@code bench interfaces} and {@code bench tokens}: work through the Java client, HTTP and gRPC, with what it costs. */
package io.streamlift.cli.trial.interfaces;
