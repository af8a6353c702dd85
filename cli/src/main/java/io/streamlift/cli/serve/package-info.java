/** The two commands that are servers. Each takes over its process, and returns only by ending it. */
package io.streamlift.cli.serve;
