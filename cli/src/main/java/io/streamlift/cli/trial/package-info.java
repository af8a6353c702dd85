/** Commands that put the system to a test, mostly on a cluster of their own. Each exits 0 only if its checks hold. */
package io.streamlift.cli.trial;
