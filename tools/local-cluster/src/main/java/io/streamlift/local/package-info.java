/**
 * A cluster of real processes on this machine's loopback, and the faults that can be done to it without root rights.
 * Everything lives under one directory: {@code cluster.json}, and for each process {@code NAME/data} and {@code
 * NAME/log}. Every class here may be used from any thread.
 */
package io.streamlift.local;
