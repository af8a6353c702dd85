/** Commands about a cluster as a whole: its nodes, its registry and its settings, and running one on this machine. */
package io.streamlift.cli.cluster;
