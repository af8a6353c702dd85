/** Commands that copy streams out of a cluster and into one. */
package io.streamlift.cli.backup;
