/** Commands about streams: appending and reading, deleting, diagnosis, and the recovery of lost ones. */
package io.streamlift.cli.stream;
