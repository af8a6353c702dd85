/** What a consumer of the feed is given. All of it is immutable. */
package io.streamlift.feed.item;
