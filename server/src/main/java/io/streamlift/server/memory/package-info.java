/**
 * The size of the heap, and the pages behind it. All of it runs beside the loops, so that they wait for no memory, and none of
 * it changes what a process does. See journal/loop-stalls.md.
 */
package io.streamlift.server.memory;
