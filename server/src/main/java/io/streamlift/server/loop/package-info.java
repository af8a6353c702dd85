/** The threads and clocks that shards run on. An exception that escapes a loop's task halts the process. */
package io.streamlift.server.loop;
