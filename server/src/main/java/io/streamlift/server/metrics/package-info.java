/** A node's figures and the cluster's, as Prometheus text. All the work is done when somebody asks. No label names a stream. */
package io.streamlift.server.metrics;
