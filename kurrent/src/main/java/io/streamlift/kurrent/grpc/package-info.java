/**
 * The serving side of gRPC on an HTTP/2 connection that someone else has accepted: framing, statuses, deadlines, and
 * one bound on memory. It knows nothing of streams. All that concerns a call runs on its connection's thread.
 */
package io.streamlift.kurrent.grpc;
