/** Limits on work in progress and on what the callers of a port may hold together, and who is evicted at a limit. Any thread may call, unless a class says otherwise. */
package io.streamlift.protocol.budget;
