/**
 * The native port, and links to peers. A connection is greeted on the acceptor's thread and then belongs to one loop.
 * Memory is bounded in both directions, and bad input ends only the connection that it came on.
 */
package io.streamlift.server.net;
