/** The commands for the feed of all streams. */
package io.streamlift.cli.feed;
