/** The feed of all streams, as its consumers see it. */
package io.streamlift.feed;
