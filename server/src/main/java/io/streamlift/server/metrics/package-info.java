/** A node's figures and the cluster's, as Prometheus text and as warnings in the log. No label names a stream. */
package io.streamlift.server.metrics;
