/**
 * The per-stream part of KurrentDB's version 1 gRPC API, for its stock clients. Every call becomes requests of the Java
 * client, so any node serves any stream, and the promises are that client's. Calls run on their connection's thread.
 */
package io.streamlift.kurrent;
