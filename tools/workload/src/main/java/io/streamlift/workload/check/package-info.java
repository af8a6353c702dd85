/**
 * Remembers what was sent and holds every answer against it. It does no I/O, and any thread may report to it.
 * Bookkeeping is in primitive arrays, 24 bytes an append and 12 a stream, which the collector never has to trace.
 */
package io.streamlift.workload.check;
