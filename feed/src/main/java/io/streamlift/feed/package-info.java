/**
 * The feed of all streams over real sockets: {@link io.streamlift.feed.FeedGroup} for applications, and the collector's host for nodes.
 * Both run their cores on a client's I/O thread. Any thread may call them.
 */
package io.streamlift.feed;
