/** Streamlift as a store for the comparison: a local cluster with its default settings, and the ordinary client. */
package io.streamlift.compare.streamlift;
