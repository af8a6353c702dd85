/** The record of a run, and its files. Any thread may add to it. */
package io.streamlift.faults.history;
