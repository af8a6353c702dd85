/**
 * The HTTP API: a thin layer over the Java client, so any node answers for any stream and the promises are the client's.
 * It has threads of its own, and parsing JSON never delays a shard.
 */
package io.streamlift.server.http;
