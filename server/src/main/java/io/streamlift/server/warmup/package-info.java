/** A short scripted run that a node plays to itself when it starts. It touches no socket, file or clock. */
package io.streamlift.server.warmup;
