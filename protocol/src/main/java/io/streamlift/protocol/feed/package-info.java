/** The vocabulary of the feed of all streams: its setting, the names of its own streams, and its notices. All are immutable. */
package io.streamlift.protocol.feed;
