/** Limits on what the callers of a port may hold together, and who is evicted at a limit. Any thread may call. */
package io.streamlift.protocol.budget;
