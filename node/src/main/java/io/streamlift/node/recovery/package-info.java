/**
 * Forced recovery of a lost stream: reading the surviving copies, choosing one, and restoring it.
 */
package io.streamlift.node.recovery;
